#pragma once

#include <filesystem>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Denies this process and its descendants all files outside `paths`, and the memory of all other
// processes. They can still list every directory. Needs Linux 5.13, and no privilege.
Result<> restrict_file_access(const std::vector<std::filesystem::path>& paths);

}  // namespace fleetbrain
