#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

class RetryCheckTest : public CheckerTest {
 protected:
  // The robot gives task "t" back `return_count` times.
  std::ptrdiff_t count_violations(std::uint64_t return_count, Duration interval) {
    add_boot_until(10s);
    for (std::uint64_t attempt = 1; attempt <= return_count; ++attempt) {
      for (const PickStep step : {PickStep::kAssigned, PickStep::kGiveBack}) {
        add_event(PickEvent{attempt * interval, 0, 0, "t", attempt, step});
      }
    }
    return std::ranges::count(make_report().violations, "P8", &Violation::promise);
  }
};

TEST_F(RetryCheckTest, AcceptsTheLimit) { EXPECT_EQ(count_violations(20, 1s), 0); }

TEST_F(RetryCheckTest, ReportsAReturnBeyondTheLimit) { EXPECT_EQ(count_violations(21, 1s), 1); }

TEST_F(RetryCheckTest, ReportsARetryWithoutABackoff) { EXPECT_EQ(count_violations(2, 900ms), 1); }

// Robots 0 to 2 have failed grippers, and robot 3 is healthy. Task "t" ends failed after one grasp
// by each of `robot_ids`. Robot 0 has failed a grasp before.
std::ptrdiff_t count_failed_task_violations(std::initializer_list<std::uint32_t> robot_ids) {
  HistoryBuilder history;
  history.scenario.sites.front().robot_count = 4;
  for (history.robot = 0; history.robot < 4; ++history.robot) {
    history.add_boot_until(10s);
  }
  history.add_fault({.kind = FaultKind::kGripperFailure, .count = 3}, 0s, 10s, {}, {0, 1, 2});
  history.add_event(PickEvent{500ms, 0, 0, "earlier", 1, PickStep::kFailedGrasp});
  history.add_event(SubmitEvent{0s, 0, 10ms, "t", -1, SubmitResult::kCreated});
  for (std::uint64_t attempt = 0; const std::uint32_t robot_id : robot_ids) {
    ++attempt;
    history.add_event(PickEvent{attempt * 1s, 0, robot_id, "t", attempt, PickStep::kFailedGrasp});
  }
  history.add_event(TaskReadEvent{9s, 0, 10ms, "t", TaskState::kFailed});
  return std::ranges::count(history.make_report().violations, "P8", &Violation::promise);
}

TEST(FailedTaskCheckTest, AcceptsOnlyAFailureThatTheLedgerCouldNotPredict) {
  EXPECT_EQ(count_failed_task_violations({0, 1, 2}), 0);
  EXPECT_EQ(count_failed_task_violations({1, 2, 0}), 1);
  EXPECT_EQ(count_failed_task_violations({1, 1, 2}), 1);
  EXPECT_EQ(count_failed_task_violations({1, 2}), 1);
}

}  // namespace
}  // namespace fleetbrain::sim
