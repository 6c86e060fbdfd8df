#pragma once

#include <array>
#include <cstddef>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Learns the batch time as base + per_robot * size, by exponentially weighted least squares. A
// change detector (CUSUM) rescales the fit within a few batches when the policy changes speed.
class CostModel {
 public:
  void record_batch(std::size_t batch_size, Duration batch_time);

  [[nodiscard]] bool has_samples() const { return weight_ > 0; }
  // The expected batch time; zero before the first sample.
  [[nodiscard]] Duration predict_time(std::size_t batch_size) const;
  // The batch time that lies `deviation_count` standard deviations above the prediction.
  [[nodiscard]] Duration predict_upper_time(std::size_t batch_size, double deviation_count) const;

 private:
  [[nodiscard]] double get_deviation() const;
  // Returns true if the fit was rescaled.
  bool detect_shift(double log_ratio);
  void update_fit(double batch_size, double seconds);

  double weight_ = 0;
  double mean_size_ = 0;
  double mean_seconds_ = 0;
  double size_variance_ = 0;
  double covariance_ = 0;
  double seconds_per_robot_ = 0;
  double log_variance_ = 0.15 * 0.15;  // Of measured over predicted time.
  std::array<double, 3> recent_log_ratios_{};
  double slowdown_score_ = 0;
  double speedup_score_ = 0;
};

}  // namespace fleetbrain
