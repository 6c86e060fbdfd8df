#pragma once

#include <array>
#include <cstddef>
#include <vector>

#include "brain/scheduler/stall_meter.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

// Learns the batch time as base + per_robot * size, by exponentially weighted least squares. A
// change detector (CUSUM) rescales the fit within a few batches when the policy changes speed.
// Stalls are kept out of the fit, and averaged over a longer time. A size whose own mean differs
// significantly from the fit, as next to a padded size, is predicted by that mean.
class CostModel {
 public:
  // Returns true if the fit was rescaled. If `is_urgent`, a single outlier counts as a shift.
  bool record_batch(std::size_t batch_size, Duration batch_time, bool is_urgent = false);

  [[nodiscard]] bool has_samples() const { return weight_ > 0; }
  // The expected time of a batch that does not stall; zero before the first sample.
  [[nodiscard]] Duration predict_time(std::size_t batch_size) const;
  // The batch time that lies `deviation_count` standard deviations above that prediction.
  [[nodiscard]] Duration predict_upper_time(std::size_t batch_size, double deviation_count) const;
  // The batch time that a refusal is based on.
  [[nodiscard]] Duration predict_likely_time(std::size_t batch_size) const {
    return predict_upper_time(batch_size, 0.5);
  }
  // The expected time including stalls, which decides the throughput.
  [[nodiscard]] Duration predict_mean_time(std::size_t batch_size) const;
  // The standard error of predict_time, over predict_time. It grows with the distance from the
  // batch sizes that have run.
  [[nodiscard]] double compute_relative_error(std::size_t batch_size) const;
  // The size, up to `max_size`, with the highest throughput. The larger one wins a tie.
  [[nodiscard]] std::size_t find_efficient_size(std::size_t max_size) const;
  // Whether batches of `batch_size` have run recently. A single sample may be a stall.
  [[nodiscard]] bool is_measured(std::size_t batch_size) const {
    return batch_size < size_means_.size() && size_means_[batch_size].weight > 1;
  }
  [[nodiscard]] std::size_t get_largest_measured_size() const { return largest_measured_size_; }
  // Robots per second at the best size that has run, without any extrapolation.
  [[nodiscard]] double compute_proven_throughput_hz() const;
  // The newest batch was much faster than predicted.
  [[nodiscard]] bool is_overestimating() const;

 private:
  struct Batch {
    std::size_t size = 0;
    double seconds = 0;
    double earlier_log_variance = 0;
  };

  struct SizeMean {
    double weight = 0;
    double seconds = 0;
    double predicted_seconds = 0;
    double total_seconds = 0;  // As `seconds`, including stalls.
  };

  struct UpperFactor {
    double log_variance = 0;
    double deviation_count = 0;
    double factor = 1;
  };

  [[nodiscard]] double predict_linear_seconds(std::size_t batch_size) const;
  [[nodiscard]] double predict_unmeasured_seconds(std::size_t batch_size,
                                                  std::size_t measured_size) const;
  void update_deviation(const Batch& batch, double max_log_ratio);
  void update_size_means(const Batch& batch, double seconds);
  void update_predictions();
  // Of the measured over the predicted time.
  [[nodiscard]] double compute_log_ratio(const Batch& batch) const;
  [[nodiscard]] double get_deviation() const;
  // Returns true if the fit was rescaled.
  bool detect_shift(double log_ratio);
  void rescale_fit(double factor);
  void update_fit(double batch_size, double seconds);

  double weight_ = 0;
  double mean_size_ = 0;
  double mean_seconds_ = 0;
  double size_variance_ = 0;
  double covariance_ = 0;
  double seconds_per_robot_ = 0;
  std::vector<SizeMean> size_means_;  // By size, up to the largest that has run.
  std::size_t largest_measured_size_ = 0;
  StallMeter stall_meter_;

  // Of the logarithm of measured over predicted time.
  double log_variance_ = 0.15 * 0.15;
  double deviation_weight_ = 2;
  double newest_log_ratio_ = 0;
  std::array<Batch, 3> recent_batches_{};  // The newest is last.
  double slowdown_score_ = 0;
  double speedup_score_ = 0;
  // A cache for predict_upper_time, which each request calls several times.
  mutable std::array<UpperFactor, 16> upper_factors_;
};

}  // namespace fleetbrain
