#pragma once

#include <optional>

#include "ledger/placement/joint_compatibility.h"
#include "ledger/placement/pool_view.h"
#include "support/common/random.h"

// Moves robots between zones until each carries its allotted demand. A robot has at most one brain
// outside its home zone, so a move between two other zones is one move home and another away.
namespace fleetbrain {

// The fraction of the excess robots of a brain or zone that leave per kSyncInterval. It is below 1,
// so that leaders that act on the same delayed reports do not overshoot together.
inline constexpr double kRebalancingGain = 0.7;

// Orders the zones for a new owner: the nearest with spare capacity, and otherwise the home zone.
std::size_t rank_zone(const PoolView& pool, const BrainView& brain);

// Draws whether a robot of `source` is due to leave its zone.
bool draw_zone_departure(const PoolView& pool, const BrainView& source, Random& random);

// For a robot that leaves the home zone. Returns nullptr if no zone can take it now.
const BrainView* draw_overflow_target(BrainTime now, PoolView& pool,
                                      const JointCompatibility& joints, Random& random);

// Whether the home zone can take a robot of `source`. Unless `leaves_zone`, the move only evens the
// brains of the source's zone, which is not worth an overload at home.
bool can_return_home(const PoolView& pool, const BrainView& source, bool leaves_zone);

}  // namespace fleetbrain
