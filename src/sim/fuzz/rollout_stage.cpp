#include "sim/fuzz/rollout_stage.h"

#include "sim/scenario/scenario_pools.h"

namespace fleetbrain::sim {

void draw_rollouts(ScenarioDraft& draft) {
  Scenario& scenario = draft.get_scenario();
  // A rollout needs the newest ledger version.
  if (!draft.draw_bernoulli(0.15) || scenario.virtual_time.outdated_brain_count > 0) {
    return;
  }
  const std::vector<std::string> pools = list_pool_names(scenario);
  const auto duration_ms = static_cast<std::uint32_t>(scenario.duration / 1ms);
  const std::uint32_t count = draft.draw_integer(1, 2);
  Duration time{};
  for (std::uint32_t index = 0; index < count; ++index) {
    RolloutSettings& rollout = scenario.rollouts.emplace_back();
    rollout.time = time += draft.draw_integer(0, duration_ms / 2) * 1ms;
    rollout.version = "v" + std::to_string(index + 2);
    rollout.pool = draft.draw_bernoulli(0.5) ? pools.front() : pools.back();
    rollout.canary_percent = draft.draw_choice({1U, 50U, 100U});
    rollout.stage_duration = draft.draw_integer(0, 2) * 1s;
    rollout.min_attempt_count = draft.draw_choice({0U, 2U});
    rollout.warm_up_time = draft.draw_choice<Duration>({0ms, 50ms, 300ms});
    if (draft.draw_bernoulli(0.4)) {
      rollout.rollback_time = time + draft.draw_integer(0, duration_ms / 2) * 1ms;
    }
  }
}

}  // namespace fleetbrain::sim
