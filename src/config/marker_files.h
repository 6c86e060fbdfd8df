#pragma once

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"

// Records outside the ledger, which a restore or an old store cannot undo. Each is an empty file
// with a descriptive name: writers need no lock, and copying one directory into another merges
// them.
namespace fleetbrain {

inline constexpr std::string_view kMarkerDirectoryName = "revoked_keys";

// Durably adds `names` to the marker directory in `parent_directory`. A new directory gets the
// owner of `parent_directory` if the caller may set it.
Result<> create_marker_files(const std::filesystem::path& parent_directory,
                             const std::vector<std::string>& names);
// Returns no name if the directory does not exist.
Result<std::vector<std::string>> list_marker_files(const std::filesystem::path& parent_directory);

}  // namespace fleetbrain
