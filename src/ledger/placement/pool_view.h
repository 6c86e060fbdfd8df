#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

#include "config/brain_directory.h"
#include "ledger/placement/zone_table.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// Ordered from the best candidate for a new grant to the worst.
enum class BrainHealth : std::uint8_t {
  kHealthy,
  kSuspect,  // A report is overdue, or a robot could not use the brain.
  kUnusable  // Lost, draining, unable to compute, or not one that the site may use.
};

// How long a brain is kSuspect after a robot or the brain itself has reported it unusable.
inline constexpr Duration kSuspicionDuration = 3s;
// Up to this load, a brain takes one more robot or task as well as any other brain would.
inline constexpr double kAmpleCapacityLoad = 0.8;

// What a site's leader knows about one brain. A load is a demand in Hz divided by capacity_hz.
struct BrainView {
  BrainId id;
  std::size_t index = 0;  // In PoolView::get_brains().
  std::size_t zone_index = ZoneTable::kExcludedIndex;
  // The failure domain. Each zone but the home zone is a single one, with a number of its own.
  std::uint32_t rack = 0;
  std::uint32_t worker_count = 1;
  bool is_joined = false;
  bool is_in_subset = false;  // That of compute_site_subset.
  bool is_replica = false;    // Of this site's ledger.
  double weight = 0;          // See SubsetMember.

  std::optional<proto::LoadReport> report;
  BrainTime report_time;        // Until the first report, the time at which the brain became known.
  BrainTime first_report_time;  // Since the brain was last lost.
  BrainTime suspect_until;
  double capacity_hz = 1;
  double load_per_robot = 0;       // At the mean demand of this site's robots.
  double load_per_activation = 0;  // What an idle robot adds when it becomes active.

  int placed_count = 0;  // This site's robots that the brain owns.
  // This site's standby grants on the brain, by the owner's rack.
  std::map<std::uint32_t, int> standby_counts_by_rack;
  // Standby grants of the robots that the brain owns, by the standby's index.
  std::vector<int> standby_counts_by_brain;
  // Of this site's task assignments that `report` does not include yet.
  std::vector<BrainTime> activation_times;
  std::vector<BrainTime> departure_times;  // Of robots that have just left it without advice.

  [[nodiscard]] bool is_allowed() const { return zone_index != ZoneTable::kExcludedIndex; }
  [[nodiscard]] bool is_home() const { return zone_index == ZoneTable::kHomeIndex; }
  [[nodiscard]] bool has_leases() const {
    return placed_count > 0 || std::ranges::any_of(standby_counts_by_rack, [](const auto& entry) {
             return entry.second > 0;
           });
  }
  // The robots of all sites at their sites' mean demands. Single tasks do not change it.
  [[nodiscard]] double get_mean_load() const {
    return placed_count * load_per_robot +
           (report ? report->other_site_demand_hz() / capacity_hz : 0);
  }
  // The robots that send requests to the brain, at their present activity.
  [[nodiscard]] double get_current_load() const {
    return static_cast<double>(activation_times.size()) * load_per_activation +
           (report ? report->demand_hz() / capacity_hz : 0);
  }
};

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
  // The mean demand of this site's robots.
  [[nodiscard]] double get_robot_demand_hz() const { return robot_demand_hz_; }
  // The load above which a brain with this site's robots lowers the idle rate.
  [[nodiscard]] double get_nominal_rate_load() const { return robot_demand_hz_ / rate_hz_; }
  [[nodiscard]] static BrainHealth get_health(BrainTime now, const BrainView& brain);
  [[nodiscard]] static bool is_lost(BrainTime now, const BrainView& brain);
  [[nodiscard]] static bool is_report_overdue(BrainTime now, const BrainView& brain);

 private:
  [[nodiscard]] double compute_median_worker_capacity(BrainTime now) const;
  void refresh_brain(BrainTime now, BrainView& brain) const;
  void update_robot_demand(BrainTime now);
  // Copies the brain's entry in the directory, or its absence.
  void describe_brain(BrainTime now, BrainView& brain);
  void detect_path_failure(BrainTime now, BrainView& brain);
  void erase_departed_brains(BrainTime now);
  void refresh_subset(BrainTime now);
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
  double median_worker_capacity_hz_ = 0;
  double robot_demand_hz_ = 0;
  double min_robot_demand_hz_ = 0;
  double demand_sample_weight_ = 0;  // The decayed number of robots in robot_demand_hz_.
  double subset_load_ = 0;
  BrainTime next_refresh_time_ = BrainTime::min();
};

}  // namespace fleetbrain
