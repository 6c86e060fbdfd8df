#include "brain/transport/packet_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "brain/transport/packet_capacity_meter.h"

namespace fleetbrain {
namespace {

// An extrapolation from a lower utilization is too noisy to place robots by.
constexpr double kMinMeasuredUtilization = 0.25;
// Of a limit, however much of it held robots use.
constexpr double kMinPolicyFraction = 0.1;
// It spans several periods of held robots, whose requests can arrive together.
constexpr double kHeldRateWindowSeconds = 4;

double subtract_held_rate(double limit_hz, double held_rate_hz) {
  return std::max(limit_hz - held_rate_hz, kMinPolicyFraction * limit_hz);
}

}  // namespace

void PacketLimit::set_bulk_load(std::size_t receiver_index, const BulkLoad& load) {
  loads_.resize(std::max(loads_.size(), receiver_index + 1));
  loads_[receiver_index] = load;
  total_load_ = {};
  for (const BulkLoad& receiver_load : loads_) {
    total_load_.busy_fraction = std::max(total_load_.busy_fraction, receiver_load.busy_fraction);
    total_load_.bytes_per_s += receiver_load.bytes_per_s;
    total_load_.packets_per_s += receiver_load.packets_per_s;
    total_load_.messages_per_s += receiver_load.messages_per_s;
    total_load_.dropped_message_count += receiver_load.dropped_message_count;
    total_load_.rejected_packet_count += receiver_load.rejected_packet_count;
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
  }
}

DriverLimits PacketLimit::get_limits() const {
  DriverLimits limits = driver_limits_;
  limits.capacity_hz = subtract_held_rate(limits.capacity_hz, mean_held_rate_hz_);
  if (total_load_.get_utilization() >= kMinMeasuredUtilization) {
    // Only a held robot of an SDK before 0.3.0 sends large requests.
    const double small_held_hz = std::min(held_rate_hz_, small_request_rate_hz_);
    const double rate_hz =
        std::max(total_load_.messages_per_s + small_request_rate_hz_ - small_held_hz, 1.0);
    limits.capacity_hz = std::min(
        limits.capacity_hz,
        subtract_held_rate(total_load_.compute_limit(rate_hz), held_rate_hz_ - small_held_hz));
  }
  return limits;
}

}  // namespace fleetbrain
