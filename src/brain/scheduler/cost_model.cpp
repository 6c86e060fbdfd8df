#include "brain/scheduler/cost_model.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

// The numbers of batches that the estimates remember.
constexpr double kMaxWeight = 600;
constexpr double kWeightAfterShift = 6;
constexpr double kMaxDeviationWeight = 200;
constexpr double kStallWeight = 1000;

constexpr double kMinDeviation = 0.05;
constexpr double kMaxDeviation = 0.6;
// Until batches of several sizes have run, one more robot is assumed to cost this share of a batch
// of one. It is optimistic for most policies, and load corrects it by forming larger batches.
constexpr double kPriorRobotFraction = 0.15;
constexpr double kPriorStrength = 1;
// CUSUM parameters, in standard deviations. A large shift is detected in three batches. Time beyond
// kMaxScoreStep is a stall.
constexpr double kMaxScoreStep = 3.5;
constexpr double kScoreDrift = 0.7;
constexpr double kScoreThreshold = 8;
// A batch that takes less than this share of its prediction suggests that the policy has sped up.
constexpr double kOverestimateRatio = 0.7;
// One stall counts as at most this many batches, so that a single hang is soon forgotten.
constexpr double kMaxStallRatio = 8;
// Differences below the scheduling noise of a host say nothing about the policy.
constexpr double kNoiseSeconds = 0.0005;

}  // namespace

double CostModel::get_deviation() const {
  return std::clamp(std::sqrt(log_variance_), kMinDeviation, kMaxDeviation);
}

Duration CostModel::predict_time(std::size_t batch_size) const {
  return from_seconds(mean_seconds_ +
                      seconds_per_robot_ * (static_cast<double>(batch_size) - mean_size_));
}

Duration CostModel::predict_upper_time(std::size_t batch_size, double deviation_count) const {
  return scale_duration(predict_time(batch_size), 1 + deviation_count * get_deviation());
}

Duration CostModel::predict_mean_time(std::size_t batch_size) const {
  return scale_duration(predict_time(batch_size), 1 + stall_fraction_);
}

double CostModel::compute_relative_error(std::size_t batch_size) const {
  if (!has_samples()) {
    return 0;
  }
  const double distance = static_cast<double>(batch_size) - mean_size_;
  const double leverage =
      1 / weight_ + distance * distance / (weight_ * size_variance_ + kPriorStrength);
  return get_deviation() * std::sqrt(leverage) * mean_seconds_ /
         to_seconds(predict_time(batch_size));
}

bool CostModel::is_overestimating() const {
  return newest_log_ratio_ < std::log(kOverestimateRatio);
}

void CostModel::record_batch(std::size_t batch_size, Duration batch_time) {
  double seconds = std::max(to_seconds(batch_time), 1e-6);
  recent_batches_ = {recent_batches_[1], recent_batches_[2], {batch_size, seconds, log_variance_}};
  if (has_samples()) {
    const double predicted = to_seconds(predict_time(batch_size)) + kNoiseSeconds;
    const double log_ratio = newest_log_ratio_ = compute_log_ratio(recent_batches_.back());
    if (detect_shift(log_ratio)) {
      return;
    }
    const double limit = kMaxScoreStep * get_deviation();
    deviation_weight_ = std::min(deviation_weight_ + 1, kMaxDeviationWeight);
    log_variance_ +=
        (std::min(log_ratio * log_ratio, limit * limit) - log_variance_) / deviation_weight_;
    const double max_seconds =
        predicted * std::exp(limit + kMaxScoreStep * compute_relative_error(batch_size));
    const double stall_ratio = std::clamp((seconds - max_seconds) / predicted, 0.0, kMaxStallRatio);
    stall_fraction_ += (stall_ratio - stall_fraction_) / kStallWeight;
    seconds = std::min(seconds, max_seconds);
  }
  update_fit(static_cast<double>(batch_size), seconds);
}

double CostModel::compute_log_ratio(const Batch& batch) const {
  return std::log((batch.seconds + kNoiseSeconds) /
                  (to_seconds(predict_time(batch.size)) + kNoiseSeconds));
}

bool CostModel::detect_shift(double log_ratio) {
  // The logarithm of a lognormal ratio of mean 1 has the mean -deviation^2 / 2.
  const double deviation = get_deviation();
  const double step =
      std::clamp(log_ratio / deviation + deviation / 2, -kMaxScoreStep, kMaxScoreStep);
  slowdown_score_ = std::max(0.0, slowdown_score_ + step - kScoreDrift);
  speedup_score_ = std::max(0.0, speedup_score_ - step - kScoreDrift);
  if (std::max(slowdown_score_, speedup_score_) <= kScoreThreshold) {
    return false;
  }
  // The first batches after the shift have already moved the fit, and widened the deviation.
  log_variance_ = std::min(log_variance_, recent_batches_.front().earlier_log_variance);
  std::array<double, 3> sorted_log_ratios{};
  std::ranges::transform(recent_batches_, sorted_log_ratios.begin(),
                         [this](const Batch& batch) { return compute_log_ratio(batch); });
  std::ranges::sort(sorted_log_ratios);
  const double factor = std::exp(sorted_log_ratios[1]);
  mean_seconds_ *= factor;
  covariance_ *= factor;
  seconds_per_robot_ *= factor;
  weight_ = std::min(weight_, kWeightAfterShift);
  slowdown_score_ = speedup_score_ = 0;
  return true;
}

void CostModel::update_fit(double batch_size, double seconds) {
  weight_ = std::min(weight_ + 1, kMaxWeight);
  const double fraction = 1 / weight_;
  const double size_error = batch_size - mean_size_;
  const double time_error = seconds - mean_seconds_;
  mean_size_ += fraction * size_error;
  mean_seconds_ += fraction * time_error;
  size_variance_ = (1 - fraction) * (size_variance_ + fraction * size_error * size_error);
  covariance_ = (1 - fraction) * (covariance_ + fraction * size_error * time_error);

  const double prior =
      mean_seconds_ * kPriorRobotFraction / (1 + kPriorRobotFraction * (mean_size_ - 1));
  const double slope = (weight_ * covariance_ + kPriorStrength * prior) /
                       (weight_ * size_variance_ + kPriorStrength);
  seconds_per_robot_ = std::clamp(slope, 0.0, mean_seconds_ / mean_size_);
}

}  // namespace fleetbrain
