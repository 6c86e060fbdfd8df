#include "sim/fuzz/takeover_stage.h"

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

void draw_takeovers(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  if (!draft.draw_bernoulli(0.3)) {
    return;
  }
  std::vector<Fault> resets;
  std::ranges::copy_if(scenario.faults, std::back_inserter(resets), is_ledger_reset);
  // The release that follows a reset names no session, so it could end a second takeover.
  for (int count = resets.empty() ? draft.draw_choice({1, 1, 2, 3}) : 1; count > 0; --count) {
    Fault& fault = scenario.faults.emplace_back(
        Fault{.at = draft.draw_fault_time(),
              .kind = FaultKind::kRobotTakeover,
              .site = draft.draw_integer(0, scenario.sites.size() - 1),
              .duration = draft.draw_milliseconds(1, draft.draw_choice({400, 4000, 9000})),
              .wifi = scenario.wifi});
    if (!resets.empty()) {
      const Fault& reset = resets[draft.draw_integer(0, resets.size() - 1)];
      fault.site = reset.site;
      fault.at = std::max<Duration>(reset.at - draft.draw_milliseconds(0, 3000), 0s);
    }
    if (!plan_fault_robots(scenario)) {
      scenario.faults.pop_back();
    }
  }
}

}  // namespace fleetbrain::sim
