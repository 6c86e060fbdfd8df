#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"

namespace fleetbrain {

// Returns the brains for the replicas of one more site, best first: in as many racks as possible,
// then on the brains that host the fewest replicas, then in the racks that do. Requires
// replica_count <= cluster.brains.size().
std::vector<BrainId> choose_replicas(const ClusterConfig& cluster, std::size_t replica_count);

// Returns a site that can be added to `cluster`, with the next id, a random group id and the
// replicas of choose_replicas. A `replica_count` of 0 selects 5, 3 or 1: the most that the brains
// can host. All replicas are in `home_zone`, which may be absent if the choice is evident.
Result<SiteConfig> make_new_site(const ClusterConfig& cluster, const std::string& name,
                                 std::uint32_t expected_robot_count, std::size_t replica_count,
                                 const std::optional<std::string>& home_zone = {});

// Returns a random id that no site of `cluster` has. The next id could be that of a removed site,
// whose robot keys and records would then apply to the new one, and no file lists those sites.
SiteId draw_site_id(const ClusterConfig& cluster);

}  // namespace fleetbrain
