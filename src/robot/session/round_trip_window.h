#pragma once

#include <array>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Estimates the link's part of a start delay from recent round trips.
class RoundTripWindow {
 public:
  // `is_in_fallback` means that an overestimate prolongs a fallback. Earlier samples then count as
  // at most kMaxRecoveryStep.
  void add_sample(RobotTime now, Duration round_trip, bool is_in_fallback = false);
  // The route has changed, and a probe has taken `round_trip` on the new one. As far as jitter does
  // not explain that, all samples move to it. The next sample can undo a rise.
  void expect_round_trip(Duration round_trip);

  [[nodiscard]] bool has_sample() const { return sample_count_ > 0; }
  // Each is 0 without a sample. A few percent of the round trips exceed the likely one, and fewer
  // than one in a thousand the safe one.
  [[nodiscard]] Duration get_min_round_trip() const { return min_round_trip_; }
  [[nodiscard]] Duration get_likely_round_trip() const { return likely_round_trip_; }
  [[nodiscard]] Duration get_safe_round_trip() const { return safe_round_trip_; }
  // The mean difference between consecutive samples, up to a bound.
  [[nodiscard]] Duration get_jitter() const { return jitter_; }

 private:
  struct Sample {
    RobotTime time = RobotTime::min();
    Duration round_trip{};
  };

  void shift_samples(Duration offset);
  // The newest has the `age` 0.
  [[nodiscard]] const Sample& get_sample(std::size_t age) const {
    return samples_[(sample_count_ - 1 - age) % samples_.size()];
  }

  std::array<Sample, 32> samples_;
  std::size_t sample_count_ = 0;
  Duration measured_round_trip_{};  // Of the newest sample.
  Duration unconfirmed_rise_{};
  Duration jitter_{};
  Duration min_round_trip_{};
  Duration likely_round_trip_{};
  Duration safe_round_trip_{};
};

}  // namespace fleetbrain
