#pragma once

#include <cstdint>
#include <vector>

#include "config/cluster_config.h"
#include "robot/credentials.h"
#include "sim/scenario/scenario.h"

// The cluster that a scenario describes. A BrainId, SiteId or RobotId equals the scenario's index.
namespace fleetbrain::sim {

// Returns each site's members: in different racks as far as possible, and spread over the brains.
std::vector<std::vector<std::uint32_t>> place_replicas(const Scenario& scenario);

// The brains' endpoints are left for the caller to set.
ClusterConfig make_cluster_config(const Scenario& scenario);

RobotIdentity get_identity(const RobotLocation& robot);

// What a robot gets at enrolment: its key, and a few seed brains of its site's subset that are
// spread over the racks.
RobotCredentials make_credentials(const ClusterConfig& config, const SecretKey& cluster_secret,
                                  const RobotLocation& robot);

}  // namespace fleetbrain::sim
