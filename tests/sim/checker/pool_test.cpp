#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// The robot and brains 1 and 2 are in a pool with a horizon of 400 ms.
class PoolCheckTest : public CheckerTest {
 protected:
  PoolCheckTest() {
    scenario.pools = {{.name = "heavy", .brains = {1, 2}}};
    scenario.pools[0].control.horizon = 400ms;
    scenario.sites[0].pool_robot_counts = {{1, 1}};
  }
};

TEST_F(PoolCheckTest, AcceptsAFailoverWithinThePool) {
  add_boot_until(5s);
  add_cloud_control(5s, 10s, /*epoch=*/2);
  expect_no_violation();
}

TEST_F(PoolCheckTest, ReportsAChunkOfAnotherPool) {
  add_boot_until(5s);
  add_cloud_control(5s, 10s, /*epoch=*/3);
  expect_violation("P6.*brain=3, which is in another pool");
}

TEST_F(PoolCheckTest, ReportsAStandbyInAnotherPool) {
  add_boot_until(10s);
  add_event(GrantEvent{1s, robot, 4, 4});
  expect_violation("P6.*brain=4, which is in another pool");
}

TEST_F(PoolCheckTest, ChunksExpireAtThePoolsHorizon) {
  add_boot_until(5s);
  add_chunk(5s, 5500ms);
  add_cloud_control(5500ms, 10s);
  expect_violation("P1.*after its expiry");
}

TEST_F(PoolCheckTest, LossOfThePoolsBrainsSuspendsRecovery) {
  add_run_with_fallback(2s, 6s);
  add_fault({.kind = FaultKind::kBrainPause}, 2s, 5s, {1, 2});
  expect_no_violation();
}

TEST_F(PoolCheckTest, LossOfAnotherPoolsBrainsExcusesNothing) {
  add_run_with_fallback(2s, 9s);
  add_fault({.kind = FaultKind::kBrainKill}, 2s, 8s, {0, 3, 4});
  expect_violation("P4");
}

}  // namespace
}  // namespace fleetbrain::sim
