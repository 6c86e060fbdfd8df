#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/output.h"
#include "cli/task_csv.h"

namespace fleetbrain {

// Parses one JSON value by the rules of api/strict_json.h.
Result<nlohmann::json> parse_json(std::string_view text);

// Fails if the API would refuse `record` as malformed. It may complete `record` first.
using RecordValidator = std::function<Result<>(nlohmann::json& record)>;

// Reads one record for each task from CSV, JSON Lines, a JSON array or {"tasks": [...]}. "-" is
// stdin. An Error names the line of the first invalid record. A file without any is an Error too.
Result<std::vector<Json>> read_task_file(const std::string& path,
                                         const RecordValidator& validate_record,
                                         const TimeFormat& time_format = {});

}  // namespace fleetbrain
