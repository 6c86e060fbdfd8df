#pragma once

#include "storage/rocksdb_disk.h"

namespace fleetbrain {

// The disk of a joined brain, which hosts no replica.
class AbsentDisk final : public DirectoryDisk {
 public:
  std::vector<SiteId> list_stores() override { return {}; }
  std::unique_ptr<KeyValueStore> open_store(SiteId /*site_id*/) override {
    throw StorageFailure(StorageFailure::Kind::kInputOutput,
                         "a joined brain has no data directory");
  }
  void quarantine_store(SiteId /*site_id*/) override {}
  [[nodiscard]] Result<> check_store_directories() const override { return {}; }
};

}  // namespace fleetbrain
