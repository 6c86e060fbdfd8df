#pragma once

#include <filesystem>
#include <memory>

#include "storage/rocksdb_disk.h"

namespace rocksdb {
class Cache;
}

namespace fleetbrain {

// Returns the block cache that the stores of one process share. It allocates memory as it fills.
std::shared_ptr<rocksdb::Cache> make_block_cache();

// Opens the database in `directory`, or creates one if `may_create` is set and there are no remains
// of one. Throws StorageFailure, and leaves a corrupt database unchanged.
std::unique_ptr<KeyValueStore> open_rocksdb_store(const std::filesystem::path& directory,
                                                  SiteId site_id,
                                                  const std::shared_ptr<rocksdb::Cache>& cache,
                                                  SyncListener listener, bool may_create);

}  // namespace fleetbrain
