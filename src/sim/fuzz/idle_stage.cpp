#include "sim/fuzz/idle_stage.h"

namespace fleetbrain::sim {

void draw_idle_mode(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.3)) {
    return;
  }
  Scenario& scenario = draft.get_scenario();
  scenario.policy.idle_mode = IdleMode::kHold;
  scenario.tasks.per_robot_hour /= draft.draw_choice({1, 10});
  for (std::uint32_t count = draft.draw_integer(0, 2); count > 0; --count) {
    const std::uint32_t site = draft.draw_integer(0, scenario.sites.size() - 1);
    scenario.faults.push_back({.at = draft.draw_fault_time(),
                               .kind = FaultKind::kTaskBurst,
                               .site = site,
                               .count = scenario.sites[site].robot_count,
                               .duration = draft.draw_choice<Duration>({0s, 1s}),
                               .wifi = scenario.wifi});
  }
}

}  // namespace fleetbrain::sim
