#pragma once

#include <string>
#include <vector>

#include "cli/response_json.h"

namespace fleetbrain {

// Returns the entries for POST /resolutions. The file may be the output of `task list --json`.
// Records without a resolution get `default_resolution`, unless another field could state one.
Result<std::vector<Json>> read_resolution_file(const std::string& path,
                                               const std::string& default_resolution);

}  // namespace fleetbrain
