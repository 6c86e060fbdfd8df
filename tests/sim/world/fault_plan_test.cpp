#include "sim/world/fault_plan.h"

#include <gmock/gmock.h>

#include <set>

#include "sim/world/layout.h"
#include "sim/world/world_fixture.h"

namespace fleetbrain::sim {
namespace {

using FaultPlanTest = WorldFixture;
using IndexList = std::vector<std::uint32_t>;

TEST_F(FaultPlanTest, ReplicasUseDifferentRacksAndSpreadOverTheBrains) {
  scenario.sites.push_back({"south", 10});
  std::set<std::uint32_t> brains;
  for (const IndexList& members : get_replica_indices(make_cluster_config(scenario))) {
    std::set<std::uint32_t> racks;
    for (const std::uint32_t brain : members) {
      racks.insert(list_initial_brains(scenario)[brain].rack);
      brains.insert(brain);
    }
    EXPECT_EQ(racks.size(), 5);
  }
  EXPECT_EQ(brains.size(), 10);
}

TEST_F(FaultPlanTest, TargetsResolveAmongLiveBrains) {
  ClusterView view{std::vector<bool>(10, true), {{0, 2, 4, 6, 8}}, {2}};
  view.is_live[4] = false;
  const struct {
    FaultTarget target;
    IndexList expected_brains;  // Empty if the fault cannot be applied.
  } cases[] = {
      {{TargetKind::kBrains, 3, 5}, {3, 5}},
      {{TargetKind::kBrains, 4, 4}, {}},
      {{TargetKind::kRack, 3}, {6, 7}},
      {{TargetKind::kLeader}, {2}},
      {{.kind = TargetKind::kFollowers, .count = 3}, {0, 6, 8}},
      {{.kind = TargetKind::kFollowers, .count = 4}, {}},
      {{TargetKind::kReplicas}, {0, 2, 6, 8}},
      {{.kind = TargetKind::kRandom, .count = 9}, {0, 1, 2, 3, 5, 6, 7, 8, 9}},
  };
  for (const auto& [target, expected_brains] : cases) {
    scenario.faults = {{.kind = FaultKind::kBrainKill, .target = target}};
    const Result<IndexList> brains = resolve_target(scenario, 0, view);
    EXPECT_EQ(brains ? *brains : IndexList{}, expected_brains);
    EXPECT_EQ(static_cast<bool>(brains), !expected_brains.empty());
  }
}

TEST_F(FaultPlanTest, ZombieResumesAfterItsPauseAndAKillWithoutRestartNeverEnds) {
  using enum FaultStep::Kind;
  using testing::FieldsAre;
  scenario.faults = {{.at = 2s, .kind = FaultKind::kBrainKill},
                     {.at = 1s, .kind = FaultKind::kBrainZombie, .duration = 4s}};
  EXPECT_THAT(plan_fault_steps(scenario),
              testing::ElementsAre(FieldsAre(1s, kStart, 1), FieldsAre(2s, kStart, 0),
                                   FieldsAre(3s, kResume, 1), FieldsAre(7s, kEnd, 1)));
}

TEST_F(FaultPlanTest, OverlappingRestartsTakeDifferentRobots) {
  scenario.faults.assign(2, {.kind = FaultKind::kRobotRestart, .count = 50, .duration = 1s});
  const auto plan = plan_fault_robots(scenario);
  ASSERT_TRUE(plan);
  std::set<std::uint32_t> robots((*plan)[0].begin(), (*plan)[0].end());
  robots.insert((*plan)[1].begin(), (*plan)[1].end());
  EXPECT_EQ(robots.size(), 100);

  scenario.faults[1].count = 51;
  EXPECT_THAT(plan_fault_robots(scenario).error().message, testing::HasSubstr("faults[1]"));
  scenario.faults[1].at = 1s;
  EXPECT_TRUE(plan_fault_robots(scenario));
}

}  // namespace
}  // namespace fleetbrain::sim
