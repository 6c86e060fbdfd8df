#pragma once

#include <optional>

#include "ledger/placement/joint_compatibility.h"
#include "ledger/placement/pool_view.h"
#include "support/common/random.h"

// Chooses the target of a move that evens the loads of brains.
namespace fleetbrain {

struct MoveGoal {
  double level = 0;        // The load up to which a brain takes robots.
  bool is_urgent = false;  // The robot is refused. Only then may the target be in another zone.
  std::optional<BrainId> excluded;
};

// Draws a brain in proportion to the demand that it lacks to reach goal.level. Returns nullptr if
// no brain is far enough below `source`.
const BrainView* draw_target(BrainTime now, const PoolView& pool, const JointCompatibility& joints,
                             const BrainView& source, const MoveGoal& goal, Random& random);

}  // namespace fleetbrain
