#include "brain/scheduler/slowdown_meter.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

constexpr double kMinReferenceWeight = 10;
// The reference's error is common to all batches, so their number does not reduce it.
constexpr double kReferenceErrorCount = 3;

}  // namespace

std::optional<SlowdownMeter> SlowdownMeter::create_meter(const CostModel& reference) {
  return reference.get_sample_weight() >= kMinReferenceWeight
             ? std::optional(SlowdownMeter(reference))
             : std::nullopt;
}

std::optional<double> SlowdownMeter::record_batch(std::size_t batch_size, Duration batch_time) {
  recent_log_ratios_[batch_count_++ % recent_log_ratios_.size()] =
      std::log(to_seconds(batch_time + 1us) /
               to_seconds(reference_.predict_time(batch_size) + 1us)) -
      kReferenceErrorCount * reference_.compute_relative_error(batch_size);
  if (batch_count_ < recent_log_ratios_.size()) {
    return std::nullopt;
  }
  auto log_ratios = recent_log_ratios_;
  const auto median = log_ratios.begin() + std::ssize(log_ratios) / 2;
  std::ranges::nth_element(log_ratios, median);
  return *median;
}

}  // namespace fleetbrain
