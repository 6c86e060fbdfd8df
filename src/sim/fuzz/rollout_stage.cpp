#include "sim/fuzz/rollout_stage.h"

#include "sim/scenario/scenario_pools.h"
#include "sim/world/fault_plan.h"

namespace fleetbrain::sim {
namespace {

// The first brain serves the new version about 5 s after the start.
void draw_canary_input(ScenarioDraft& draft, Duration start_time) {
  using enum InputEffect;
  Scenario& scenario = draft.get_scenario();
  scenario.faults.push_back({.at = start_time + draft.draw_milliseconds(5000, 10'000),
                             .kind = FaultKind::kBadInput,
                             .site = draft.draw_integer(0, scenario.sites.size() - 1),
                             .count = 1,
                             .duration = draft.draw_milliseconds(1, 8000),
                             .effect = draft.draw_choice({kRaise, kSlow, kCrash, kHang}),
                             .wifi = scenario.wifi});
  if (scenario.faults.back().at >= scenario.duration || !plan_fault_robots(scenario)) {
    scenario.faults.pop_back();
  }
}

// A stage that awaits no attempt judges nothing, and nothing stops a rollout that is complete.
void draw_faulty_version(ScenarioDraft& draft, RolloutSettings& rollout) {
  using enum InputEffect;
  rollout.min_attempt_count = std::max(rollout.min_attempt_count, 1U);
  rollout.effect = draft.draw_choice<std::optional<InputEffect>>(
      {kRefuse, kNan, kRaise, kSlow, kCrash, kHang, std::nullopt});
  rollout.batch_time_factor = rollout.effect ? 1 : 1.5;
}

}  // namespace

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
  if (RolloutSettings& first = scenario.rollouts.front(); draft.draw_bernoulli(0.3)) {
    scenario.duration += 10s;
    first.stage_duration = 8s;
    draw_canary_input(draft, first.time);
  } else if (draft.draw_bernoulli(0.3)) {
    scenario.duration += 10s;
    draw_faulty_version(draft, first);
  }
}

}  // namespace fleetbrain::sim
