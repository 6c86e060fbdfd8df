#include "sim/checker/checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class IsolationTest : public CheckerTest {
 protected:
  // The history is that of robot 0.
  void add_bad_input(InputEffect effect, std::uint32_t bad_robot, Duration end = 9s) {
    add_fault({.kind = FaultKind::kBadInput, .count = 1, .effect = effect}, 0s, end, {},
              {bad_robot});
  }
};

TEST_F(IsolationTest, RefusalMustCostOtherRobotsNoFallback) {
  add_bad_input(InputEffect::kRefuse, /*bad_robot=*/1);
  add_run_with_fallback(1s, 2500ms);
  expect_violation("P8: spent 1500 ms in fallback");
}

TEST_F(IsolationTest, CrashMayCostOtherRobotsTheRestartsOfItsDetection) {
  add_bad_input(InputEffect::kCrash, /*bad_robot=*/1);
  add_run_with_fallback(1s, 3500ms);
  expect_no_violation();
}

TEST_F(IsolationTest, RepeatedCrashesAreAViolation) {
  add_bad_input(InputEffect::kCrash, /*bad_robot=*/1);
  add_run_with_fallback(1s, 7s);
  expect_violation("P8: spent 6000 ms in fallback");
}

TEST_F(IsolationTest, RefusedRobotMustKeepItsOwner) {
  add_bad_input(InputEffect::kRefuse, /*bad_robot=*/0);
  add_boot_until(0s);
  add_fallback(0s, 10s);
  for (int index = 1; index <= 10; ++index) {
    add_request(index * 100ms, /*epoch=*/1 + index);
  }
  expect_violation("P8: changed its owner 10 times");
}

TEST_F(IsolationTest, RobotThatIsNotQuarantinedMustRecoverAfterItsBadInput) {
  add_bad_input(InputEffect::kNan, /*bad_robot=*/0, /*end=*/2s);
  add_run_with_fallback(500ms, 4500ms);
  expect_violation("P4: still in fallback 2[45].. ms");
}

}  // namespace
}  // namespace fleetbrain::sim
