#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

// Returns a site that can be added to `cluster`, with the next id and a random group id. Its
// replicas are in as many racks as possible, on the brains that host the fewest. A `replica_count`
// of 0 selects 5, 3 or 1: the most that the brains can host.
Result<SiteConfig> make_new_site(const ClusterConfig& cluster, const std::string& name,
                                 std::uint32_t expected_robot_count, std::size_t replica_count);

}  // namespace fleetbrain
