#pragma once

#include <cstdint>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Draws a small cluster, a workload and a harsh fault schedule. Every fault ends, and the scenario
// requires a full recovery afterwards.
Scenario generate_scenario(std::uint64_t seed);

}  // namespace fleetbrain::sim
