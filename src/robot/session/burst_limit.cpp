#include "robot/session/burst_limit.h"

#include <algorithm>
#include <utility>

#include "protocol/channel_options.h"

namespace fleetbrain {
namespace {

// The pacing time of a request that was lost, as a multiple of the longest one. Above 1, the
// observation shrinks instead.
constexpr double kMinPacingFactor = 0.2;
constexpr double kMaxPacingFactor = 4;
// A single loss is forgotten within seconds. Each further one slows the return to the rate that
// caused it, down to one loss in about 200 requests.
constexpr double kMaxDecayRate = 1.0 / 16;
constexpr double kMinDecayRate = 1.0 / 512;
constexpr double kDecayGrowthFactor = 1.01;

}  // namespace

void BurstLimit::record_loss(RobotTime send_time, RobotTime newest_send_time,
                             std::size_t byte_count, Duration max_pacing_time) {
  if (send_time <= change_time_) {
    return;
  }
  change_time_ = newest_send_time;
  decay_rate_ = is_active() ? std::max(decay_rate_ / 4, kMinDecayRate) : kMaxDecayRate;
  max_pacing_time_ = max_pacing_time;
  const double factor = std::exchange(is_loss_consecutive_, true) ? 4 : 2;
  const double full_time_per_byte = to_seconds(max_pacing_time) / static_cast<double>(byte_count);
  seconds_per_byte_ = std::clamp(factor * seconds_per_byte_, kMinPacingFactor * full_time_per_byte,
                                 kMaxPacingFactor * full_time_per_byte);
}

void BurstLimit::record_delivery() {
  seconds_per_byte_ *= 1 - decay_rate_;
  decay_rate_ = std::min(decay_rate_ * kDecayGrowthFactor, kMaxDecayRate);
  is_loss_consecutive_ = false;
  if (seconds_per_byte_ * ChannelOptions{}.pacing_bytes_per_s < 1) {
    seconds_per_byte_ = 0;
  }
}

}  // namespace fleetbrain
