#pragma once

#include <filesystem>

#include "config/cluster_config.h"
#include "storage/pinned_directory.h"

namespace fleetbrain {

// Creates `data_directory` if it is absent, and locks it against other processes until the
// result is destroyed. Fails if another brain id has used it: a replica that ran on a peer's disk
// would count that peer's votes and acknowledgements twice. A damaged record of the id is replaced.
// Write only through the pinned path of the result.
Result<PinnedDirectory> lock_data_directory(const std::filesystem::path& data_directory,
                                            BrainId brain_id);

// For offline commands. Fails if the caller is root and another user has used `data_directory`.
Result<> check_data_directory_owner(const std::filesystem::path& data_directory);

}  // namespace fleetbrain
