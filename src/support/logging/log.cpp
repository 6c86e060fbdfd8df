#include "support/logging/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>
#include <map>
#include <mutex>
#include <nlohmann/json.hpp>

namespace fleetbrain {
namespace {

spdlog::level::level_enum to_spdlog_level(LogLevel level) {
  constexpr std::array kLevels = {spdlog::level::debug, spdlog::level::info, spdlog::level::warn,
                                  spdlog::level::err};
  return kLevels.at(static_cast<std::size_t>(level));
}

spdlog::logger& get_logger() {
  static spdlog::logger logger = [] {
    spdlog::logger result("fleetbrain", std::make_shared<spdlog::sinks::stderr_sink_mt>());
    result.set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l",%v)",
                       spdlog::pattern_time_type::utc);
    return result;
  }();
  return logger;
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
  if (!get_logger().should_log(to_spdlog_level(level))) {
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
  // The logger's pattern opens the object, so the first brace is removed.
  const std::string text = line.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  get_logger().log(to_spdlog_level(level), std::string_view(text).substr(1));
}

void set_log_level(LogLevel level) { get_logger().set_level(to_spdlog_level(level)); }

}  // namespace fleetbrain
