#include "sim/scenario/scenario_pools.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

const PoolSettings& get_named_pool(const Scenario& scenario, const std::string& pool) {
  return *std::ranges::find(scenario.pools, pool, &PoolSettings::name);
}

}  // namespace

std::vector<std::string> list_pool_names(const Scenario& scenario) {
  std::vector<std::string> names(1);
  std::ranges::transform(scenario.pools, std::back_inserter(names), &PoolSettings::name);
  return names;
}

const PolicySettings& get_pool_policy(const Scenario& scenario, const std::string& pool) {
  return pool.empty() ? scenario.policy : get_named_pool(scenario, pool).policy;
}

const ControlSettings& get_pool_control(const Scenario& scenario, const std::string& pool) {
  return pool.empty() ? scenario.control : get_named_pool(scenario, pool).control;
}

std::string get_brain_pool(const Scenario& scenario, std::uint32_t brain, std::uint32_t zone) {
  for (const PoolSettings& pool : scenario.pools) {
    if (std::ranges::count(pool.brains, brain) > 0) {
      return pool.name;
    }
  }
  return scenario.zones.empty() ? "" : scenario.zones[zone].pool;
}

std::string get_robot_pool(const Scenario& scenario, std::uint32_t site, std::uint32_t robot_id) {
  if (site >= scenario.sites.size()) {
    return {};
  }
  for (const auto& [pool, robot_count] : scenario.sites[site].pool_robot_counts) {
    if (robot_id < robot_count) {
      return pool;
    }
    robot_id -= robot_count;
  }
  return {};
}

Scenario select_pool(const Scenario& scenario, const std::string& pool) {
  Scenario selected = scenario;
  selected.policy = get_pool_policy(scenario, pool);
  selected.control = get_pool_control(scenario, pool);
  return selected;
}

std::vector<JointSpecification> rename_joints(const Scenario& scenario, const std::string& pool,
                                              std::vector<JointSpecification> joints) {
  for (JointSpecification& joint : joints) {
    joint.name.insert(0, pool.empty() ? "" : get_named_pool(scenario, pool).joint_prefix);
  }
  return joints;
}

}  // namespace fleetbrain::sim
