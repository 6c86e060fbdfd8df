#pragma once

#include <filesystem>
#include <vector>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Makes `directories`, and the targets of the symbolic links directly in them, appear empty and
// read-only to this process and its descendants. They can neither undo that, nor reach the files
// through another process of the same user. Requires a single thread and user namespaces.
Result<> hide_directories(const std::vector<std::filesystem::path>& directories);

}  // namespace fleetbrain
