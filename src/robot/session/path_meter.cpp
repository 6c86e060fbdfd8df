#include "robot/session/path_meter.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Fractions of the budget that remain.
constexpr double kNoPressureFraction = 0.5;
constexpr double kFullPressureFraction = 0.1;
constexpr double kResumeFraction = 0.01;

}  // namespace

void PathMeter::advance_time(RobotTime now) {
  if (!capacity_) {
    return;
  }
  const double day_count = to_seconds(now - refill_time_.value_or(now)) / to_seconds(24h);
  refill_time_ = now;
  remaining_bytes_ = std::min(remaining_bytes_ + day_count * *capacity_, *capacity_);
  is_exhausted_ = is_exhausted_ && remaining_bytes_ < kResumeFraction * *capacity_;
}

void PathMeter::record_packet(const Endpoint& peer, std::size_t payload_bytes) {
  const std::size_t packet_bytes = payload_bytes + 8 + (is_ipv4(peer) ? 20 : 40);
  byte_count_ += packet_bytes;
  if (capacity_) {
    remaining_bytes_ -= static_cast<double>(packet_bytes);
    is_exhausted_ |= remaining_bytes_ <= 0;
  }
}

std::optional<std::uint64_t> PathMeter::get_remaining_bytes() const {
  return capacity_ ? std::optional(static_cast<std::uint64_t>(std::max(remaining_bytes_, 0.0)))
                   : std::nullopt;
}

double PathMeter::get_pressure() const {
  return capacity_ ? std::clamp((kNoPressureFraction - remaining_bytes_ / *capacity_) /
                                    (kNoPressureFraction - kFullPressureFraction),
                                0.0, 1.0)
                   : 0;
}

}  // namespace fleetbrain
