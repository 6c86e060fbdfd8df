#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// The deadline is 7.6 s after the grasp.
class UnplacedItemTest : public CheckerTest {
 protected:
  UnplacedItemTest() {
    add_boot_until(10s);
    add_event(PickEvent{0s, 0, 0, "task-0", 1, PickStep::kPermit});
  }
  void add_grasp(Duration time) { add_event(PickEvent{time, 0, 0, "task-0", 1, PickStep::kGrasp}); }
};

TEST_F(UnplacedItemTest, IsAViolationUntilTheItemIsPlaced) {
  add_grasp(2s);
  expect_violation("P3: .* never placed it");
  add_event(PickEvent{9900ms, 0, 0, "task-0", 1, PickStep::kPlace});
  expect_no_violation();
}

TEST_F(UnplacedItemTest, AcceptsAPickThatTheEndOfTheRunCutsShort) {
  add_grasp(2500ms);
  expect_no_violation();
}

TEST_F(UnplacedItemTest, RoamingGapOnlyExtendsTheDeadline) {
  add_grasp(1s);
  add_event(RoamingGapEvent{2s, 0, 100ms});
  expect_violation("never placed");
  add_event(RoamingGapEvent{4s, 0, 100ms});
  expect_no_violation();
}

TEST_F(UnplacedItemTest, OnlyAFaultThatTouchesThePickExcusesIt) {
  add_grasp(1s);
  add_fault({.kind = FaultKind::kBrainPause}, 2s, 3s, {3});
  add_fault({.kind = FaultKind::kBrainPause}, 9s, 10s, {1});
  expect_violation("never placed");
  add_fault({.kind = FaultKind::kBrainPause}, 2s, 3s, {1});
  expect_no_violation();
}

}  // namespace
}  // namespace fleetbrain::sim
