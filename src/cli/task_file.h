#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/due_time.h"
#include "cli/output.h"

namespace fleetbrain {

// Parses one JSON value by the rules of api/strict_json.h.
Result<nlohmann::json> parse_json(std::string_view text, std::string_view unchecked_field = {});

struct RecordFormat {
  // Fails if the API would refuse `record` as malformed. It may complete `record` first.
  std::function<Result<>(nlohmann::json& record)> validate_record;
  TimeFormat time_format;
  bool refuses_summary_rows = false;     // See SummaryRowDetector.
  std::string_view unchecked_field;      // See parse_json_stream.
  std::string_view unknown_column_hint;  // Appended to the error about an unknown CSV column.
};

// Reads one record for each task from CSV, JSON Lines, a JSON array or {"tasks": [...]}. "-" is
// stdin. An Error names the line of the first invalid record. A file without any is an Error too.
Result<std::vector<Json>> read_task_file(const std::string& path, const RecordFormat& format);

}  // namespace fleetbrain
