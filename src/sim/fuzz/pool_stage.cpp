#include "sim/fuzz/pool_stage.h"

#include <set>

#include "sim/fuzz/timing_stage.h"

namespace fleetbrain::sim {

void draw_pool(ScenarioDraft& draft) {
  constexpr std::uint32_t kPool = 1;
  constexpr int kMaxDrawCount = 100;
  Scenario scenario = draft.get_scenario();
  // A named pool needs ledger version 3.
  if (!draft.draw_bernoulli(0.2) || scenario.virtual_time.outdated_brain_count > 0) {
    return;
  }
  // The default pool keeps its brain count, and so stays feasible.
  const std::uint32_t brain_count = draft.draw_integer(1, 3);
  scenario.brains.count += brain_count;
  std::set<std::uint32_t> brains;
  while (brains.size() < brain_count) {
    brains.insert(draft.draw_integer(0, scenario.brains.count - 1));
  }
  // With equal joints, only the pool's name keeps a brain from serving another pool's robot.
  PoolSettings& pool = scenario.pools.emplace_back(PoolSettings{"second",
                                                                {brains.begin(), brains.end()},
                                                                draft.draw_choice({"", "second_"}),
                                                                scenario.policy,
                                                                scenario.control});
  for (SiteSettings& site : scenario.sites) {
    site.pool_robot_counts[kPool] =
        draft.draw_integer(scenario.sites.size() > 1 ? 0 : 1, site.robot_count);
  }
  for (RolloutSettings& rollout : scenario.rollouts) {
    rollout.pool = draft.draw_integer(0, kPool);
  }
  pool.policy.idle_mode = draft.draw_choice({IdleMode::kRun, IdleMode::kHold});
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    draw_rates(draft, pool.control);
    pool.policy.max_batch = draft.draw_choice({1, 2, 8});
    pool.policy.delay.batch_base = draft.draw_choice<Duration>({2ms, 8ms, 25ms, 60ms, 150ms});
    if (is_pool_feasible(scenario, kPool)) {
      draft.get_scenario() = std::move(scenario);
      return;
    }
  }
}

}  // namespace fleetbrain::sim
