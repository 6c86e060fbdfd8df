#pragma once

#include <optional>
#include <string>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Returns a UTC time such as "2027-01-08T19:45:00Z".
std::string format_utc_time(std::chrono::sys_seconds time);
// Accepts exactly the output of format_utc_time.
std::optional<std::chrono::sys_seconds> parse_utc_time(const std::string& text);

inline std::chrono::sys_seconds read_utc_clock() {
  return std::chrono::floor<std::chrono::seconds>(std::chrono::system_clock::now());
}

}  // namespace fleetbrain
