#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "config/brain_directory.h"
#include "ledger/placement/brain_view.h"
#include "ledger/placement/zone_table.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// A site leader's view of the brains, built from the configuration and from load reports.
class PoolView {
 public:
  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config, SiteId site_id);
  void record_report(BrainTime now, const proto::LoadReport& report);
  // Recomputes capacities, the robots' mean demand and the zones' loads, at a bounded rate.
  void refresh_loads(BrainTime now);

  void count_placed_robot(BrainTime now, BrainId owner_id, int change);
  // A robot has left its owner without advice to do so.
  void record_departure(BrainTime now, BrainId owner_id);
  // A robot has reported that its path to the brain delivers no chunks.
  void record_path_fault(BrainTime now, BrainId brain_id) {
    zones_[get_brain(now, brain_id).zone_index].path_fault_times.push_back(now);
  }

  // Adds the brain if it is unknown, which invalidates references to other brains.
  BrainView& get_brain(BrainTime now, BrainId brain_id);
  [[nodiscard]] const std::vector<BrainView>& get_brains() const { return brains_; }
  [[nodiscard]] const BrainDirectory& get_directory() const { return directory_; }
  [[nodiscard]] const ZoneTable& get_zones() const { return zones_; }
  ZoneTable& modify_zones() { return zones_; }
  // Indices of the brains that can get a new grant: the site's subset, the joined brains, and while
  // the site lacks capacity, the other brains that report to it.
  [[nodiscard]] const std::vector<std::size_t>& get_subset() const { return subset_; }
  // The subset's healthy brains outside the home zone.
  [[nodiscard]] const std::vector<BrainId>& get_remote_brain_ids() const {
    return remote_brain_ids_;
  }
  // BrainView::get_mean_load() of the subset's healthy brains together.
  [[nodiscard]] double get_subset_load() const { return subset_load_; }
  // The same for those in one zone.
  [[nodiscard]] double get_zone_load(std::size_t zone_index) const;
  // Whether the site's demand has recently come close to the capacity of all its zones.
  [[nodiscard]] bool lacks_capacity(BrainTime now) const { return now < shortage_end_time_; }
  // Whether the site should use a further brain of `zone_name` that is outside its subset.
  [[nodiscard]] bool needs_brain(BrainTime now, std::string_view zone_name) const;
  // Until then, all capacities are placeholders.
  [[nodiscard]] bool has_measured_capacity() const { return has_measured_capacity_; }
  // The mean demand of this site's robots.
  [[nodiscard]] double get_robot_demand_hz() const { return robot_demand_hz_; }
  // The load above which a brain with this site's robots lowers the idle rate.
  [[nodiscard]] double get_nominal_rate_load() const { return robot_demand_hz_ / rate_hz_; }
  [[nodiscard]] static BrainHealth get_health(BrainTime now, const BrainView& brain);
  [[nodiscard]] static bool is_lost(BrainTime now, const BrainView& brain);
  [[nodiscard]] static bool is_report_overdue(BrainTime now, const BrainView& brain);

 private:
  // Of the positive values of the brains that report.
  [[nodiscard]] std::optional<double> compute_median(
      BrainTime now, const std::function<double(const BrainView&)>& get_value) const;
  void refresh_brain(BrainTime now, BrainView& brain) const;
  void update_robot_demand(BrainTime now);
  // Copies the brain's entry in the directory, or its absence.
  void describe_brain(BrainTime now, BrainView& brain);
  void detect_path_failure(BrainTime now, BrainView& brain);
  void erase_departed_brains(BrainTime now);
  void refresh_subset(BrainTime now);
  void rate_stalling_brains(BrainTime now);
  void refresh_zones(BrainTime now);
  void allot_zones(BrainTime now, double shedding_load);

  BrainDirectory directory_;
  SiteConfig site_;
  ZoneTable zones_;
  std::vector<BrainView> brains_;  // An index is reused only once no lease names its brain.
  std::vector<std::size_t> free_indices_;
  std::vector<double> zone_loads_;
  std::vector<BrainId> remote_brain_ids_;
  BrainTime shortage_end_time_ = BrainTime::min();
  std::map<BrainId, std::size_t> indices_;
  std::vector<std::size_t> subset_;
  double rate_hz_ = 0;
  bool has_measured_capacity_ = false;
  double median_worker_capacity_hz_ = 0;
  double median_call_time_us_ = 1;
  double peer_worker_capacity_hz_ = 0;  // The median of the brains with about that call time.
  double robot_demand_hz_ = 0;
  double min_robot_demand_hz_ = 0;
  double demand_sample_weight_ = 0;  // The decayed number of robots in robot_demand_hz_.
  double subset_load_ = 0;
  double stalling_usage_ = 1;  // See compute_stalling_usage.
  BrainTime next_refresh_time_ = BrainTime::min();
};

}  // namespace fleetbrain
