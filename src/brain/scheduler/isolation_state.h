#pragma once

#include <cmath>
#include <cstdint>

#include "protocol/quarantine.h"

namespace fleetbrain {

// What a robot carries from one owner to the next, so that it needs neither a leader nor the
// previous owner. It is packed into the `trial_count` fields, which every SDK returns
// unchanged.
struct IsolationState {
  std::uint32_t trial_count = 0;   // Bits 0-6.
  bool is_task_specific = false;   // Bit 7: the quarantine applies to the robot's task only.
  Duration remaining_time{};       // Bits 8-19; 0 without a quarantine.
  Duration quarantine_duration{};  // Bits 20-31.
  // Bits 8-19 without a quarantine: names the suspecting process and its lease; 0 for none.
  std::uint32_t process_token = 0;
  bool is_from_canary = false;  // Bit 7 without a quarantine: only a canary requires the trials.

  // Rounds each time up, by at most 0.4% and a millisecond.
  [[nodiscard]] std::uint32_t encode_bits() const {
    const auto encode_time = [](Duration time) {
      return static_cast<std::uint32_t>(
          std::ceil(kStepsPerDoubling *
                    std::log2(1 + to_milliseconds(std::min(time, kMaxQuarantineDuration)))));
    };
    return trial_count | (is_task_specific || is_from_canary ? 0x80U : 0U) |
           (quarantine_duration > 0s ? encode_time(remaining_time) : process_token) << 8 |
           encode_time(quarantine_duration) << 20;
  }

  static IsolationState decode_bits(std::uint32_t bits) {
    const auto decode_time = [](std::uint32_t step_count) {
      return std::min(from_seconds((std::exp2(step_count / kStepsPerDoubling) - 1) / 1000),
                      kMaxQuarantineDuration);
    };
    if (bits >> 20 == 0) {
      return {.trial_count = bits & 0x7f,
              .process_token = bits >> 8,
              .is_from_canary = (bits & 0x80) != 0};
    }
    return {bits & 0x7f, (bits & 0x80) != 0, decode_time(bits >> 8 & 0xfff),
            decode_time(bits >> 20)};
  }

  static constexpr double kStepsPerDoubling = 180;
};

}  // namespace fleetbrain
