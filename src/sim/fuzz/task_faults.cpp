#include "sim/fuzz/task_faults.h"

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {

void draw_task_faults(ScenarioDraft& draft) {
  using enum TaskDefect;
  Scenario& scenario = draft.get_scenario();
  if (!draft.draw_bernoulli(0.25)) {
    return;
  }
  // The choice of the robot for a retry is judged only in runs without other faults.
  if (draft.draw_bernoulli(0.15)) {
    scenario.faults.clear();
    scenario.wifi = {};
    scenario.virtual_time = {.requires_full_recovery = true};
    scenario.tasks.failure_fraction = 0;
  }
  for (std::uint32_t count = draft.draw_integer(1, 3); count > 0; --count) {
    Fault fault{.at = draft.draw_fault_time(),
                .kind = draft.draw_choice({FaultKind::kBadTasks, FaultKind::kGripperFailure}),
                .site = draft.draw_integer(0, scenario.sites.size() - 1),
                .count = draft.draw_choice({1U, 1U, 2U}),
                .wifi = scenario.wifi};
    if (fault.kind == FaultKind::kBadTasks) {
      fault.defect = draft.draw_choice({kGivenBack, kRefused, kUngraspable, kCrash});
    } else {
      fault.duration = draft.draw_milliseconds(1, 25'000);
    }
    scenario.faults.push_back(fault);
    if (fault.count > scenario.sites[fault.site].robot_count || !plan_fault_robots(scenario)) {
      scenario.faults.pop_back();
    }
  }
}

void draw_task_features(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  scenario.tasks.zone_count = draft.draw_choice({0U, 0U, 0U, 2U, 3U});
  scenario.tasks.follows_events = draft.draw_bernoulli(0.6);
  scenario.tasks.checks_traces = true;
  scenario.virtual_time.retries_failed_tasks = draft.draw_bernoulli(0.4);
  if (scenario.virtual_time.retries_failed_tasks && scenario.tasks.failure_fraction > 0) {
    scenario.tasks.failure_fraction = draft.draw_choice({0.4, 0.7});
  }
}

}  // namespace fleetbrain::sim
