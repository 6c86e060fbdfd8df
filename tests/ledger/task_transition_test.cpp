#include "ledger/state/assignment_hold.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_operator_actions.h"
#include "ledger/state/task_outcomes.h"
#include "ledger/state/task_submission.h"
#include "ledger/state/unreported_attempts.h"
#include "ledger_fixture.h"

namespace fleetbrain {
namespace {

constexpr std::uint32_t kGeneration = kMaxCountedGeneration + 10;
constexpr RobotId kRobotId{1};
constexpr std::int64_t kMaxPermitDurationNs = 1000;

// Calls the transitions of task "a" directly, because a leader's own checks hide their guards.
class TaskTransitionTest : public testing::Test {
 protected:
  TaskTransitionTest() {
    command.set_format_version(kMaxLedgerVersion);
    command.set_max_queued_tasks(10);
    command.set_max_returns(10);
    command.set_permit_duration_ns(kMaxPermitDurationNs / 2);
    history.modify_record().set_max_permit_duration_ns(kMaxPermitDurationNs);
    robots.add_robot(kRobotId);
    submit_content("a");
  }

  SubmitResult::Kind submit_content(const std::string& task_id, const TaskOptions& options = {}) {
    proto::Task task = make_submit_request(task_id, options).submit_tasks().tasks(0);
    return submit_task(transaction, std::move(task)).kind();
  }

  proto::Task read_task() { return tasks.find_task("a").value_or(proto::Task()); }

  proto::AttemptKey assign_task() {
    proto::RobotOperation claim;
    claim.set_robot_id(kRobotId.value);
    claim.set_boot_count(1);
    assign_next_task(transaction, claim);
    return get_attempt_key(read_task());
  }

  proto::AttemptKey start_task() {
    proto::AttemptKey key = assign_task();
    start_attempt(transaction, kRobotId, BootCount{1}, key);
    return key;
  }

  void report_outcome(std::uint64_t attempt, Outcome::Kind kind, RobotId robot_id = kRobotId) {
    Outcome outcome;
    outcome.mutable_key()->set_task_id("a");
    outcome.mutable_key()->set_attempt(attempt);
    outcome.set_kind(kind);
    record_outcome(transaction, robot_id, outcome);
  }

  LedgerResponse::Status resolve_attempt(proto::TaskState resolution, const char* task_id = "a") {
    proto::ResolveRequest request;
    request.set_id(task_id);
    request.set_attempt(read_task().attempt());
    request.set_resolution(resolution);
    return resolve_task(transaction, request).status();
  }

  bool restore_ledger(const proto::RecoveryRecord& record = {}) {
    proto::GenerationStart start;
    start.set_generation(kGeneration);
    *start.mutable_record() = record;
    return start_generation(transaction, start);
  }

  proto::Pick read_first_pick() {
    proto::ReadPicksRequest request;
    request.mutable_after();
    request.set_limit(1);
    return history.read_picks(request)->picks(0);
  }

  MemoryStateStore store;
  SiteHistory history{store};
  TaskTable tasks{store};
  RobotRegistry robots{store};
  proto::Command command;
  proto::RecoveryRecord recovery_record;
  EventLog events{store, history};
  TaskTransaction transaction{tasks, history, robots, command, recovery_record, events};
};

TEST_F(TaskTransitionTest, OnlyTheFirstStartOfTheAssignedBootSetsThePermit) {
  const proto::AttemptKey key = assign_task();
  start_attempt(transaction, kRobotId, BootCount{2}, key);
  EXPECT_EQ(read_task().state(), TASK_STATE_ASSIGNED);
  start_attempt(transaction, kRobotId, BootCount{1}, key);
  command.set_permit_duration_ns(1);
  start_attempt(transaction, kRobotId, BootCount{1}, key);
  EXPECT_EQ(read_task().permit_duration_ns(), kMaxPermitDurationNs / 2);
}

TEST_F(TaskTransitionTest, AGenerationStartsOnceAndStopsAssignments) {
  assign_task();
  EXPECT_TRUE(restore_ledger());
  EXPECT_FALSE(restore_ledger());
  EXPECT_EQ(read_task().state(), TASK_STATE_QUEUED);
  submit_content("b");
  assign_task();
  EXPECT_EQ(tasks.find_robot_task(kRobotId), nullptr);
}

TEST_F(TaskTransitionTest, ARestoredAttemptWithoutADurationHasTheLongestOfAnyRelease) {
  command.clear_permit_duration_ns();
  start_task();
  restore_ledger();
  EXPECT_EQ(read_task().permit_duration_ns(), kMaxLegacyPermitDuration.count());
}

TEST_F(TaskTransitionTest, ABackupWithoutAMaximumHasTheLongestPermitOfAnyRelease) {
  start_task();
  history.modify_record().clear_max_permit_duration_ns();
  proto::RecoveryRecord record;
  record.set_max_permit_duration_ns(kMaxPermitDurationNs);
  restore_ledger(record);
  EXPECT_EQ(read_task().permit_duration_ns(), kMaxLegacyPermitDuration.count());
  EXPECT_EQ(history.get_record().max_permit_duration_ns(), kMaxPermitDurationNs);
}

TEST_F(TaskTransitionTest, ARestoredDoubtBelongsToNoRobot) {
  start_task();
  restore_ledger();
  for (const RobotId robot_id : {RobotId{0}, kRobotId}) {
    report_outcome(read_task().attempt(), Outcome::KIND_PERMIT_UNUSED, robot_id);
    EXPECT_EQ(read_task().state(), TASK_STATE_IN_DOUBT);
  }
}

TEST_F(TaskTransitionTest, AResolvedRestoredPickAccountsForOneReport) {
  const std::uint64_t attempt = start_task().attempt();
  restore_ledger();
  ASSERT_EQ(resolve_attempt(TASK_STATE_PICKED), LedgerResponse::STATUS_OK);
  report_outcome(attempt, Outcome::KIND_PICKED);
  EXPECT_EQ(history.get_record().alarm_count(), 0);
  EXPECT_THAT(read_task().unreported_attempts(), IsEmpty());
}

TEST_F(TaskTransitionTest, AnErasedUnknownOutcomeDoesNotReopenAPickedTask) {
  const std::uint64_t attempt = start_task().attempt();
  report_outcome(attempt, Outcome::KIND_PICKED);
  restore_ledger();
  report_outcome(attempt + 1, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(read_task().state(), TASK_STATE_PICKED);
  EXPECT_EQ(resolve_attempt(TASK_STATE_FAILED), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(resolve_attempt(TASK_STATE_FAILED, "b"), LedgerResponse::STATUS_NOT_FOUND);
}

TEST_F(TaskTransitionTest, AnErasedPickRaisesTheAttemptOfAQueuedTask) {
  restore_ledger();
  report_outcome(/*attempt=*/3, Outcome::KIND_PICKED);
  EXPECT_EQ(read_task().attempt(), 3);
  EXPECT_EQ(read_first_pick().robot_id(), kRobotId.value);
}

TEST_F(TaskTransitionTest, OnlyAFinalResolutionIsRecordedOutsideTheLedger) {
  history.raise_generation(kGeneration);
  for (const proto::TaskState resolution : {TASK_STATE_QUEUED, TASK_STATE_PICKED}) {
    proto::Task task = read_task();
    transaction.advance_attempt(task);
    task.set_robot_id(kRobotId.value);
    transaction.change_state(task, TASK_STATE_IN_DOUBT);
    ASSERT_EQ(resolve_attempt(resolution), LedgerResponse::STATUS_OK);
  }
  EXPECT_EQ(read_task().requeue_count(), 1);
  ASSERT_EQ(recovery_record.resolutions_size(), 1);
  const proto::RecoveryRecord::Resolution& record = recovery_record.resolutions(0);
  EXPECT_EQ(record.robot_id(), kRobotId.value);
  EXPECT_EQ(record.feed_position().generation(), kGeneration);
  EXPECT_EQ(record.feed_position().pick_count(), 1);
}

TEST_F(TaskTransitionTest, ARecordedPickOverridesARecordedFailureAndIsRepeatedOnce) {
  proto::Task task = read_task();
  task.set_attempt(9);
  transaction.change_state(task, TASK_STATE_QUEUED);
  proto::RecoveryRecord record;
  record.add_resolutions()->set_task_id("a");
  proto::RecoveryRecord::Resolution& pick = *record.add_resolutions();
  pick.set_task_id("a");
  pick.set_attempt(2);
  pick.set_robot_id(7);
  pick.mutable_feed_position()->set_generation(3);
  restore_ledger(record);
  repeat_resolutions(transaction, record);
  ASSERT_EQ(history.get_record().pick_count(), 1);
  EXPECT_EQ(read_task().attempt(), 9);
  EXPECT_EQ(read_first_pick().robot_id(), 7);
  EXPECT_TRUE(read_first_pick().is_resolved_by_operator());
  EXPECT_EQ(read_first_pick().erased_cursors(0).generation(), 3);
}

TEST_F(TaskTransitionTest, RobotZeroIsNotTheAbsenceOfAPin) {
  EXPECT_EQ(submit_content("a", {.robot_id = 0}), SubmitResult::KIND_CONFLICT);
  submit_content("b", {.robot_id = 0});
  EXPECT_EQ(submit_content("c", {.robot_id = 0}), SubmitResult::KIND_QUEUE_FULL);
  EXPECT_NE(submit_content("c"), SubmitResult::KIND_QUEUE_FULL);
}

TEST_F(TaskTransitionTest, PayloadsAreComparedAsJson) {
  submit_content("b", {.payload = "2"});
  EXPECT_EQ(submit_content("b", {.payload = "2.0"}), SubmitResult::KIND_DUPLICATE);
}

TEST_F(TaskTransitionTest, ALatePickLeavesTheCountOfItsEarlierState) {
  const std::uint64_t attempt = start_task().attempt();
  restore_ledger();
  resolve_attempt(TASK_STATE_FAILED);
  submit_content("b");
  cancel_task(transaction, "b");
  report_outcome(read_task().attempt(), Outcome::KIND_PICKED, RobotId{0});
  EXPECT_EQ(history.get_record().failed_count(), 1);
  EXPECT_EQ(history.get_record().cancelled_count(), 1);
  report_outcome(attempt, Outcome::KIND_PICKED);
  EXPECT_EQ(history.get_record().failed_count(), 0);
  EXPECT_EQ(history.modify_day_counts(command.time_ms()).failed_count(), 1);
}

}  // namespace
}  // namespace fleetbrain
