#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>

#include "storage/key_value_store.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// The durable content of a disk. A default-constructed image is an empty disk, and an earlier copy
// is a stale one.
struct DiskImage {
  using Table = absl::btree_map<std::string, std::string, std::less<>>;
  std::map<SiteId, Table> tables;
};

struct DiskConditions {
  // A sync takes a uniformly drawn time between these two.
  Duration min_sync_latency = 400us;
  Duration max_sync_latency = 900us;
  bool is_full = false;  // Every open, write and sync fails.
};

// A Disk in memory and in virtual time. It outlives the processes that use it.
class MemoryDisk : public Disk {
 public:
  // Asks the simulator to call finish_sync(site_id, sync_id) after `delay`.
  using SyncScheduler = std::function<void(Duration delay, SiteId site_id, SyncId sync_id)>;

  // `scheduler` may be empty if start_sync is never called.
  MemoryDisk(std::uint64_t random_seed, SyncScheduler scheduler);
  ~MemoryDisk() override;

  std::vector<SiteId> list_stores() override;
  std::unique_ptr<KeyValueStore> open_store(SiteId site_id) override;
  void quarantine_store(SiteId site_id) override;

  // Makes the sync's batches durable and returns the argument of
  // LedgerNode::handle_sync_completion, or std::nullopt if the store was closed meanwhile.
  std::optional<SyncCompletion> finish_sync(SiteId site_id, SyncId sync_id);
  void set_conditions(const DiskConditions& conditions) { conditions_ = conditions; }
  // Keeps a random prefix of each store's unsynced batches; a torn batch fails its checksum and is
  // dropped with all later ones. Requires that every store is closed.
  void lose_power();
  // Makes each existing store report corruption at its next open, read or write.
  void corrupt_stores();
  // Deletes the site's files. Requires that its store is closed.
  void erase_store(SiteId site_id);
  // Requires that the site's store is closed.
  void replace_store(SiteId site_id, DiskImage::Table table);

  [[nodiscard]] DiskImage copy_durable_image() const;
  // Requires that every store is closed.
  void restore_image(DiskImage image);
  // Returns the value that is certain to survive a power loss.
  [[nodiscard]] std::optional<std::string> get_durable_value(SiteId site_id,
                                                             std::string_view key) const;

 private:
  class Store;
  struct StoreState;

  Random random_;
  SyncScheduler scheduler_;
  DiskConditions conditions_;
  std::map<SiteId, std::unique_ptr<StoreState>> stores_;
};

}  // namespace fleetbrain::sim
