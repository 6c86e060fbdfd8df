#pragma once

#include <memory>

#include "storage/rocksdb_disk.h"

namespace rocksdb {
class Cache;
}

namespace fleetbrain {

class StoreFileSystem;

// Returns the block cache that the stores of one process share. It allocates memory as it fills.
std::shared_ptr<rocksdb::Cache> make_block_cache();

// Opens the database of `file_system`, or creates one if `may_create` is set and there are no
// remains of one. Throws StorageFailure, and leaves a corrupt database unchanged.
std::unique_ptr<KeyValueStore> open_rocksdb_store(std::shared_ptr<StoreFileSystem> file_system,
                                                  SiteId site_id,
                                                  const std::shared_ptr<rocksdb::Cache>& cache,
                                                  SyncListener listener, bool may_create);

}  // namespace fleetbrain
