#include "sim/fuzz/state_stage.h"

#include "sim/fuzz/timing_stage.h"

namespace fleetbrain::sim {
namespace {

// The slow stage takes over half of the batch time, so a batch of new caches is as long as before.
void draw_caches(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  const PolicySettings original = scenario.policy;
  PolicySettings& policy = scenario.policy;
  const std::size_t slot_count =
      std::max<std::size_t>(list_robots(scenario).size(), policy.max_batch);
  policy.cache = {.robot_mib = 1, .worker_mib = static_cast<double>(slot_count)};
  if (policy.delay.batch_times.empty() && draft.draw_bernoulli(0.7)) {
    policy.cache->refresh_rate_hz = scenario.control.rate_hz / draft.draw_choice({1, 2, 5});
    policy.cache->max_age =
        from_seconds(draft.draw_choice({1.1, 2.0}) / policy.cache->refresh_rate_hz);
    policy.delay.refresh_base = policy.delay.batch_base /= 2;
    policy.delay.refresh_per_robot = policy.delay.per_robot /= 2;
  }
  if (!has_feasible_timing(scenario)) {
    policy = original;
  }
}

}  // namespace

void draw_policy_state(ScenarioDraft& draft) {
  if (!draft.draw_bernoulli(0.2)) {
    return;
  }
  // The earlier stages have sized each link for chunks of one packet.
  Scenario& scenario = draft.get_scenario();
  const bool is_link_ample = scenario.wifi.model == WifiModel::kQueue &&
                             scenario.wifi.access_point_mbit_s == 0 && scenario.zones.empty();
  scenario.policy.state_bytes = is_link_ample ? draft.draw_choice({1U, 3000U}) : 1;
  if (draft.draw_bernoulli(0.5)) {
    draw_caches(draft);
  }
}

}  // namespace fleetbrain::sim
