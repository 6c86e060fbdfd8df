#pragma once

#include <cstdint>
#include <vector>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// The arms of one robot-host process. They are of one site, so that they can share a wall clock.
struct RobotPartition {
  std::uint32_t site = 0;
  std::vector<std::uint32_t> robots;  // Indices into list_robots().
};

// Divides the robots into partitions that each keep one core mostly idle. An access point whose
// airtime is limited stays whole, because its arms share one queue.
std::vector<RobotPartition> divide_robots(const Scenario& scenario);

// Returns the machine index of each partition, such that the machines carry about equal traffic.
// Machine 0 also submits the tasks.
std::vector<std::size_t> assign_partitions(const Scenario& scenario,
                                           const std::vector<RobotPartition>& partitions,
                                           std::size_t machine_count);

}  // namespace fleetbrain::sim
