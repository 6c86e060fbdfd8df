#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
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
  // The newest consecutive rows with the same text in one column.
  struct RowGroup {
    std::string text;
    std::size_t row_count = 0;
    std::uint64_t id_sum = 0;
  };

  // Returns the only text of `row` if it labels `id` as a count or a sum of the ids above it.
  std::optional<std::string> find_total_label(const CsvRow& row, std::uint64_t id);

  std::map<std::string, RowGroup> groups_;  // By column.
  std::uint64_t id_sum_ = 0;
  std::uint64_t previous_id_ = 0;  // A row that continues the numbering is no total.
  std::size_t row_count_ = 0;
};

// Returns the JSON object of a task or a resolution.
Result<nlohmann::json> convert_csv_row(const CsvRow& row, const TimeFormat& time_format);

}  // namespace fleetbrain
