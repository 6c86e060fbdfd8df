#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// In some seeds, replaces the rate, the horizon, the policy's cost and the links' delays. The load
// at the nominal rate can then exceed the pool's capacity.
void draw_timing(ScenarioDraft& draft);

// Draws the rates and the horizon.
void draw_rates(ScenarioDraft& draft, ControlSettings& control);

// Whether P4 applies to the pool's robots once the faults have ended.
bool is_pool_feasible(const Scenario& scenario, std::uint32_t pool);

}  // namespace fleetbrain::sim
