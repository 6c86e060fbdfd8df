#include "server/packet_capacity_meter.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// The estimate follows a change in about a second, and so ignores the boots of a cold start.
constexpr double kWindowWeight = 0.3;

}  // namespace

void PacketCapacityMeter::record_busy_interval(BrainTime start_time, BrainTime end_time) {
  busy_time_ += std::min(end_time - start_time, kMaxBusyInterval);
  const Duration window = end_time - window_start_time_;
  if (window < kWindow) {
    return;
  }
  const auto chunk_count = static_cast<double>(chunk_count_);
  const bool is_rate_high = chunk_count >= kMinRateHz * to_seconds(window);
  const double sample = is_rate_high ? to_seconds(busy_time_) / chunk_count : 0;
  seconds_per_chunk_ += kWindowWeight * (sample - seconds_per_chunk_);
  capacity_hz_ = seconds_per_chunk_ > 0 ? std::max(kMaxBusyShare / seconds_per_chunk_, kMinRateHz)
                                        : std::numeric_limits<double>::infinity();
  window_start_time_ = end_time;
  busy_time_ = {};
  chunk_count_ = 0;
}

}  // namespace fleetbrain
