#include "sim/fuzz/bad_inputs.h"

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

void draw_bad_inputs(ScenarioDraft& draft) {
  using enum InputEffect;
  Scenario& scenario = draft.get_scenario();
  for (int count = draft.draw_choice({0, 0, 0, 0, 0, 0, 1, 1, 2}); count > 0; --count) {
    // P8 is judged while no other fault is active, so some of these outlast all others.
    scenario.faults.push_back(
        {.at = draft.draw_fault_time(),
         .kind = FaultKind::kBadInput,
         .site = draft.draw_integer(0, scenario.sites.size() - 1),
         .count = 1,
         .duration = draft.draw_milliseconds(1, draft.draw_choice({400, 4000, 25'000})),
         .effect = draft.draw_choice({kRefuse, kNan, kRaise, kSlow, kCrash, kHang}),
         .wifi = scenario.wifi});
    if (!plan_fault_robots(scenario)) {
      scenario.faults.pop_back();
    }
  }
}

}  // namespace fleetbrain::sim
