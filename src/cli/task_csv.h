#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/csv_reader.h"
#include "cli/due_time.h"

namespace fleetbrain {

// Returns the JSON object of a task or a resolution.
Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format);

}  // namespace fleetbrain
