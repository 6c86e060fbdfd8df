#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "storage/key_value_store.h"

namespace fleetbrain {

// Runs on a store's sync thread; it must hand the completion over to the ledger thread.
using SyncListener = std::function<void(SyncCompletion completion)>;

// Keeps the store of site N in the RocksDB database `data_directory`/site-N. Creates no file and no
// thread until a store is opened. `listener` may be empty if start_sync is never called.
std::unique_ptr<Disk> make_rocksdb_disk(const std::filesystem::path& data_directory,
                                        SyncListener listener = {});

}  // namespace fleetbrain
