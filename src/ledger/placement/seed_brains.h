#pragma once

#include <vector>

#include "config/cluster_config.h"

namespace fleetbrain {

// Returns up to 8 brains of the home zone for a robot's credentials, with at least half of the
// site's replicas among them. They are spread over the racks in proportion to their sizes, never
// all in one rack if there is a choice, and differ between robots, which spreads the boot calls.
// Only the site's subset qualifies: a boot through any other brain opens new connections to the
// site's replicas, and a cold start of the fleet would open them from every brain. Requires that
// `config` has `site_id`.
std::vector<const BrainConfig*> choose_seed_brains(const ClusterConfig& config, SiteId site_id,
                                                   RobotId robot_id);
// Their robot endpoints.
std::vector<Endpoint> choose_seed_endpoints(const ClusterConfig& config, SiteId site_id,
                                            RobotId robot_id);

}  // namespace fleetbrain
