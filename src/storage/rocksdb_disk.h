#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "fleetbrain/result.h"
#include "storage/key_value_store.h"

namespace fleetbrain {

// Runs on a store's sync thread; it must hand the completion over to the ledger thread.
using SyncListener = std::function<void(SyncCompletion completion)>;

// A Disk whose stores are directories.
class DirectoryDisk : public Disk {
 public:
  // Fails if another directory is now at the path of an open store.
  [[nodiscard]] virtual Result<> check_store_directories() const = 0;
};

// Keeps the store of site N in the RocksDB database `data_directory`/site-N. Creates no file and no
// thread until a store is opened. `listener` may be empty if start_sync is never called.
std::unique_ptr<DirectoryDisk> make_rocksdb_disk(const std::filesystem::path& data_directory,
                                                 SyncListener listener = {});

// Gets a store while it is still quarantined. It may throw StorageFailure.
using StorePreparer = std::function<void(std::unique_ptr<KeyValueStore> store)>;

// Makes a quarantined store the site's store, and quarantines the current one. Changes nothing if
// the quarantined store does not exist or does not open. No Disk may be using `data_directory`.
Result<> reinstate_store(const std::filesystem::path& data_directory, SiteId site_id,
                         std::uint32_t store_number, const StorePreparer& prepare_store);

}  // namespace fleetbrain
