#pragma once

#include <cstdint>
#include <vector>

#include "config/cluster_config.h"
#include "robot/session/credentials.h"
#include "sim/scenario/zones.h"

// The cluster that a scenario describes. A BrainId, SiteId or RobotId equals the scenario's index.
namespace fleetbrain::sim {

// Without endpoints.
BrainConfig make_brain_config(const Scenario& scenario, std::uint32_t brain,
                              const BrainLocation& location);

// Lists the brains that are not ephemeral. Places the replicas as `fleetbrain init` does, within
// each site's home zone. The caller sets the brains' endpoints.
ClusterConfig make_cluster_config(const Scenario& scenario);

// Returns the brains of each site's replicas.
std::vector<std::vector<std::uint32_t>> get_replica_indices(const ClusterConfig& config);

// Returns the index in list_robots() of each of `robots` that belongs to the scenario.
std::vector<std::uint32_t> find_robot_indices(
    const Scenario& scenario, const std::vector<std::pair<SiteId, RobotId>>& robots);

RobotIdentity get_identity(const RobotLocation& robot);

// Returns what `fleetbrain robot enroll` writes.
RobotCredentials make_credentials(const ClusterConfig& config, const SecretKey& cluster_secret,
                                  const RobotLocation& robot, std::uint32_t key_generation = 0);

}  // namespace fleetbrain::sim
