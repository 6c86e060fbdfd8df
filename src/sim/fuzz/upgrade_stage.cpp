#include "sim/fuzz/upgrade_stage.h"

namespace fleetbrain::sim {

void draw_upgrades(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.25)) {
    return;
  }
  Scenario& scenario = draft.get_scenario();
  const std::uint32_t outdated_count =
      draft.draw_choice({scenario.brains.count, draft.draw_integer(1, scenario.brains.count)});
  scenario.virtual_time.outdated_brain_count = outdated_count;
  for (std::uint32_t first = draft.draw_choice({0U, 0U, 0U, 1U}); first < outdated_count;) {
    const std::uint32_t last = draft.draw_integer(first, outdated_count - 1);
    scenario.faults.push_back(
        {.at = draft.draw_fault_time(),
         .kind = draft.draw_choice({FaultKind::kBrainKill, FaultKind::kBrainDrain}),
         .target = {.first = first, .last = last},
         .restart_after = draft.draw_milliseconds(1, 1500),
         .is_upgrade = true,
         .wifi = scenario.wifi});
    first = last + 1;
  }
}

}  // namespace fleetbrain::sim
