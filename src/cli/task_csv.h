#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/csv_reader.h"
#include "cli/due_time.h"

namespace fleetbrain {

// Returns nullptr if the cell is empty.
const std::string* find_id_cell(const CsvRow& row);

// Fails if `id` names no task, because the row is a second header or the cell an error value.
Result<> check_id_cell(const CsvRow& row, const std::string& id);

// Returns the JSON object of a task or a resolution.
Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format);

}  // namespace fleetbrain
