#pragma once

#include <memory>

#include "config/cluster_config.h"
#include "ledger/leader/command_queue.h"
#include "ledger/leader/pool_placements.h"
#include "ledger/leader/robot_availability.h"
#include "ledger/state/site_state.h"
#include "protocol/grant.h"

namespace fleetbrain {

// What the parts of a site's leader share during one term.
struct LeaderContext {
  std::shared_ptr<const ClusterConfig> config;
  SiteId site_id;
  std::uint64_t term = 0;
  BrainTime start_time;
  const SiteState& state;
  SiteHost& host;
  const GrantAuthority& grant_authority;
  CommandQueue commands;
  PoolPlacements placement;
  RobotAvailability availability{state};
};

}  // namespace fleetbrain
