#pragma once

#include <filesystem>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Rewrites a closed store as level-0 files that all overlap, so that opening it starts a compaction
// of every record.
Result<> create_compaction_backlog(const std::filesystem::path& store_directory);

}  // namespace fleetbrain
