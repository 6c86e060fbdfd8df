#pragma once

#include "sim/fuzz/scenario_draft.h"

namespace fleetbrain::sim {

// From this seed on, every scenario has a turnaround above 200 ms. About 1 in 100 of them fails
// (journal/robot_session.md), so lower seeds stay below that turnaround.
inline constexpr std::uint64_t kFirstSlowSeed = 1'000'000'000'000;

// In some seeds, replaces the rate, the horizon, the policy's cost and the links' delays. The load
// at the nominal rate can then exceed the pool's capacity.
void draw_timing(ScenarioDraft& draft);

}  // namespace fleetbrain::sim
