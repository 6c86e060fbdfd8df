#pragma once

#include <string>

#include "fleetbrain/result.h"

namespace fleetbrain {

// How to read a due time. Both are optional.
struct TimeFormat {
  std::string time_zone;  // For a time without a UTC offset.
  std::string pattern;    // As for strptime. The default is ISO 8601.
};

// Returns the time in the form that the API takes. Fails unless `text` identifies one instant.
Result<std::string> convert_due_time(const std::string& text, const TimeFormat& format);

}  // namespace fleetbrain
