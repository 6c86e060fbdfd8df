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

TEST_F(IsolationTest, CrashMayCostOtherRobotsOnlyAHorizonWhileWorkersRemain) {
  add_bad_input(InputEffect::kCrash, /*bad_robot=*/1);
  add_event(WorkerFailureEvent{1s, 1, 1s, {1}});
  add_run_with_fallback(1s, 1985ms);
  expect_violation("P8: spent 985 ms in fallback .* limit 980 ms");
}

TEST_F(IsolationTest, OnlyWorkersThatDidFailExcuseFallbackAndAtMostTwo) {
  scenario.brains.count = 2;
  add_bad_input(InputEffect::kHang, /*bad_robot=*/1);
  add_run_with_fallback(1s, 4s);
  add_event(WorkerFailureEvent{1s, 0, 3s, {1}});
  expect_violation("P8: spent 3000 ms in fallback");
  add_event(WorkerFailureEvent{1s, 1, 3s, {1}});
  expect_no_violation();
  scenario.brains.count = 3;
  add_event(WorkerFailureEvent{1s, 2, 3s, {1}});
  expect_violation("P8: spent 3000 ms in fallback");
}

TEST_F(IsolationTest, ThirdFailedBatchNeedsAQuarantineOrAnotherFault) {
  add_bad_input(InputEffect::kCrash, /*bad_robot=*/0);
  add_run_with_fallback(0s, 9s);
  for (const Duration time : {0ms, 100ms, 8200ms}) {
    add_event(WorkerFailureEvent{time, 1, 1s, {0}});
  }
  expect_no_violation();
  EXPECT_EQ(make_report().metrics.quarantined_ppm, 980'000);
  std::get<WorkerFailureEvent>(events.back()).time = 7s;
  expect_violation("P8: its input failed 3 batches within 7000 ms, limit 2");
  add_fault({.kind = FaultKind::kBrainPause}, 1s, 2s, {2});
  expect_no_violation();
  add_fault({.kind = FaultKind::kBrainPause}, 3s, 4s, {2});
  add_event(WorkerFailureEvent{7100ms, 3, 1s, {0}});
  expect_violation("P8: its input failed 4 batches within 7100 ms, limit 3");
}

TEST_F(IsolationTest, BatchHasNotFailedIfItsBrainIsKilledBeforeItOverruns) {
  add_bad_input(InputEffect::kHang, /*bad_robot=*/0);
  add_run_with_fallback(0s, 9s);
  add_fault({.kind = FaultKind::kBrainKill}, 1s, 2s, {3});
  for (const std::uint32_t brain : {0, 1, 2, 3}) {
    add_event(WorkerFailureEvent{brain == 3 ? 850ms : 1100ms, brain, 3s, {0}});
  }
  expect_no_violation();
  std::get<WorkerFailureEvent>(events.back()).time = 830ms;
  expect_violation("P8: its input failed 4 batches");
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
