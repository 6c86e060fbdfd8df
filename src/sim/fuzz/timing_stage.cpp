#include "sim/fuzz/timing_stage.h"

#include <algorithm>
#include <cmath>

#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

// The longest turnaround for which docs/guarantees.md promises P4.
constexpr Duration kMaxTurnaround = 650ms;
// Of the demand at min_rate_hz, so that the pool can serve every robot once the faults have ended.
constexpr double kMaxMinimumLoad = 0.7;

// A round trip, the wait for a worker, and a batch, each at a high quantile.
Duration estimate_turnaround(const Scenario& scenario) {
  const Duration wan_delay =
      std::ranges::max(scenario.sites, {}, &SiteSettings::wan_delay).wan_delay;
  const SimulatedPolicyConfig& delay = scenario.policy.delay;
  const Duration batch_time = scale_duration(delay.get_mean_batch_time(scenario.policy.max_batch),
                                             std::exp(2 * delay.jitter_sigma));
  return 2 * (wan_delay + scenario.wifi.base_delay + 3 * scenario.wifi.jitter) +
         batch_time / scenario.brains.worker_count + batch_time;
}

bool is_feasible(const Scenario& scenario) {
  const ControlSettings& control = scenario.control;
  const double min_demand_hz =
      static_cast<double>(list_robots(scenario).size()) * control.min_rate_hz;
  return estimate_turnaround(scenario) <= std::min(control.horizon / 2, kMaxTurnaround) &&
         from_seconds(1 / control.min_rate_hz) <= control.horizon / 2 &&
         min_demand_hz <= kMaxMinimumLoad * scenario.brains.count * get_brain_capacity_hz(scenario);
}

}  // namespace

void draw_timing(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.4)) {
    return;
  }
  Scenario& scenario = draft.get_scenario();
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
  // Each scene change holds the arm for one turnaround, so a series of them can fill P4's 2 s.
  if (estimate_turnaround(scenario) > kMaxTurnaround / 3) {
    double& rate = scenario.tasks.scene_changes_per_robot_hour;
    rate = std::min(rate, TaskSettings{}.scene_changes_per_robot_hour);
  }
}

}  // namespace fleetbrain::sim
