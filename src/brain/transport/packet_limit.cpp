#include "brain/transport/packet_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "brain/transport/packet_capacity_meter.h"

namespace fleetbrain {
namespace {

// An extrapolation from a lower utilization is too noisy to place robots by.
constexpr double kMinMeasuredUtilization = 0.25;
// Of a limit, however much of it held and shed robots use.
constexpr double kMinPolicyFraction = 0.1;
// It spans several periods of held robots, whose requests can arrive together.
constexpr double kHeldRateWindowSeconds = 4;
// Of the driver's limit, for shed robots' requests. Each is followed by a probe to a standby, so at
// a fixed retry time a shed robot would cost almost as much as a served one.
constexpr double kShedFraction = 0.05;
// The retry time falls by at most this fraction of the elapsed time. A faster decrease would make
// the robots that got the old value count as absent.
constexpr double kMaxRetryTimeSlope = 0.05;

// Copies double a robot's packets, so above this utilization they alone can saturate the brain.
constexpr double kLimitUtilization = 0.5;
// It outlasts the backlog of a burst, and the robots' longest period.
constexpr Duration kLimitDuration = 2s;

double subtract_rate(double limit_hz, double rate_hz) {
  return std::max(limit_hz - rate_hz, kMinPolicyFraction * limit_hz);
}

}  // namespace

void PacketLimit::set_bulk_load(std::size_t shard_index, const BulkLoad& load) {
  loads_.resize(std::max(loads_.size(), shard_index + 1));
  loads_[shard_index] = load;
  total_load_ = {};
  for (const BulkLoad& shard_load : loads_) {
    total_load_.busy_fraction = std::max(total_load_.busy_fraction, shard_load.busy_fraction);
    total_load_.bytes_per_s += shard_load.bytes_per_s;
    total_load_.packets_per_s += shard_load.packets_per_s;
    total_load_.messages_per_s += shard_load.messages_per_s;
    total_load_.dropped_message_count += shard_load.dropped_message_count;
  }
}

void PacketLimit::update_rates(BrainTime now, std::uint64_t held_chunk_count) {
  if (const Duration window = now - window_start_time_; window >= PacketCapacityMeter::kWindow) {
    small_request_rate_hz_ = std::exchange(small_request_count_, 0) / to_seconds(window);
    held_rate_hz_ = static_cast<double>(held_chunk_count - held_chunk_count_) / to_seconds(window);
    mean_held_rate_hz_ = std::lerp(mean_held_rate_hz_, held_rate_hz_,
                                   std::min(to_seconds(window) / kHeldRateWindowSeconds, 1.0));
    held_chunk_count_ = held_chunk_count;
    window_start_time_ = now;
    if (small_request_rate_hz_ + driver_limits_.probe_rate_hz + shed_rate_hz_ >=
        kLimitUtilization * driver_limits_.capacity_hz) {
      limit_end_time_ = now + kLimitDuration;
    }
  }
}

void PacketLimit::update_shed_count(BrainTime now, std::size_t shed_robot_count) {
  const auto count = static_cast<double>(shed_robot_count);
  const Duration elapsed_time = now - std::exchange(shed_update_time_, now);
  shed_retry_time_ =
      std::clamp(std::max(from_seconds(count / (kShedFraction * driver_limits_.capacity_hz)),
                          shed_retry_time_ - scale_duration(elapsed_time, kMaxRetryTimeSlope)),
                 driver_limits_.shed_retry_time, DriverLimits::kMaxShedRetryTime);
  shed_rate_hz_ = count / to_seconds(shed_retry_time_);
}

DriverLimits PacketLimit::get_limits() const {
  DriverLimits limits = driver_limits_;
  limits.capacity_hz = subtract_rate(
      limits.capacity_hz, mean_held_rate_hz_ + std::max(shed_rate_hz_ - limits.spare_hz, 0.0));
  limits.probe_rate_hz =
      std::max(limits.probe_rate_hz - std::max(limits.spare_hz - shed_rate_hz_, 0.0), 0.0);
  limits.shed_retry_time = shed_retry_time_;
  limits.is_at_packet_limit = is_at_limit();
  if (total_load_.get_utilization() >= kMinMeasuredUtilization) {
    // A held robot's request is small, unless it carries an observation for an input check.
    const double small_held_hz = std::min(held_rate_hz_, small_request_rate_hz_);
    const double rate_hz =
        std::max(total_load_.messages_per_s + small_request_rate_hz_ - small_held_hz, 1.0);
    limits.capacity_hz =
        std::min(limits.capacity_hz,
                 subtract_rate(total_load_.compute_limit(rate_hz), held_rate_hz_ - small_held_hz));
  }
  return limits;
}

}  // namespace fleetbrain
