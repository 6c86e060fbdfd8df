#pragma once

#include <algorithm>

#include "ledger/placement/pool_view.h"

// How well a brain suits a robot, as its standby or as the target of a move.
namespace fleetbrain {

// How likely one failure takes both of a robot's brains; 0 is best. The site's replicas are the
// worst domain to share: without them, a robot can get no further grant.
inline int rank_shared_domains(const BrainView& owner, const BrainView& standby) {
  return (owner.is_replica && standby.is_replica ? 2 : 0) + (owner.rack == standby.rack ? 1 : 0);
}

// A standby at home outlasts the loss of the WAN, and is probed without it. Among equal failure
// domains, a sound machine is better.
inline int rank_standby(const BrainView& owner, const BrainView& standby) {
  return (standby.is_home() ? 0 : 8) + 2 * rank_shared_domains(owner, standby) +
         (standby.is_stalling ? 1 : 0);
}

// A robot must keep one brain when its home zone is cut off.
inline bool is_valid_pair(const BrainView& owner, const BrainView& standby) {
  return owner.is_home() || standby.is_home();
}

// The cost that moves minimize. A refused robot needs capacity now, so the current load counts too.
inline double compute_move_cost(const BrainView& brain, bool is_urgent) {
  return std::max(brain.get_mean_load(), is_urgent ? brain.get_current_load() : 0);
}

}  // namespace fleetbrain
