#pragma once

#include <bit>
#include <cmath>
#include <cstdint>

#include "protocol/quarantine.h"

namespace fleetbrain {

// Announces a trial to its robot before it starts, so that the robot's next owner counts the trial
// even if its result never leaves the process that ran it.
struct TrialToken {
  std::uint32_t epoch : 3 = 0;             // The low bits, which tell a copy from the next owner.
  std::uint32_t process_number : 6 = 0;    // 0 if no trial is announced.
  std::uint32_t has_failed_trial : 1 = 0;  // As in InputRecord.
  std::uint32_t padding : 22 = 0;

  bool operator==(const TrialToken&) const = default;
};

// What a robot carries from one owner to the next, so that it needs neither a leader nor the
// previous owner. It is packed into the `trial_count` fields, which every SDK returns
// unchanged.
struct IsolationState {
  std::uint32_t trial_count = 0;   // Bits 0-6.
  bool is_task_specific = false;   // Bit 7: the quarantine applies to the robot's task only.
  Duration remaining_time{};       // Bits 8-19; 0 without a quarantine.
  Duration quarantine_duration{};  // Bits 20-31.
  TrialToken token{};              // Bits 8-17 if remaining_time is 0.
  bool is_from_canary = false;     // Bit 7 without a quarantine: only a canary requires the trials.

  // Rounds each time up, by at most 0.4% and a millisecond, and remaining_time to at least 51 ms.
  [[nodiscard]] std::uint32_t encode_bits() const {
    const auto encode_time = [](Duration time) {
      return static_cast<std::uint32_t>(
          std::ceil(kStepsPerDoubling *
                    std::log2(1 + to_milliseconds(std::min(time, kMaxQuarantineDuration)))));
    };
    const std::uint32_t middle_bits = remaining_time > 0s
                                          ? std::max(encode_time(remaining_time), kTokenLimit)
                                          : std::bit_cast<std::uint32_t>(token);
    return trial_count | (is_task_specific || is_from_canary ? 0x80U : 0U) | middle_bits << 8 |
           encode_time(quarantine_duration) << 20;
  }

  static IsolationState decode_bits(std::uint32_t bits) {
    const auto decode_time = [](std::uint32_t step_count) {
      return std::min(from_seconds((std::exp2(step_count / kStepsPerDoubling) - 1) / 1000),
                      kMaxQuarantineDuration);
    };
    const std::uint32_t middle_bits = bits >> 8 & 0xfff;
    const bool has_token = middle_bits < kTokenLimit;
    const bool has_flag = (bits & 0x80) != 0;
    return {.trial_count = bits & 0x7f,
            .is_task_specific = has_flag && bits >> 20 != 0,
            .remaining_time = decode_time(has_token ? 0 : middle_bits),
            .quarantine_duration = decode_time(bits >> 20),
            .token = std::bit_cast<TrialToken>(has_token ? middle_bits : 0),
            .is_from_canary = has_flag && bits >> 20 == 0};
  }

  static constexpr double kStepsPerDoubling = 180;
  static constexpr std::uint32_t kTokenLimit = 1024;
};

}  // namespace fleetbrain
