#include "robot/session/burst_limit.h"

#include <algorithm>

#include "protocol/channel_options.h"

namespace fleetbrain {
namespace {

// Of the period. Each loss doubles a request's pacing time, between these.
constexpr double kMinPacingFraction = 0.15;
constexpr double kMaxPacingFraction = 0.7;
// A single loss is forgotten within seconds. Each further one slows the return to the rate that
// caused it, down to one loss in several hundred requests.
constexpr double kMaxDecayRate = 1.0 / 16;
constexpr double kMinDecayRate = 1.0 / 512;

}  // namespace

void BurstLimit::record_loss(RobotTime send_time, RobotTime newest_send_time,
                             std::size_t byte_count, Duration period) {
  if (send_time <= change_time_) {
    return;
  }
  change_time_ = newest_send_time;
  decay_rate_ = is_active() ? std::max(decay_rate_ / 4, kMinDecayRate) : kMaxDecayRate;
  const double period_per_byte = to_seconds(period) / static_cast<double>(byte_count);
  seconds_per_byte_ = std::clamp(2 * seconds_per_byte_, kMinPacingFraction * period_per_byte,
                                 kMaxPacingFraction * period_per_byte);
}

void BurstLimit::record_delivery() {
  seconds_per_byte_ *= 1 - decay_rate_;
  if (seconds_per_byte_ * ChannelOptions{}.pacing_bytes_per_s < 1) {
    seconds_per_byte_ = 0;
  }
}

}  // namespace fleetbrain
