#include "support/logging/log.h"

#include <spdlog/pattern_formatter.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

#include "support/logging/line_writer.h"

namespace fleetbrain {
namespace {

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  return kLevels.at(static_cast<std::size_t>(level));
}

std::atomic<LogLevel> min_log_level = LogLevel::kInfo;
std::atomic<std::int64_t> dropped_line_count = 0;  // Not yet reported in a line.

// Never destroyed, because its thread may be blocked at exit.
LineWriter& get_line_writer() {
  static auto* const writer = new LineWriter(STDERR_FILENO);
  return *writer;
}

// Adds the time and the level to the JSON object `text`.
std::string format_line(LogLevel level, std::string_view text) {
  spdlog::pattern_formatter formatter(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)",
                                      spdlog::pattern_time_type::utc);
  spdlog::memory_buf_t line;
  formatter.format({"fleetbrain", to_spdlog_level(level), text.substr(1)}, line);
  return {line.data(), line.size()};
}

std::optional<std::int64_t> admit_event(std::string_view event) {
  static std::mutex mutex;
  static std::map<std::string, LogRateLimiter> limiters;
  const std::lock_guard lock(mutex);
  return limiters[std::string(event)].admit_line(read_brain_clock());
}

}  // namespace

std::optional<std::int64_t> LogRateLimiter::admit_line(BrainTime now) {
  const BrainTime next_refill_time = std::max(refill_time_, now) + kLineInterval;
  if (next_refill_time - now > kBurstLineCount * kLineInterval) {
    ++suppressed_count_;
    return std::nullopt;
  }
  refill_time_ = next_refill_time;
  return std::exchange(suppressed_count_, 0);
}

void log_event(LogLevel level, std::string_view event, std::initializer_list<LogField> fields) {
  if (level < min_log_level) {
    return;
  }
  const auto suppressed_count = admit_event(event);
  if (!suppressed_count) {
    return;
  }
  nlohmann::ordered_json line = {{"event", event}};
  for (const LogField& field : fields) {
    std::visit([&](auto value) { line[std::string(field.name)] = value; }, field.value);
  }
  if (*suppressed_count > 0) {
    line["suppressed_count"] = *suppressed_count;
  }
  const std::int64_t dropped_count = dropped_line_count.exchange(0);
  if (dropped_count > 0) {
    line["dropped_count"] = dropped_count;
  }
  const std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  if (!get_line_writer().add_line(format_line(level, text))) {
    dropped_line_count += dropped_count + 1;
  }
}

void set_log_level(LogLevel level) { min_log_level = level; }

bool flush_log(Duration timeout) { return get_line_writer().wait_until_written(timeout); }

}  // namespace fleetbrain
