#pragma once

#include <string>
#include <vector>

#include "sim/scenario/scenario.h"

// Each `pool` is an index below get_pool_count(scenario), and 0 is the default pool.
namespace fleetbrain::sim {

std::uint32_t get_pool_count(const Scenario& scenario);
std::string get_pool_name(const Scenario& scenario, std::uint32_t pool);
const PolicySettings& get_pool_policy(const Scenario& scenario, std::uint32_t pool);
const ControlSettings& get_pool_control(const Scenario& scenario, std::uint32_t pool);

std::uint32_t get_brain_pool(const Scenario& scenario, std::uint32_t brain);
std::uint32_t get_robot_pool(const Scenario& scenario, std::uint32_t site, std::uint32_t robot_id);

// Chunks per second: of all the pool's brains, and for all its robots at `rate_hz`.
double get_pool_capacity_hz(const Scenario& scenario, std::uint32_t pool);
double get_pool_demand_hz(const Scenario& scenario, std::uint32_t pool,
                          double ControlConfig::*rate_hz);

// Returns a copy whose `policy` and `control` are those of `pool`.
Scenario select_pool(const Scenario& scenario, std::uint32_t pool);

// Returns `joints` under the names that they have in `pool`.
std::vector<JointSpecification> rename_joints(const Scenario& scenario, std::uint32_t pool,
                                              std::vector<JointSpecification> joints);

}  // namespace fleetbrain::sim
