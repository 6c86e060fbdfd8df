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

void draw_slow_machines(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  if (!scenario.virtual_time.skips_infeasible_faults || !draft.draw_bernoulli(0.08)) {
    return;
  }
  const FaultTarget leader{.kind = TargetKind::kLeader,
                           .site = draft.draw_integer(0, scenario.sites.size() - 1)};
  Duration time = draft.draw_milliseconds(0, 1000);
  const Duration end_time = scenario.duration - draft.draw_milliseconds(1, 1000);
  if (draft.draw_bernoulli(0.3)) {
    scenario.faults.push_back({.at = time,
                               .kind = FaultKind::kDiskSlow,
                               .target = leader,
                               .duration = end_time - time,
                               .factor = draft.draw_choice({100.0, 300.0})});
    return;
  }
  const std::uint32_t brain_id = draft.draw_integer(0, scenario.brains.count - 1);
  const FaultTarget brain{.first = brain_id, .last = brain_id};
  const FaultTarget target = draft.draw_choice({brain, brain, leader});
  const std::uint32_t max_pause_ms = draft.draw_choice({60U, 150U});
  for (Duration pause = max_pause_ms * 1ms; time + pause < end_time;
       pause = draft.draw_milliseconds(10, max_pause_ms)) {
    scenario.faults.push_back(
        {.at = time, .kind = FaultKind::kBrainPause, .target = target, .duration = pause});
    time += pause + draft.draw_milliseconds(1, 500);
  }
}

}  // namespace fleetbrain::sim
