#include "sim/fuzz/cellular_stage.h"

namespace fleetbrain::sim {

void draw_cellular(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  // The other seeds have only task faults, under which the checker is stricter.
  if (!scenario.virtual_time.skips_infeasible_faults || !draft.draw_bernoulli(0.12)) {
    return;
  }
  scenario.cellular = {.base_delay = draft.draw_choice<Duration>({5ms, 20ms, 20ms, 50ms, 400ms}),
                       .jitter = draft.draw_choice<Duration>({1ms, 8ms, 8ms, 20ms}),
                       .loss = draft.draw_choice({0.0, 0.005, 0.005, 0.05, 0.5}),
                       .site_mbit_s = draft.draw_choice({0.0, 200.0, 200.0, 200.0, 0.2}),
                       .budget_mb_per_day = draft.draw_choice({0.0, 0.0, 0.0, 0.0, 0.1})};
  for (std::uint32_t count = draft.draw_integer(1, 4); count > 0; --count) {
    scenario.faults.push_back(
        {.at = draft.draw_fault_time(),
         .kind = draft.draw_bernoulli(0.7) ? FaultKind::kApOutage : FaultKind::kCellularOutage,
         .site = draft.draw_integer(0, scenario.sites.size() - 1),
         .duration = draft.draw_milliseconds(1, draft.draw_choice({1500, 8000}))});
  }
}

}  // namespace fleetbrain::sim
