#pragma once

#include <vector>

#include "ledger/placement/joint_compatibility.h"
#include "support/common/random.h"

namespace fleetbrain {

// Chooses the target of a move that gives a robot its model version. All sites see a brain that has
// just loaded its model as empty at the same time, so each fills only its own share of it.
class VersionBalancer {
 public:
  // Draws among the brains that `joints` prefers, in proportion to their spare capacity. Returns
  // nullptr if none can take a robot of `source` now.
  const BrainView* draw_target(BrainTime now, PoolView& pool, const JointCompatibility& joints,
                               const BrainView& source, Random& random);

 private:
  struct Move {
    BrainId target_id;
    BrainTime time;
  };

  std::vector<Move> moves_;  // That other sites cannot have seen yet.
};

}  // namespace fleetbrain
