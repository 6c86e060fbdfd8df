#include "ledger/state/state_records.h"
#include "ledger/state/unreported_attempts.h"
#include "task_transition_fixture.h"

namespace fleetbrain {
namespace {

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

TEST_F(TaskTransitionTest, ARetryAppliesOnceToTheFailedAttemptThatItNames) {
  EXPECT_EQ(retry_attempt(0), LedgerResponse::STATUS_CONFLICT);
  fail_task();
  EXPECT_EQ(retry_attempt(2), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(retry_attempt(1), LedgerResponse::STATUS_OK);
  fail_task();
  EXPECT_EQ(retry_attempt(1), LedgerResponse::STATUS_OK);
  EXPECT_EQ(read_task().state(), TASK_STATE_FAILED);
  EXPECT_EQ(retry_attempt(2), LedgerResponse::STATUS_OK);
  EXPECT_EQ(read_task().state(), TASK_STATE_QUEUED);
}

TEST_F(TaskTransitionTest, ATaskResolvedAsFailedIsNotRetriedEvenAfterItsReport) {
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  resolve_attempt(TASK_STATE_FAILED);
  report_outcome(/*attempt=*/1, Outcome::KIND_FAILED);
  EXPECT_EQ(retry_attempt(1), LedgerResponse::STATUS_CONFLICT);
}

TEST_F(TaskTransitionTest, ATaskResolvedAsFailedUnderVersion2IsNotRetried) {
  command.set_format_version(kLedgerVersion2);
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  resolve_attempt(TASK_STATE_FAILED);
  command.set_format_version(kLedgerVersion3);
  EXPECT_EQ(retry_attempt(1), LedgerResponse::STATUS_CONFLICT);
}

TEST_F(TaskTransitionTest, ARecordedResolutionOverridesTheFailureInTheBackup) {
  fail_task();
  proto::RecoveryRecord record;
  record.add_resolutions()->set_task_id("a");
  restore_ledger(record);
  EXPECT_EQ(retry_attempt(1), LedgerResponse::STATUS_CONFLICT);
  EXPECT_FALSE(read_task().has_robot_id());
}

// A replica of an earlier release must store the same bytes for a command of its version.
TEST_F(TaskTransitionTest, EachVersionKeepsItsRuleForARestoredPermitOfUnknownDuration) {
  const struct {
    proto::DoubtReason reason;  // NONE for a started task.
    std::uint32_t first_version;
  } cases[] = {{proto::DOUBT_REASON_NONE, kLedgerVersion2},
               {proto::DOUBT_REASON_ROBOT_SILENT, kLedgerVersion2},
               {proto::DOUBT_REASON_ROBOT_UNSURE, kLedgerVersion3}};
  for (const auto& [reason, first_version] : cases) {
    for (const std::uint32_t version : {kLedgerVersion1, kLedgerVersion2, kLedgerVersion3}) {
      command.set_format_version(version);
      proto::Task task = read_task();
      task.clear_permit_duration_ns();
      task.set_doubt_reason(reason);
      transaction.change_state(
          task, reason == proto::DOUBT_REASON_NONE ? TASK_STATE_STARTED : TASK_STATE_IN_DOUBT);
      doubt_restored_task(transaction, read_task());
      EXPECT_EQ(read_task().permit_duration_ns() == kMaxLegacyPermitDuration.count(),
                version >= first_version)
          << "reason=" << reason << " version=" << version;
    }
  }
}

TEST_F(TaskTransitionTest, AnErasedUnknownOutcomeReopensAFailedTaskFromVersion3On) {
  fail_task();
  restore_ledger();
  for (const std::uint32_t version : {kLedgerVersion2, kLedgerVersion3}) {
    command.set_format_version(version);
    report_outcome(/*attempt=*/2, Outcome::KIND_UNKNOWN);
    EXPECT_EQ(read_task().state() == TASK_STATE_IN_DOUBT, version == kLedgerVersion3);
  }
}

TEST_F(TaskTransitionTest, AnErasedUnknownOutcomeDoubtsAQueuedTaskUnderVersion2) {
  restore_ledger();
  command.set_format_version(kLedgerVersion2);
  report_outcome(/*attempt=*/1, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(read_task().state(), TASK_STATE_IN_DOUBT);
}

TEST_F(TaskTransitionTest, ARequeueDoesNotAccountForTheAttemptsThatFollowIt) {
  start_task();
  restore_ledger();
  ASSERT_EQ(resolve_attempt(TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  restore_ledger({}, kGeneration + 1);
  report_outcome(read_task().attempt() + 1, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(read_task().state(), TASK_STATE_IN_DOUBT);
}

TEST_F(TaskTransitionTest, OnlyAPositionOfThePurgedRangeMarksAPickAsPurged) {
  history.modify_record().set_pick_count(5);
  history.modify_record().set_last_purged_sequence(5);
  restore_ledger();
  Outcome outcome;
  outcome.mutable_key()->set_task_id("a");
  outcome.mutable_key()->set_attempt(1);
  outcome.set_kind(Outcome::KIND_PICKED);
  outcome.add_feed_positions();
  proto::LedgerPosition& other_position = *outcome.add_feed_positions();
  other_position.set_generation(kGeneration - 1);
  other_position.set_pick_count(3);
  record_outcome(transaction, kRobotId, outcome);
  EXPECT_EQ(read_task().state(), TASK_STATE_PICKED);
}

TEST_F(TaskTransitionTest, EachRobotsLastPickUnderAnOlderLeaderIsUnconfirmed) {
  history.modify_record().set_pick_count(5);
  restore_ledger();
  EXPECT_EQ(get_confirmed_sequence(history.get_record().generation_starts(0)), 4);
}

TEST_F(TaskTransitionTest, AnotherGroupOrDueTimeIsAnotherContent) {
  std::vector submissions(2, make_submit_request("a").submit_tasks().tasks(0));
  submissions[0].set_group("order");
  submissions[1].set_due_time_ms(1);
  for (proto::Task& task : submissions) {
    EXPECT_EQ(submit_task(transaction, std::move(task)).kind(), SubmitResult::KIND_CONFLICT);
  }
}

TEST_F(TaskTransitionTest, ARetriedTaskHasItsFullLimitsAgain) {
  report_outcome(start_task().attempt(), Outcome::KIND_PERMIT_UNUSED);
  proto::Task task = read_task();
  task.set_failed_attempt_count(3);
  transaction.change_state(task, TASK_STATE_FAILED);
  ASSERT_EQ(retry_attempt(1), LedgerResponse::STATUS_OK);
  EXPECT_EQ(read_task().failed_attempt_count() + read_task().returned_attempt_count(), 0);
}

TEST_F(TaskTransitionTest, ACommandOfVersion1StoresNoLaterField) {
  command.set_format_version(kLedgerVersion1);
  report_outcome(start_task().attempt(), Outcome::KIND_UNKNOWN);
  resolve_attempt(TASK_STATE_QUEUED);
  assign_task();
  EXPECT_FALSE(read_task().has_assign_delay_ms());
  Outcome outcome;
  outcome.mutable_key()->set_task_id("a");
  outcome.mutable_key()->set_attempt(1);
  outcome.set_kind(Outcome::KIND_PICKED);
  outcome.mutable_details()->set_reason("placed");
  record_outcome(transaction, kRobotId, outcome);
  EXPECT_EQ(read_task().attempt(), 1);
  EXPECT_EQ(read_task().requeue_count(), 0);
  EXPECT_THAT(read_task().attempts(), IsEmpty());
  EXPECT_FALSE(read_first_pick().has_details());
}

}  // namespace
}  // namespace fleetbrain
