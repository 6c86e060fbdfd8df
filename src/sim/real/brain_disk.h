#pragma once

#include <filesystem>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"

// Operations on the data directory of a brain that is not running.
namespace fleetbrain::sim {

// Creates the brain's replica of each site that lists it, with `preloaded_pick_count` saved picks.
Result<> bootstrap_disk(const ClusterConfig& config, BrainId brain_id,
                        std::uint64_t preloaded_pick_count, const std::filesystem::path& directory);

// `destination` must not exist. A missing `source` counts as empty.
Result<> copy_disk(const std::filesystem::path& source, const std::filesystem::path& destination);

// As copy_disk, and the copy in `directory` survives a real power cut.
Result<> restore_disk(const std::filesystem::path& source, const std::filesystem::path& directory);

Result<> erase_disk(const std::filesystem::path& directory);

}  // namespace fleetbrain::sim
