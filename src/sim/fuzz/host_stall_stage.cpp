#include "sim/fuzz/host_stall_stage.h"

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

void draw_host_stalls(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  // The other seeds have only task faults, under which the checker is stricter.
  if (!scenario.virtual_time.skips_infeasible_faults || !draft.draw_bernoulli(0.04)) {
    return;
  }
  const std::uint32_t site = draft.draw_integer(0, scenario.sites.size() - 1);
  const std::size_t original_count = scenario.faults.size();
  Duration time = draft.draw_fault_time();
  for (std::uint32_t count = draft.draw_integer(5, 30); count > 0; --count) {
    const Duration duration = draft.draw_milliseconds(8, 60);
    if (time + duration >= scenario.duration) {
      break;
    }
    scenario.faults.push_back({.at = time,
                               .kind = FaultKind::kRobotPause,
                               .site = site,
                               .count = scenario.sites[site].robot_count,
                               .duration = duration});
    time += duration + draft.draw_milliseconds(1, 300);
  }
  // Another fault holds some of the robots.
  if (!plan_fault_robots(scenario)) {
    scenario.faults.resize(original_count);
  }
}

}  // namespace fleetbrain::sim
