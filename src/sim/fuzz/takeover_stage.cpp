#include "sim/fuzz/takeover_stage.h"

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

void draw_takeovers(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  // A restored backup can hold a takeover that has ended, and the simulated operator would leave
  // it.
  if (!draft.draw_bernoulli(0.3) || std::ranges::any_of(scenario.faults, is_ledger_reset)) {
    return;
  }
  for (int count = draft.draw_choice({1, 1, 2, 3}); count > 0; --count) {
    scenario.faults.push_back(
        {.at = draft.draw_fault_time(),
         .kind = FaultKind::kRobotTakeover,
         .site = draft.draw_integer(0, scenario.sites.size() - 1),
         .duration = draft.draw_milliseconds(1, draft.draw_choice({400, 4000, 9000})),
         .wifi = scenario.wifi});
    if (!plan_fault_robots(scenario)) {
      scenario.faults.pop_back();
    }
  }
}

}  // namespace fleetbrain::sim
