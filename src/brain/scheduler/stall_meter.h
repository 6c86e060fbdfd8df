#pragma once

namespace fleetbrain {

// Averages the time that a policy loses in stalls, and detects when the stalls have ended.
class StallMeter {
 public:
  // `stall_ratio` is the batch's time in a stall over its predicted time; 0 for most batches.
  void record_batch(double stall_ratio);
  // The expected time in stalls, over the rest of the batch time.
  [[nodiscard]] double get_stall_fraction() const;

 private:
  double mean_ratio_ = 0;
  double mean_square_ratio_ = 0;
  // In batches: since the newest stall, and between recent stalls.
  double gap_ = 0;
  double mean_gap_ = 0;
};

}  // namespace fleetbrain
