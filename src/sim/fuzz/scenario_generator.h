#pragma once

#include <cstdint>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Draws a small cluster, a workload and a harsh fault schedule. Every fault ends, and the scenario
// requires a full recovery afterwards. The regression seeds of tests/sim_fuzz depend on the order
// of the draws.
Scenario generate_scenario(std::uint64_t seed);

}  // namespace fleetbrain::sim
