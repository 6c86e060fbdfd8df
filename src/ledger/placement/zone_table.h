#pragma once

#include <deque>
#include <string_view>
#include <vector>

#include "config/cluster_config.h"
#include "ledger/placement/zone_view.h"

namespace fleetbrain {

// The zones that one site's leader knows, and their order from near to far.
class ZoneTable {
 public:
  static constexpr std::size_t kHomeIndex = 0;
  // Of a brain that is unknown, or that the site may not use.
  static constexpr std::size_t kExcludedIndex = 1;

  ZoneTable() : zones_(2) {}

  void update_config(BrainTime now, const ClusterConfig& config, const SiteConfig& site);
  // Returns the index of an allowed zone, which it adds if necessary.
  std::size_t add_zone(BrainTime now, std::string_view name);
  // Zeroes the sums of each zone, and forgets a zone that has had no brain for a long time.
  void reset_totals(BrainTime now);
  // A report is late if TCP had to retransmit it.
  void record_report(std::size_t zone_index, bool is_late);
  // Call both once the sums are complete.
  void sort_zones();
  void detect_losses(BrainTime now);

  ZoneView& operator[](std::size_t index) { return zones_[index]; }
  const ZoneView& operator[](std::size_t index) const { return zones_[index]; }
  // The allowed zones, the home zone first.
  [[nodiscard]] const std::vector<ZoneView*>& get_ordered_zones() const { return ordered_zones_; }

 private:
  std::deque<ZoneView> zones_;  // An entry that is not allowed is free for another zone.
  std::vector<ZoneView*> ordered_zones_;
  std::vector<std::string> named_zones_;  // The site's overflow_zones.
};

}  // namespace fleetbrain
