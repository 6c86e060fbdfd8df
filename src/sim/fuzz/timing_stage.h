#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// Whether P4 covers the turnaround, and the pool carries the minimum rates. Requires no zones.
bool has_feasible_timing(const Scenario& scenario);

// In some seeds, replaces the rate, the horizon, the policy's cost and the links' delays. The load
// at the nominal rate can then exceed the pool's capacity.
void draw_timing(ScenarioDraft& draft);

// Sets rate_hz, min_rate_hz and the horizon, which need not be feasible.
void draw_rates(ScenarioDraft& draft, ControlSettings& control);

}  // namespace fleetbrain::sim
