#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <vector>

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

// Above 0, so that an autoscaler's further brains stay bounded if their machines stall too.
inline constexpr double kStallingCapacityFraction = 1.0 / 3;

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
  bool is_stalling = false;  // Its machine pauses far more than those of other brains.
  double full_capacity_hz = 1;
  double capacity_hz = 1;          // Of a stalling brain, only the part that the site needs.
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
  [[nodiscard]] double get_stall_fraction() const { return report ? report->stall_fraction() : 0; }
  // What the brain counts for in the status, and in the brains that a site desires.
  [[nodiscard]] double get_rated_capacity_hz() const {
    return is_stalling ? kStallingCapacityFraction * full_capacity_hz : full_capacity_hz;
  }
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

}  // namespace fleetbrain
