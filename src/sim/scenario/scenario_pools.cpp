#include "sim/scenario/scenario_pools.h"

#include <algorithm>

namespace fleetbrain::sim {

std::uint32_t get_pool_count(const Scenario& scenario) {
  return 1 + static_cast<std::uint32_t>(scenario.pools.size());
}

std::string get_pool_name(const Scenario& scenario, std::uint32_t pool) {
  return pool == 0 ? std::string(kDefaultName) : scenario.pools[pool - 1].name;
}

const PolicySettings& get_pool_policy(const Scenario& scenario, std::uint32_t pool) {
  return pool == 0 ? scenario.policy : scenario.pools[pool - 1].policy;
}

const ControlSettings& get_pool_control(const Scenario& scenario, std::uint32_t pool) {
  return pool == 0 ? scenario.control : scenario.pools[pool - 1].control;
}

std::uint32_t get_brain_pool(const Scenario& scenario, std::uint32_t brain) {
  for (std::uint32_t pool = 1; pool < get_pool_count(scenario); ++pool) {
    if (std::ranges::binary_search(scenario.pools[pool - 1].brains, brain)) {
      return pool;
    }
  }
  return 0;
}

std::uint32_t get_robot_pool(const Scenario& scenario, std::uint32_t site, std::uint32_t robot_id) {
  if (site >= scenario.sites.size()) {
    return 0;
  }
  for (const auto& [pool, robot_count] : scenario.sites[site].pool_robot_counts) {
    if (robot_id < robot_count) {
      return pool;
    }
    robot_id -= robot_count;
  }
  return 0;
}

double get_pool_capacity_hz(const Scenario& scenario, std::uint32_t pool) {
  std::uint32_t brain_count = 0;
  for (std::uint32_t brain = 0; brain < scenario.brains.count; ++brain) {
    brain_count += get_brain_pool(scenario, brain) == pool ? 1 : 0;
  }
  return brain_count * get_brain_capacity_hz(scenario, pool);
}

double get_pool_demand_hz(const Scenario& scenario, std::uint32_t pool,
                          double ControlConfig::*rate_hz) {
  return static_cast<double>(
             std::ranges::count(list_robots(scenario), pool, &RobotLocation::pool)) *
         get_pool_control(scenario, pool).*rate_hz;
}

Scenario select_pool(const Scenario& scenario, std::uint32_t pool) {
  Scenario selected = scenario;
  selected.policy = get_pool_policy(scenario, pool);
  selected.control = get_pool_control(scenario, pool);
  return selected;
}

std::vector<JointSpecification> rename_joints(const Scenario& scenario, std::uint32_t pool,
                                              std::vector<JointSpecification> joints) {
  for (JointSpecification& joint : joints) {
    joint.name.insert(0, pool == 0 ? "" : scenario.pools[pool - 1].joint_prefix);
  }
  return joints;
}

}  // namespace fleetbrain::sim
