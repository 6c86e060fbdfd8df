#pragma once

#include <string>
#include <vector>

#include "sim/scenario/scenario.h"

// Each `pool` is the name of one of the scenario's pools, and is empty for the default pool.
namespace fleetbrain::sim {

// The default pool first.
std::vector<std::string> list_pool_names(const Scenario& scenario);
const PolicySettings& get_pool_policy(const Scenario& scenario, const std::string& pool);
const ControlSettings& get_pool_control(const Scenario& scenario, const std::string& pool);

std::string get_brain_pool(const Scenario& scenario, std::uint32_t brain, std::uint32_t zone);
std::string get_robot_pool(const Scenario& scenario, std::uint32_t site, std::uint32_t robot_id);

// Returns a copy whose `policy` and `control` are those of `pool`.
Scenario select_pool(const Scenario& scenario, const std::string& pool);

// Returns `joints` under the names that they have in `pool`.
std::vector<JointSpecification> rename_joints(const Scenario& scenario, const std::string& pool,
                                              std::vector<JointSpecification> joints);

}  // namespace fleetbrain::sim
