#pragma once

#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string_view>
#include <variant>

#include "fleetbrain/time.h"

namespace fleetbrain {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };

struct LogField {
  std::string_view name;
  std::variant<std::string_view, std::int64_t> value;
};

// Writes one JSON line to stderr, unless `event` has exceeded its rate limit. `event` is a constant
// in snake_case. Thread-safe, but it can wait a few milliseconds, so the chunk thread does not call
// it.
void log_event(LogLevel level, std::string_view event, std::initializer_list<LogField> fields = {});

void set_log_level(LogLevel level);

// Call it before exiting. Returns false if stderr has not taken every line after `timeout`.
bool flush_log(Duration timeout = 1s);

// A token bucket for the lines of one event.
class LogRateLimiter {
 public:
  static constexpr int kBurstLineCount = 50;
  static constexpr Duration kLineInterval = 1s;

  // Returns the number of lines suppressed since the last admitted one, or std::nullopt to suppress
  // this one.
  std::optional<std::int64_t> admit_line(BrainTime now);

 private:
  BrainTime refill_time_ = BrainTime::min();  // When the bucket is full again.
  std::int64_t suppressed_count_ = 0;
};

}  // namespace fleetbrain
