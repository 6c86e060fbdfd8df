#include "sim/fuzz/timing_stage.h"

#include "sim/scenario/turnaround.h"

namespace fleetbrain::sim {
namespace {

// Of the demand at min_rate_hz, so that the pool can serve every robot once the faults have ended.
constexpr double kMaxMinimumLoad = 0.7;

}  // namespace

bool has_feasible_timing(const Scenario& scenario) {
  const ControlSettings& control = scenario.control;
  const double min_demand_hz =
      static_cast<double>(list_robots(scenario).size()) * control.min_rate_hz;
  return estimate_turnaround(scenario) <= get_max_turnaround(scenario) &&
         from_seconds(1 / control.min_rate_hz) <= control.horizon / 2 &&
         min_demand_hz <= kMaxMinimumLoad * scenario.brains.count * get_brain_capacity_hz(scenario);
}

void draw_rates(ScenarioDraft& draft, ControlSettings& control) {
  control.rate_hz = draft.draw_choice({1, 2, 3, 5, 10, 20, 30});
  control.min_rate_hz = control.rate_hz / draft.draw_choice({1, 2, 6});
  control.horizon = draft.draw_choice<Duration>({350ms, 500ms, 800ms, 1s, 1500ms, 2s, 2s});
}

void draw_timing(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  if (!draft.draw_bernoulli(0.5)) {
    return;
  }
  do {
    draw_rates(draft, scenario.control);
    scenario.brains.worker_count = draft.draw_choice({1, 1, 2, 4});
    scenario.policy.delay.batch_base = draft.draw_choice<Duration>({2ms, 25ms, 60ms, 150ms, 300ms});
    for (SiteSettings& site : scenario.sites) {
      site.wan_delay = draft.draw_choice<Duration>({2ms, 2ms, 25ms, 75ms, 150ms});
    }
  } while (!has_feasible_timing(scenario));
}

}  // namespace fleetbrain::sim
