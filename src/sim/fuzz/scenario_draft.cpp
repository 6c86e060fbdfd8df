#include "sim/fuzz/scenario_draft.h"

#include <algorithm>

namespace fleetbrain::sim {

Duration ScenarioDraft::draw_fault_time() {
  if (scenario_.faults.empty() || random_.draw_bernoulli(0.5)) {
    return random_.draw_duration(0s, scenario_.duration);
  }
  const Fault& earlier = scenario_.faults[random_.draw_index(scenario_.faults.size())];
  const Duration length = earlier.restart_after.value_or(earlier.duration);
  const Duration reference = earlier.at + (random_.draw_bernoulli(0.5) ? length : 0s);
  return std::min(reference + draw_milliseconds(0, draw_choice({3, 30, 300})), scenario_.duration);
}

FaultTarget ScenarioDraft::draw_target(FaultKind fault_kind) {
  using enum TargetKind;
  const BrainSettings& brains = scenario_.brains;
  FaultTarget target{fault_kind == FaultKind::kBrainClone
                         ? draw_choice({kLeader, kBrains})
                         : draw_choice({kLeader, kLeader, kLeader, kFollowers, kFollowers, kBrains,
                                        kBrains, kRandom, kRack, kReplicas})};
  if (target.kind == kBrains) {
    target.first = target.last = draw_integer(0, brains.count - 1);
  } else if (target.kind == kRack) {
    target.first = draw_integer(0, brains.rack_count - 1);
  } else if (target.kind != kRandom) {
    target.site = draw_integer(0, scenario_.sites.size() - 1);
  }
  if (target.kind == kFollowers && brains.replica_count == 1) {
    target.kind = kLeader;
  } else if (target.kind == kFollowers || target.kind == kRandom) {
    target.count = draw_integer(1, (brains.replica_count + 1) / 2);
  }
  return target;
}

}  // namespace fleetbrain::sim
