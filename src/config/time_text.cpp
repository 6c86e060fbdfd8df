#include "config/time_text.h"

#include <fmt/chrono.h>

#include <ctime>

namespace fleetbrain {

std::string format_utc_time(std::chrono::sys_seconds time) {
  return fmt::format("{:%FT%TZ}", fmt::gmtime(time.time_since_epoch().count()));
}

std::optional<std::chrono::sys_seconds> parse_utc_time(const std::string& text) {
  std::tm fields{};
  strptime(text.c_str(), "%FT%TZ", &fields);
  const std::chrono::sys_seconds time(std::chrono::seconds(timegm(&fields)));
  return format_utc_time(time) == text ? std::optional(time) : std::nullopt;
}

}  // namespace fleetbrain
