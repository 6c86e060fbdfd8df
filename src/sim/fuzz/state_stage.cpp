#include "sim/fuzz/state_stage.h"

namespace fleetbrain::sim {

void draw_policy_state(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.2)) {
    return;
  }
  // The earlier stages have sized each link for chunks of one packet.
  Scenario& scenario = draft.get_scenario();
  const bool is_link_ample = scenario.wifi.model == WifiModel::kQueue &&
                             scenario.wifi.access_point_mbit_s == 0 && scenario.zones.empty();
  scenario.policy.state_bytes = is_link_ample ? draft.draw_choice({1U, 3000U}) : 1;
}

}  // namespace fleetbrain::sim
