#include "brain/scheduler/cost_model.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

// The numbers of batches that the estimates remember.
constexpr double kMaxWeight = 600;
constexpr double kWeightAfterShift = 6;
constexpr double kMaxDeviationWeight = 200;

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
// Differences below the scheduling noise of a host say nothing about the policy.
constexpr double kNoiseSeconds = 0.0005;

}  // namespace

double CostModel::get_deviation() const {
  return std::clamp(std::sqrt(log_variance_), kMinDeviation, kMaxDeviation);
}

double CostModel::predict_linear_seconds(std::size_t batch_size) const {
  return mean_seconds_ + seconds_per_robot_ * (static_cast<double>(batch_size) - mean_size_);
}

// A batch takes at least as long as one of the smaller `measured_size`, and has at least its
// throughput. The second bound makes load try each size, however pessimistic the fit is.
double CostModel::predict_unmeasured_seconds(std::size_t batch_size,
                                             std::size_t measured_size) const {
  if (measured_size == 0) {
    return predict_linear_seconds(batch_size);
  }
  const double seconds = size_means_[measured_size].predicted_seconds;
  return std::clamp(predict_linear_seconds(batch_size), seconds,
                    seconds * static_cast<double>(batch_size) / static_cast<double>(measured_size));
}

Duration CostModel::predict_time(std::size_t batch_size) const {
  return from_seconds(batch_size < size_means_.size()
                          ? size_means_[batch_size].predicted_seconds
                          : predict_unmeasured_seconds(batch_size, largest_measured_size_));
}

Duration CostModel::predict_upper_time(std::size_t batch_size, double deviation_count) const {
  UpperFactor& entry =
      upper_factors_[static_cast<std::size_t>(static_cast<int>(2 * deviation_count)) %
                     upper_factors_.size()];
  if (entry.log_variance != log_variance_ || entry.deviation_count != deviation_count) {
    const double deviation = std::min(std::sqrt(log_variance_), kMaxDeviation);
    entry = {log_variance_, deviation_count,
             std::exp(deviation * (deviation_count - deviation / 2))};
  }
  return scale_duration(predict_time(batch_size), entry.factor);
}

std::size_t CostModel::find_efficient_size(std::size_t max_size) const {
  std::size_t best_size = max_size;
  for (std::size_t size = std::min(max_size, largest_measured_size_); size > 0; --size) {
    if ((to_seconds(predict_time(size)) + kNoiseSeconds) * static_cast<double>(best_size) <
        to_seconds(predict_time(best_size)) * static_cast<double>(size)) {
      best_size = size;
    }
  }
  return best_size;
}

Duration CostModel::predict_mean_time(std::size_t batch_size) const {
  return scale_duration(predict_time(batch_size), 1 + stall_meter_.get_stall_fraction());
}

double CostModel::compute_proven_throughput_hz() const {
  double throughput_hz = 1 / to_seconds(predict_mean_time(1) + 1ns);
  for (std::size_t size = 2; size <= largest_measured_size_; ++size) {
    if (is_measured(size)) {
      throughput_hz =
          std::max(throughput_hz, static_cast<double>(size) / size_means_[size].total_seconds);
    }
  }
  return throughput_hz;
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

bool CostModel::record_batch(std::size_t batch_size, Duration batch_time, bool is_urgent) {
  double seconds = std::max(to_seconds(batch_time), 1e-6);
  recent_batches_ = {recent_batches_[1], recent_batches_[2], {batch_size, seconds, log_variance_}};
  if (has_samples()) {
    const double predicted = to_seconds(predict_time(batch_size)) + kNoiseSeconds;
    const double log_ratio = newest_log_ratio_ = compute_log_ratio(recent_batches_.back());
    const double limit = kMaxScoreStep * get_deviation();
    const double outlier_limit = limit + kMaxScoreStep * compute_relative_error(batch_size);
    if (is_urgent && std::abs(log_ratio) > outlier_limit) {
      rescale_fit(std::exp(log_ratio));
      return true;
    }
    if (detect_shift(log_ratio)) {
      return true;
    }
    update_deviation(recent_batches_.back(), limit);
    const double max_seconds = predicted * std::exp(outlier_limit);
    stall_meter_.record_batch((seconds - max_seconds) / predicted);
    seconds = std::min(seconds, max_seconds);
  }
  update_fit(static_cast<double>(batch_size), seconds);
  update_size_means(recent_batches_.back(), seconds);
  update_predictions();
  return false;
}

// Compares the batch with others of its size, so that errors of the fit do not count as jitter.
void CostModel::update_deviation(const Batch& batch, double max_log_ratio) {
  if (batch.size >= size_means_.size() || size_means_[batch.size].weight < 1) {
    return;
  }
  const SizeMean& mean = size_means_[batch.size];
  const double log_ratio =
      std::min(std::abs(std::log((batch.seconds + kNoiseSeconds) / (mean.seconds + kNoiseSeconds))),
               max_log_ratio);
  // A weight below the sample count forgets the prior sooner.
  deviation_weight_ =
      std::min(deviation_weight_ + kMaxDeviationWeight / kMaxWeight, kMaxDeviationWeight);
  log_variance_ +=
      (log_ratio * log_ratio * mean.weight / (mean.weight + 1) - log_variance_) / deviation_weight_;
}

void CostModel::update_size_means(const Batch& batch, double seconds) {
  size_means_.resize(std::max(size_means_.size(), batch.size + 1));
  for (SizeMean& mean : size_means_) {
    mean.weight *= 1 - 1 / kMaxWeight;
  }
  SizeMean& mean = size_means_[batch.size];
  mean.weight += 1;
  mean.total_seconds += (batch.seconds - mean.total_seconds) / mean.weight;
  mean.seconds += (seconds - mean.seconds) / mean.weight;
}

void CostModel::update_predictions() {
  largest_measured_size_ = 0;
  for (std::size_t size = 0; size < size_means_.size(); ++size) {
    SizeMean& mean = size_means_[size];
    if (!is_measured(size)) {
      mean.predicted_seconds = predict_unmeasured_seconds(size, largest_measured_size_);
      continue;
    }
    const double linear_seconds = predict_linear_seconds(size);
    const double tolerance =
        kNoiseSeconds + linear_seconds * kMaxScoreStep * get_deviation() / std::sqrt(mean.weight);
    mean.predicted_seconds =
        std::abs(mean.seconds - linear_seconds) > tolerance ? mean.seconds : linear_seconds;
    largest_measured_size_ = size;
  }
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
  for (const Batch& batch : recent_batches_) {
    if (batch.size < size_means_.size() &&
        size_means_[batch.size].weight < static_cast<double>(recent_batches_.size())) {
      size_means_[batch.size] = {};
    }
  }
  update_predictions();
  std::array<double, 3> sorted_log_ratios{};
  std::ranges::transform(recent_batches_, sorted_log_ratios.begin(),
                         [this](const Batch& batch) { return compute_log_ratio(batch); });
  std::ranges::sort(sorted_log_ratios);
  rescale_fit(std::exp(sorted_log_ratios[1]));
  return true;
}

void CostModel::rescale_fit(double factor) {
  mean_seconds_ *= factor;
  covariance_ *= factor;
  seconds_per_robot_ *= factor;
  weight_ = std::min(weight_, kWeightAfterShift);
  for (SizeMean& mean : size_means_) {
    mean.seconds *= factor;
    mean.total_seconds *= factor;
    mean.weight = std::min(mean.weight, kWeightAfterShift);
  }
  update_predictions();
  slowdown_score_ = speedup_score_ = 0;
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
