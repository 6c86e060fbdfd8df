#include "sim/fuzz/rollout_stage.h"

namespace fleetbrain::sim {

void draw_rollouts(ScenarioDraft& draft) {
  using enum InputEffect;
  if (!draft.draw_bernoulli(0.25)) {
    return;
  }
  for (std::uint32_t number = draft.draw_integer(1, 3); number > 0; --number) {
    RolloutSettings rollout{.at = draft.draw_fault_time(),
                            .version = "v" + std::to_string(number),
                            .canary_percent = draft.draw_choice({1U, 30U, 100U}),
                            .stage_duration_s = draft.draw_integer(0, 3),
                            .min_attempt_count = draft.draw_integer(0, 1),
                            .warm_up = draft.draw_choice<Duration>({0ms, 200ms})};
    if (draft.draw_bernoulli(0.4)) {
      rollout.rollback_after = draft.draw_milliseconds(0, 12'000);
    }
    if (draft.draw_bernoulli(0.3)) {
      // A version that passes its stages without an attempt would become stable with its defect.
      rollout.min_attempt_count = 1000;
      if (draft.draw_bernoulli(0.8)) {
        rollout.effect = draft.draw_choice({kRefuse, kNan, kRaise, kSlow, kCrash, kHang});
      } else {
        rollout.batch_time_factor = 2;
      }
    }
    draft.get_scenario().rollouts.push_back(rollout);
  }
}

}  // namespace fleetbrain::sim
