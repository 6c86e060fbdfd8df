#pragma once

#include "robot/session/quantile_tracker.h"

namespace fleetbrain {

// Covers the lateness of timers and thread wake-ups, which is too rare for a window of samples.
inline constexpr Duration kSchedulingSlack = 4ms;

// Chooses the start delay, from an observation to the start of its chunk: the hold time that the
// owner announces, plus a quantile of the link's round trip, which outlives the owner.
class DelayEstimator {
 public:
  DelayEstimator(Duration nominal_period, Duration horizon);

  // The announced hold time of a request on or off the owner's schedule.
  [[nodiscard]] Duration get_hold_time(bool is_scheduled) const {
    return hold_time_ + (is_scheduled ? 0ns : unscheduled_wait_);
  }
  [[nodiscard]] Duration get_unscheduled_wait() const { return unscheduled_wait_; }
  // The delay of a scheduled request with ample coverage.
  [[nodiscard]] Duration get_delay() const { return choose_delay(hold_time_, horizon_); }
  // `coverage` is the time until the robot's newest chunk expires.
  [[nodiscard]] Duration choose_delay(Duration hold_time, Duration coverage,
                                      Duration min_hold_time = {}) const;
  // The part of `delay` that the brain must leave to the link.
  [[nodiscard]] Duration choose_round_trip(Duration hold_time, Duration delay) const;
  // After this long without a reply, the robot starts to probe.
  [[nodiscard]] Duration choose_overdue_timeout(Duration hold_time, Duration delay) const;
  // High quantiles; 0 if unknown.
  [[nodiscard]] Duration get_turnaround() const { return hold_time_ + get_round_trip(); }
  [[nodiscard]] Duration get_round_trip() const {
    return estimate_round_trip(is_covered_ ? recent_count_ : 1);
  }
  [[nodiscard]] const QuantileTracker& get_round_trips() const { return round_trips_; }

  void add_round_trip(Duration round_trip);
  // A probe is smaller than a request, so it counts only as the first sample, or if it shows that a
  // disturbance has ended. It cannot show that if requests are fragmented.
  void add_probe_round_trip(Duration round_trip, bool is_request_fragmented);
  // Without coverage, the round trip follows the newest sample.
  void set_covered(bool is_covered) { is_covered_ = is_covered; }
  void set_schedule(Duration period, Duration hold_time, Duration unscheduled_wait);
  void handle_owner_change();

 private:
  [[nodiscard]] Duration estimate_round_trip(std::size_t recent_count) const;

  Duration nominal_period_;
  Duration horizon_;
  Duration initial_delay_;
  QuantileTracker round_trips_;
  Duration hold_time_{};
  Duration unscheduled_wait_{};
  bool is_covered_ = true;
  std::size_t recent_count_ = 0;  // The number of samples that span one horizon.
};

}  // namespace fleetbrain
