#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "fleetbrain/time.h"
#include "proto/load.pb.h"

namespace fleetbrain {

inline constexpr Duration kMaxQuarantineDuration = 1h;
// An ended quarantine is relayed for this long, so that the pool learns of an early end.
inline constexpr Duration kEndedQuarantineLifetime = 2s;

inline std::uint64_t compute_task_hash(const std::string& task_id) {
  return std::hash<std::string>{}(task_id);
}

// A message holds the remaining time, because brains share no clock.
inline BrainTime get_end_time(BrainTime now, const proto::Quarantine& message) {
  return now + std::min<Duration>(message.remaining_ms() * 1ms, kMaxQuarantineDuration);
}

// Rounds up, so that repeated reports do not shorten the quarantine.
inline void set_remaining_time(BrainTime now, BrainTime end_time, proto::Quarantine& message) {
  message.set_remaining_ms(static_cast<std::uint32_t>(
      std::chrono::ceil<std::chrono::milliseconds>(std::max(end_time, now) - now).count()));
}

// Returns the end of a quarantine after another report of it, which can extend it or end it early.
inline BrainTime merge_end_time(BrainTime now, BrainTime end_time, std::int64_t duration_ms,
                                const proto::Quarantine& message) {
  if (message.remaining_ms() == 0 || message.duration_ms() == duration_ms) {
    return std::min(end_time, get_end_time(now, message));
  }
  return now < end_time && message.duration_ms() > duration_ms ? get_end_time(now, message)
                                                               : end_time;
}

// Returns one printable ASCII line that keeps a refusal within one packet. It keeps the end, where
// a traceback names the exception.
inline std::string shorten_cause(std::string_view cause) {
  constexpr std::size_t kMaxBytes = 200;
  std::string line = cause.size() <= kMaxBytes
                         ? std::string(cause)
                         : "..." + std::string(cause.substr(cause.size() - kMaxBytes));
  std::ranges::replace_if(
      line, [](unsigned char byte) { return byte < ' ' || byte > '~'; }, ' ');
  return line;
}

}  // namespace fleetbrain
