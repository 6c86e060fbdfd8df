#include "sim/fuzz/timing_stage.h"

#include "sim/scenario/scenario_pools.h"
#include "sim/scenario/turnaround.h"

namespace fleetbrain::sim {
namespace {

// Of the demand at min_rate_hz, so that the pool can serve every robot once the faults have ended.
constexpr double kMaxMinimumLoad = 0.7;

}  // namespace

bool is_pool_feasible(const Scenario& scenario, std::uint32_t pool) {
  const Scenario selected = select_pool(scenario, pool);
  return estimate_turnaround(selected) <= get_max_turnaround(selected) &&
         from_seconds(1 / selected.control.min_rate_hz) <= selected.control.horizon / 2 &&
         get_pool_demand_hz(scenario, pool, &ControlConfig::min_rate_hz) <=
             kMaxMinimumLoad * get_pool_capacity_hz(scenario, pool);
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
  } while (!is_pool_feasible(scenario, 0));
}

}  // namespace fleetbrain::sim
