#pragma once

#include "fleetbrain/time.h"

namespace fleetbrain {

// Summarizes the queueing delays of one link on several time scales. Jitter can make each negative.
class DelayHistory {
 public:
  // The time constant of the peak, and twice that of the long-term mean.
  static constexpr Duration kMemoryTime = 8s;

  // The weight in the mean of a sample that follows its predecessor after `elapsed`.
  [[nodiscard]] static double compute_weight(Duration elapsed);

  // Of any reply, to a probe too.
  void record_reply(Duration delay);
  // Returns `delay`, limited to `max_rise` above the decayed maximum of the earlier results.
  Duration limit_rise(Duration delay, Duration max_rise);
  // Of the reply to a request, for the means and the peak.
  void add_sample(Duration elapsed, Duration delay, Duration jitter);

  [[nodiscard]] Duration get_newest() const { return newest_; }
  // The lower of the two newest.
  [[nodiscard]] Duration get_standing() const { return standing_; }
  [[nodiscard]] Duration get_mean() const { return mean_; }
  [[nodiscard]] Duration get_long_term_mean() const { return long_term_mean_; }
  // The mean of the first samples, which a robot takes near its minimum demand. Sending less does
  // not remove that delay.
  [[nodiscard]] Duration get_noise_floor() const;
  // Without the part that jitter explains.
  [[nodiscard]] Duration get_peak() const { return peak_; }
  // The delay that a contended cell may reach before the next reply.
  [[nodiscard]] Duration predict_cell_queue(Duration jitter, bool is_video) const;

 private:
  Duration newest_{};
  Duration standing_{};
  Duration mean_{};
  Duration long_term_mean_{};
  Duration peak_{};
  Duration envelope_{};
  Duration sampled_time_{};
  Duration initial_sum_{};
  int initial_count_ = 0;
};

}  // namespace fleetbrain
