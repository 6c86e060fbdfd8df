#include "brain/transport/packet_capacity_meter.h"

#include <algorithm>

namespace fleetbrain {

void PacketCapacityMeter::record_busy_interval(BrainTime start_time, BrainTime end_time,
                                               std::uint64_t request_count,
                                               std::uint64_t probe_count) {
  busy_time_ += std::min(end_time - start_time, kMaxBusyInterval);
  const Duration window = end_time - window_start_time_;
  if (window < kWindow) {
    return;
  }
  const auto count = static_cast<double>(request_count - window_start_request_count_);
  is_rate_high_ = count >= kMinRateHz * to_seconds(window);
  const double window_probe_count =
      is_rate_high_ ? static_cast<double>(probe_count - window_start_probe_count_) : 0;
  probe_rate_hz_ += kWindowWeight * (window_probe_count / to_seconds(window) - probe_rate_hz_);
  const double busy_s = std::max(to_seconds(busy_time_), shard_utilization_ * to_seconds(window));
  const double sample = is_rate_high_ ? busy_s / (count + window_probe_count) : 0;
  seconds_per_request_ += kWindowWeight * (sample - seconds_per_request_);
  capacity_hz_ = seconds_per_request_ > 0
                     ? std::max(kMaxBusyFraction / seconds_per_request_, kMinRateHz)
                     : std::numeric_limits<double>::infinity();
  window_start_time_ = end_time;
  busy_time_ = {};
  window_start_request_count_ = request_count;
  window_start_probe_count_ = probe_count;
}

}  // namespace fleetbrain
