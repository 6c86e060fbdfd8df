#pragma once

#include <array>
#include <cstdint>

#include "fleetbrain/time.h"

namespace fleetbrain {

// The most recent samples of a duration.
class SampleWindow {
 public:
  static constexpr std::size_t kCapacity = 32;

  void add_sample(Duration sample);
  // The second largest sample, so that one outlier has no effect: the 94th percentile of a full
  // window. The only sample if there is one, and 0 if there is none. Samples that are far longer
  // than all of the newest ones do not count in full.
  [[nodiscard]] Duration get_high_quantile() const { return high_quantile_; }
  // The largest of the newest three samples, or the newest one if it is far shorter than that.
  [[nodiscard]] Duration get_recent_maximum() const;
  // 0 if there is no sample.
  [[nodiscard]] Duration get_minimum() const;
  // Excludes the samples so far from get_recent_maximum.
  void discard_recent_samples() { recent_count_ = 0; }
  [[nodiscard]] bool is_full() const { return sample_count_ >= kCapacity; }

 private:
  [[nodiscard]] Duration find_newest_maximum(std::size_t count) const;

  std::array<std::uint32_t, kCapacity> microseconds_{};
  std::uint64_t sample_count_ = 0;
  std::uint64_t recent_count_ = 0;
  Duration high_quantile_{};
};

// Chooses d, the delay from an observation to the start of its chunk. A longer delay loses fewer
// chunks to lateness, and makes every plan older.
class DelayEstimator {
 public:
  DelayEstimator(Duration nominal_period, Duration horizon);

  // The delay of a robot that has missed no chunk.
  [[nodiscard]] Duration get_delay() const;
  // A delay that is ample for the newest answers.
  [[nodiscard]] Duration get_recent_delay() const;
  // The delay of the next request, given the time until the robot's newest chunk expires.
  [[nodiscard]] Duration choose_delay(Duration coverage, Duration period) const;
  // The round trip that a request with `delay` reports to the brain.
  [[nodiscard]] Duration choose_round_trip(Duration delay) const;
  // After this long without an answer, the robot starts to probe.
  [[nodiscard]] Duration get_overdue_timeout() const;
  // High quantiles; 0 if unknown.
  [[nodiscard]] Duration get_turnaround() const { return turnarounds_.get_high_quantile(); }
  [[nodiscard]] Duration get_round_trip() const { return round_trips_.get_high_quantile(); }

  // From the observation to the arrival of a chunk, late ones included.
  void add_turnaround(Duration turnaround);
  void add_round_trip(Duration round_trip) { add_sample(round_trips_, round_trip); }
  void set_expected_hold_time(Duration hold_time) { expected_hold_time_ = hold_time; }
  // A request with this delay was refused for its deadline, or answered late.
  void handle_missed_deadline(Duration delay);
  // A request was refused because the brain is overloaded or its policy has failed.
  void handle_refusal();
  void handle_owner_change();

 private:
  [[nodiscard]] Duration choose_fallback_delay(Duration period) const;
  void add_sample(SampleWindow& window, Duration sample) const;

  Duration min_delay_;
  Duration initial_delay_;
  Duration max_delay_;
  SampleWindow turnarounds_;
  SampleWindow round_trips_;
  Duration expected_hold_time_{};
  Duration missed_deadline_floor_{};
  std::uint64_t timely_chunk_count_ = 0;  // Since the last missed deadline.
  int refusal_count_ = 0;                 // Since the last chunk, missed deadlines included.
};

}  // namespace fleetbrain
