#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// The non-empty cells of one row, with the names of their columns.
using CsvRow = std::vector<std::pair<std::string_view, std::string>>;

// Reads CSV whose delimiter is a comma, a semicolon or a tab. The header is the first row that has
// the column `key_column`, in any letter case. Earlier rows, empty rows and copies of the header
// are skipped. The message of an Error starts with the line number.
Result<> read_csv_rows(std::string_view text, std::string_view key_column,
                       const std::function<Result<>(const CsvRow& row)>& handle_row);

}  // namespace fleetbrain
