#include "sim/fuzz/pool_stage.h"

#include <set>

#include "sim/fuzz/timing_stage.h"
#include "sim/scenario/scenario_pools.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {
namespace {

// Whether the pool's listed brains alone carry its robots.
bool is_pool_feasible(const Scenario& scenario, const PoolSettings& pool) {
  Scenario alone = select_pool(scenario, pool.name);
  alone.brains.count = static_cast<std::uint32_t>(pool.brains.size());
  alone.faults.clear();
  for (SiteSettings& site : alone.sites) {
    site.robot_count = site.pool_robot_counts[pool.name];
  }
  return has_feasible_timing(alone);
}

}  // namespace

void draw_pool(ScenarioDraft& draft) {
  constexpr int kMaxDrawCount = 100;
  Scenario scenario = draft.get_scenario();
  // A named pool needs the newest ledger version.
  if (!draft.draw_bernoulli(0.15) || scenario.virtual_time.outdated_brain_count > 0) {
    return;
  }
  // The first zone grows by the pool's brains, so the default pool stays feasible.
  const std::uint32_t brain_count = draft.draw_integer(1, 3);
  scenario.brains.count += brain_count;
  if (!scenario.zones.empty()) {
    scenario.zones.front().brain_count += brain_count;
    scenario.zones.back().pool = draft.draw_choice({"", "second"});
  }
  std::set<std::uint32_t> brains;
  while (brains.size() < brain_count) {
    brains.insert(draft.draw_integer(0, get_zone_brains(scenario, 0).count - 1));
  }
  // With equal joints, only the pool's name keeps a brain from serving another pool's robot.
  PoolSettings& pool = scenario.pools.emplace_back(PoolSettings{"second",
                                                                {brains.begin(), brains.end()},
                                                                draft.draw_choice({"", "second_"}),
                                                                scenario.policy,
                                                                scenario.control});
  for (SiteSettings& site : scenario.sites) {
    site.pool_robot_counts[pool.name] =
        site.home_zone == 0
            ? draft.draw_integer(scenario.sites.size() > 1 ? 0 : 1, site.robot_count)
            : 0;
  }
  pool.policy.idle_mode = draft.draw_choice({IdleMode::kRun, IdleMode::kHold});
  pool.control.idle_rate_hz = pool.control.min_idle_rate_hz = std::nullopt;
  for (int draw_count = 0; draw_count < kMaxDrawCount; ++draw_count) {
    draw_rates(draft, pool.control);
    pool.policy.delay.batch_base = draft.draw_choice<Duration>({2ms, 8ms, 25ms, 60ms, 150ms});
    if (is_pool_feasible(scenario, pool)) {
      draft.get_scenario() = std::move(scenario);
      return;
    }
  }
}

}  // namespace fleetbrain::sim
