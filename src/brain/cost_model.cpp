#include "brain/cost_model.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

constexpr double kMaxWeight = 400;  // The number of batches that the fit remembers.
constexpr double kWeightAfterShift = 24;
constexpr double kDeviationWeight = 100;
constexpr double kMinDeviation = 0.05;
// Until batches of several sizes have run, one more robot is assumed to cost this share of a batch
// of one. It is optimistic for most policies, and load corrects it by forming larger batches.
constexpr double kPriorRobotShare = 0.15;
constexpr double kPriorStrength = 1;
// CUSUM parameters, in standard deviations. A large shift is detected in three batches, and a false
// alarm occurs about once in 40,000.
constexpr double kMaxScoreStep = 3;
constexpr double kScoreDrift = 0.75;
constexpr double kScoreThreshold = 6;
// Differences below the scheduling noise of a host say nothing about the policy.
constexpr double kNoiseSeconds = 0.0005;

}  // namespace

double CostModel::get_deviation() const {
  return std::max(kMinDeviation, std::sqrt(log_variance_));
}

Duration CostModel::predict_time(std::size_t batch_size) const {
  return from_seconds(mean_seconds_ +
                      seconds_per_robot_ * (static_cast<double>(batch_size) - mean_size_));
}

Duration CostModel::predict_upper_time(std::size_t batch_size, double deviation_count) const {
  return scale_duration(predict_time(batch_size), 1 + deviation_count * get_deviation());
}

void CostModel::record_batch(std::size_t batch_size, Duration batch_time) {
  double seconds = std::max(to_seconds(batch_time), 1e-6);
  if (has_samples()) {
    const double predicted = to_seconds(predict_time(batch_size));
    const double log_ratio = std::log((seconds + kNoiseSeconds) / (predicted + kNoiseSeconds));
    if (detect_shift(log_ratio)) {
      return;
    }
    const double limit = kMaxScoreStep * get_deviation();
    log_variance_ +=
        (std::min(log_ratio * log_ratio, limit * limit) - log_variance_) / kDeviationWeight;
    // One stall must not dominate a young fit, but frequent stalls must lower the capacity.
    seconds = std::min(seconds, (predicted + kNoiseSeconds) * (2 + weight_ / 50));
  }
  update_fit(static_cast<double>(batch_size), seconds);
}

bool CostModel::detect_shift(double log_ratio) {
  const double step = std::clamp(log_ratio / get_deviation(), -kMaxScoreStep, kMaxScoreStep);
  slowdown_score_ = std::max(0.0, slowdown_score_ + step - kScoreDrift);
  speedup_score_ = std::max(0.0, speedup_score_ - step - kScoreDrift);
  recent_log_ratios_ = {recent_log_ratios_[1], recent_log_ratios_[2], log_ratio};
  if (std::max(slowdown_score_, speedup_score_) <= kScoreThreshold) {
    return false;
  }
  std::ranges::sort(recent_log_ratios_);
  const double factor = std::exp(recent_log_ratios_[1]);
  mean_seconds_ *= factor;
  covariance_ *= factor;
  seconds_per_robot_ *= factor;
  weight_ = std::min(weight_, kWeightAfterShift);
  slowdown_score_ = speedup_score_ = 0;
  return true;
}

void CostModel::update_fit(double batch_size, double seconds) {
  weight_ = std::min(weight_ + 1, kMaxWeight);
  const double share = 1 / weight_;
  const double size_error = batch_size - mean_size_;
  const double time_error = seconds - mean_seconds_;
  mean_size_ += share * size_error;
  mean_seconds_ += share * time_error;
  size_variance_ = (1 - share) * (size_variance_ + share * size_error * size_error);
  covariance_ = (1 - share) * (covariance_ + share * size_error * time_error);

  const double prior = mean_seconds_ * kPriorRobotShare / (1 + kPriorRobotShare * (mean_size_ - 1));
  const double slope = (weight_ * covariance_ + kPriorStrength * prior) /
                       (weight_ * size_variance_ + kPriorStrength);
  seconds_per_robot_ = std::clamp(slope, 0.0, mean_seconds_ / mean_size_);
}

}  // namespace fleetbrain
