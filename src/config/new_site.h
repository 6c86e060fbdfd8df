#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

// 5, 3 or 1: the most that `brain_count` brains can host.
std::size_t get_default_replica_count(std::size_t brain_count);

// Returns a site that can be added to `cluster`, with the next id and a random group id. Its
// replicas are in as many racks as possible, on the brains that host the fewest.
Result<SiteConfig> make_new_site(const ClusterConfig& cluster, const std::string& name,
                                 std::uint32_t expected_robot_count, std::size_t replica_count);

}  // namespace fleetbrain
