#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "cli/csv_reader.h"
#include "cli/due_time.h"

namespace fleetbrain {

// Takes the rows of one file in order.
class CsvLayoutChecker {
 public:
  // Fails for a row that belongs to the layout of the file: a second header or a row of totals.
  Result<> check_data_row(const CsvRow& row);

 private:
  CsvRow previous_row_;
  std::size_t row_count_ = 0;
};

// Returns the JSON object of a task or a resolution.
Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format);

}  // namespace fleetbrain
