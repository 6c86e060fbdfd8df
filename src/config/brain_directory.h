#pragma once

#include <map>
#include <memory>
#include <vector>

#include "config/cluster_config.h"

namespace fleetbrain {

// The brains that one process can address: those that the configuration lists, and those that have
// announced themselves. The second kind is soft state. Performs no I/O and reads no clock.
class BrainDirectory {
 public:
  // A joined brain is erased this long after its last announcement.
  static constexpr Duration kEntryLifetime = 10s;
  // An id keeps its description while announcements repeat that at least this often.
  static constexpr Duration kIdReservation = 1s;

  // A listed brain replaces a joined one that has its id.
  void update_config(std::shared_ptr<const ClusterConfig> config);
  // Returns false, and changes nothing, if another brain is using brain.id.
  bool record_announcement(BrainTime now, BrainConfig brain);
  // Returns the ids of the erased brains.
  std::vector<BrainId> erase_expired_brains(BrainTime now);

  // Returns nullptr for an unknown brain. The result is valid until the next change.
  [[nodiscard]] const BrainConfig* find_brain(BrainId id) const;
  [[nodiscard]] bool is_joined(BrainId id) const { return joined_brains_.contains(id); }
  [[nodiscard]] std::size_t get_joined_count() const { return joined_brains_.size(); }
  // Requires an earlier update_config.
  [[nodiscard]] const ClusterConfig& get_config() const { return *config_; }

 private:
  struct Entry {
    BrainConfig brain;
    BrainTime announcement_time;
  };

  std::shared_ptr<const ClusterConfig> config_;
  std::map<BrainId, Entry> joined_brains_;
};

}  // namespace fleetbrain
