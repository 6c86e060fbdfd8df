#pragma once

namespace fleetbrain::sim {

// Marks the tasks that simulated arms may run on a cluster that the run did not start.
inline constexpr const char* kSimulatedTaskIdPrefix = "fleetsim-";

}  // namespace fleetbrain::sim
