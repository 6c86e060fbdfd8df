#include "sim/fuzz/timing_stage.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "sim/scenario/turnaround.h"
#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

// The longest turnaround for which docs/guarantees.md promises P4.
constexpr Duration kMaxTurnaround = 650ms;
// The longest one for which it promises P4 through several failures in a row.
constexpr Duration kMaxDenseTurnaround = 200ms;
constexpr Duration kFaultSeparation = 2s;
// Of the demand at min_rate_hz, so that the pool can serve every robot once the faults have ended.
constexpr double kMaxMinimumLoad = 0.7;
// The sum of the 8 backoffs that max_attempts = 5 and max_returns = 5 allow; see docs/ledger.md.
constexpr Duration kMaxTotalRetryBackoff = 183s;

bool is_feasible(const Scenario& scenario) {
  const ControlSettings& control = scenario.control;
  const double min_demand_hz =
      static_cast<double>(list_robots(scenario).size()) * control.min_rate_hz;
  // A known limit of P4: the time to detect a first hang grows with the horizon.
  if (scenario.seed < kFirstSlowSeed && control.horizon > 1s &&
      std::ranges::count(scenario.faults, FaultKind::kBadInput, &Fault::kind) > 0) {
    return false;
  }
  const Duration turnaround = estimate_turnaround(scenario);
  return (turnaround > kMaxDenseTurnaround) == (scenario.seed >= kFirstSlowSeed) &&
         turnaround <= std::min(control.horizon / 2, kMaxTurnaround) &&
         from_seconds(1 / control.min_rate_hz) <= control.horizon / 2 &&
         min_demand_hz <= kMaxMinimumLoad * scenario.brains.count * get_brain_capacity_hz(scenario);
}

// Each further failure or scene change during a recovery costs up to three turnarounds, and P4's
// clock keeps running through them.
void separate_disturbances(Scenario& scenario) {
  double& scene_rate = scenario.tasks.scene_changes_per_robot_hour;
  scene_rate = std::min(scene_rate, TaskSettings{}.scene_changes_per_robot_hour);
  scenario.virtual_time.outdated_brain_count = 0;
  std::vector<Fault> faults = std::exchange(scenario.faults, {});
  Duration next_time = kFaultSeparation;
  for (Fault& fault : faults) {
    // An operator's procedures depend on each other.
    if (fault.kind >= FaultKind::kConfigChange && fault.kind != FaultKind::kRobotPause) {
      continue;
    }
    fault.at = next_time + fault.at % 1s;
    if (fault.at >= 2 * scenario.duration) {
      break;
    }
    scenario.faults.push_back(fault);
    if (!plan_fault_robots(scenario)) {
      scenario.faults.pop_back();
    }
    next_time = fault.at + fault.restart_after.value_or(fault.duration) + kFaultSeparation;
  }
  scenario.duration *= 2;
}

}  // namespace

void draw_timing(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  const bool is_slow = scenario.seed >= kFirstSlowSeed;
  if (!is_slow && !draft.draw_bernoulli(0.3)) {
    return;
  }
  ControlSettings& control = scenario.control;
  do {
    control.rate_hz = draft.draw_choice({1, 2, 3, 5, 10, 20, 30});
    control.min_rate_hz = control.rate_hz / draft.draw_choice({1, 2, 6});
    control.horizon = draft.draw_choice<Duration>({350ms, 500ms, 800ms, 1s, 1500ms, 2s, 2s});
    scenario.brains.worker_count = draft.draw_choice({1, 1, 2, 4});
    scenario.policy.delay.batch_base = draft.draw_choice<Duration>({2ms, 25ms, 60ms, 150ms, 300ms});
    for (SiteSettings& site : scenario.sites) {
      site.wan_delay = draft.draw_choice<Duration>({2ms, 2ms, 25ms, 75ms, 150ms});
    }
  } while (!is_feasible(scenario));
  if (is_slow) {
    separate_disturbances(scenario);
  }
  // Such a permit can expire before most grasps, so that a task ends only at its retry limits.
  if (std::ranges::any_of(scenario.faults, [&](const Fault& fault) {
        return fault.kind == FaultKind::kConfigChange &&
               fault.tasks.permit_duration <= control.horizon;
      })) {
    scenario.drain += kMaxTotalRetryBackoff;
  }
}

}  // namespace fleetbrain::sim
