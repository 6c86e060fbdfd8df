#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// Robot 0 and brains 1 and 2 are in a pool with a horizon of 1,500 ms.
class PoolCheckTest : public CheckerTest {
 protected:
  PoolCheckTest() {
    scenario.pools = {{.name = "heavy", .brains = {1, 2}}};
    scenario.pools[0].control.horizon = 1500ms;
    scenario.sites[0].pool_robot_counts["heavy"] = 1;
  }
};

TEST_F(PoolCheckTest, DetectsAChunkOfAnotherPool) {
  add_boot_until(1s);
  add_cloud_control(1s, 2s, /*epoch=*/2);
  expect_no_violation();
  add_chunk(2s, 2100ms, /*epoch=*/3);
  expect_violation("P6: .* brain=3 is not in pool=heavy");
}

TEST_F(PoolCheckTest, DetectsADefaultRobotOnANamedPool) {
  scenario.sites[0].pool_robot_counts.clear();
  add_boot_until(1s);
  expect_violation_among_others("P6: .* brain=1 is not in pool=default");
}

TEST_F(PoolCheckTest, UsesTheHorizonOfTheRobotsPool) {
  add_boot_until(1s);
  add_chunk(1s, 2445ms);
  expect_no_violation();
  scenario.pools[0].control.horizon = 1495ms;
  expect_violation("P1: .* after its expiry");
}

TEST_F(PoolCheckTest, OnlyTheLossOfItsOwnPoolSuspendsP4) {
  add_run_with_fallback(1s, 6s);
  add_fault({.kind = FaultKind::kBrainKill}, 1s, 5s, {1, 2});
  expect_no_violation();
  scenario.pools[0].brains.push_back(3);
  expect_violation("P4: .*");
}

}  // namespace
}  // namespace fleetbrain::sim
