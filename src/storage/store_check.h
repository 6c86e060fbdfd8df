#pragma once

#include <rocksdb/options.h>

#include "storage/store_file_system.h"

namespace fleetbrain {

struct StoreSummary {
  bool is_new = false;              // The directory holds no database, and no remains of one.
  std::uint64_t last_sequence = 0;  // Of the last write that is in a table file.
  // Left by an interrupted flush, compaction or deletion. Other files hold their synced writes.
  std::vector<std::filesystem::path> obsolete_table_paths;
  std::vector<std::filesystem::path> log_paths;  // Of the files that an open replays.
};

// Checks, without changing a file, that CURRENT, the manifest, the table files and the oldest
// write-ahead log fit together. RocksDB does not: it takes a manifest without its last records for
// an interrupted write, deletes the table files that they name, and replays whichever logs exist.
// `options` must use `file_system`. Throws StorageFailure.
StoreSummary check_store(const StoreFileSystem& file_system, rocksdb::Options options);

}  // namespace fleetbrain
