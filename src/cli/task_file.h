#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/output.h"

namespace fleetbrain {

// Parses one JSON value by the rules of api/strict_json.h.
Result<nlohmann::json> parse_json(std::string_view text);

// Reads tasks from JSON Lines, from a JSON array, or from {"tasks": [...]}. "-" is stdin. An Error
// names the line of the first task that the API would refuse as malformed. A file without a task
// is an Error too.
Result<std::vector<Json>> read_task_file(const std::string& path);

}  // namespace fleetbrain
