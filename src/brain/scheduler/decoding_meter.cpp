#include "brain/scheduler/decoding_meter.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

// The means cover the requests that busy decoders finish in this time, within the bounds below.
constexpr double kWindowSeconds = 0.5;
constexpr double kMinSampleCount = 16;
constexpr double kMaxSampleCount = 4096;
// A lower mean remains only from robots that have left.
constexpr double kMinMeanSeconds = 1e-6;

}  // namespace

void DecodingMeter::record_request(Duration duration, std::size_t decoded_bytes,
                                   std::size_t excluded_count) {
  const double window_count = kWindowSeconds * static_cast<double>(limits_.decoder_count) /
                              std::max(mean_seconds_, kMinMeanSeconds);
  sample_count_ =
      std::min(sample_count_ + 1, std::clamp(window_count, kMinSampleCount, kMaxSampleCount));
  mean_seconds_ = std::lerp(mean_seconds_, to_seconds(duration), 1 / sample_count_);
  mean_bytes_ = std::lerp(mean_bytes_, static_cast<double>(decoded_bytes), 1 / sample_count_);
  mean_excluded_count_ =
      std::lerp(mean_excluded_count_, static_cast<double>(excluded_count), 1 / sample_count_);
}

double DecodingMeter::compute_capacity_hz() const {
  const double decoder_count =
      std::max(static_cast<double>(limits_.decoder_count) - mean_excluded_count_, 1.0);
  return mean_seconds_ > kMinMeanSeconds ? kTargetBusyFraction * decoder_count / mean_seconds_ : 0;
}

DriverLimits DecodingMeter::restrict_limits(DriverLimits limits) const {
  if (const double capacity_hz = compute_capacity_hz(); capacity_hz > 0) {
    limits.capacity_hz = std::min(limits.capacity_hz, capacity_hz);
  }
  if (const auto mean_bytes = static_cast<std::size_t>(mean_bytes_); mean_bytes > 0) {
    limits.max_batch_size = std::max<std::size_t>(limits_.max_batch_bytes / mean_bytes, 1);
  }
  return limits;
}

}  // namespace fleetbrain
