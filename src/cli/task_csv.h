#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/csv_reader.h"

namespace fleetbrain {

// How to read a due time. Both are optional.
struct TimeFormat {
  std::string time_zone;  // For a time without a UTC offset.
  std::string pattern;    // As for strptime. The default is ISO 8601.
};

// Returns the time in the form that the API takes.
Result<std::string> convert_due_time(const std::string& text, const TimeFormat& format);

// Returns the JSON object of a task or a resolution.
Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format);

}  // namespace fleetbrain
