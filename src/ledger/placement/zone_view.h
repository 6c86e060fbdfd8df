#pragma once

#include <cstddef>
#include <deque>
#include <span>
#include <string>

#include "fleetbrain/time.h"

namespace fleetbrain {

// A zone is filled to this load before a farther one is used. Above it, request rates start to
// fall.
inline constexpr double kZoneFillLoad = 0.8;
// The load that a site's desired brains carry. An autoscaler keeps the highest recent count, so the
// mean load is lower.
inline constexpr double kScalingLoad = 0.82;

// Sums over brains that report to a site and can serve.
struct BrainTotals {
  int brain_count = 0;
  double capacity_hz = 0;
  double other_demand_hz = 0;  // Of other sites.
  double share_hz = 0;         // The part of capacity_hz to which the site is entitled.

  BrainTotals& operator+=(const BrainTotals& other);
  // The site's demand that fits at `load`: what other sites leave, or its share if that is more.
  [[nodiscard]] double compute_available_hz(double load) const;
};

// Limits the moves into a zone whose paths fail although its reports arrive. Each failure divides
// the rate. Each move raises it, as in a slow start.
class MoveLimiter {
 public:
  void record_failure(BrainTime now);
  void restart_slow_start(BrainTime now);
  [[nodiscard]] bool allows_move(BrainTime now);
  void record_move();
  [[nodiscard]] double get_rate_hz(BrainTime now);

 private:
  static constexpr double kMaxRateHz = 4096;

  void refill_tokens(BrainTime now);

  double rate_hz_ = kMaxRateHz;
  double token_count_ = kMaxRateHz;
  BrainTime refill_time_;
};

// What a site's leader knows about one zone.
struct ZoneView {
  std::string name;
  bool is_home = false;
  bool is_allowed = false;
  bool has_joined_brains = false;  // Now, or earlier in this term.
  BrainTime last_brain_time;       // When the zone last had a brain in the directory.
  BrainTotals totals;
  // The same brains in two parts, at BrainView::get_rated_capacity_hz().
  BrainTotals listed_totals;
  BrainTotals joined_totals;
  double demand_hz = 0;        // Of all sites, as reported.
  Duration round_trip{};       // The mean over the brains; 0 until measured.
  int placed_count = 0;        // This site's robots whose owner is in the zone.
  double allotted_hz = 0;      // The part of this site's demand that the zone should carry.
  double max_allotted_hz = 0;  // What move_limiter lets it reach soon.
  MoveLimiter move_limiter;
  double late_report_score = 0;            // See ZoneTable::record_report.
  std::deque<BrainTime> path_fault_times;  // Of the robots' recent reports.
  BrainTime path_failure_end_time = BrainTime::min();
  bool is_lossy = false;  // Its link loses packets, so it is used only to prevent shedding.

  [[nodiscard]] bool is_evacuating() const { return is_lossy && allotted_hz <= 0; }
  [[nodiscard]] bool has_spare_capacity() const {
    return allotted_hz < totals.compute_available_hz(kZoneFillLoad);
  }
  [[nodiscard]] double get_rated_capacity_hz() const {
    return listed_totals.capacity_hz + joined_totals.capacity_hz;
  }
  // The zone's load once it carries allotted_hz.
  [[nodiscard]] double get_allotted_load() const {
    return totals.capacity_hz > 0 ? (allotted_hz + totals.other_demand_hz) / totals.capacity_hz : 0;
  }
};

// Sets allotted_hz. `zones` is ordered from near to far, and each is filled to kZoneFillLoad in
// turn. Above that, all fill equally, but a zone that other sites may use is overloaded only once
// the home zone would shed, at `shedding_load`. Returns whether the site lacks capacity.
bool allot_demand(std::span<ZoneView* const> zones, double demand_hz, double shedding_load);

}  // namespace fleetbrain
