#include "ledger/released_ids/released_id_fixture.h"

namespace fleetbrain {
namespace {

class PurgedOutcomeTest : public ReleasedIdTest {
 protected:
  // Returns a pick of task "a" that a restore has erased, and that its robot has not reported.
  Outcome erase_pick() {
    submit_task("a");
    const MemoryStateStore backup = site.store;
    Outcome outcome;
    *outcome.mutable_key() = robot.start_task();
    outcome.set_kind(Outcome::KIND_PICKED);
    *outcome.add_feed_positions() =
        robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
    restore_backup(backup);
    resume_without_reports();
    return outcome;
  }
};

TEST_F(PurgedOutcomeTest, LatePickOfACancelledTaskLeavesALaterTaskQueued) {
  restored_version = kLedgerVersion4;
  const Outcome outcome = erase_pick();
  cancel_task("a");
  expire_and_purge_task("a");
  submit_task("a");
  for (int report_count = 0; report_count < 2; ++report_count) {
    repeat_report(outcome);
    EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
    EXPECT_EQ(get_pick_count(), 1);
  }
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  EXPECT_EQ(robot.pick_task(), "a");
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_EQ(robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0).pick_count(), 1);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_NONE);
}

TEST_F(PurgedOutcomeTest, LatePickDoesNotAbsorbALaterSubmission) {
  restored_version = kLedgerVersion4;
  const Outcome outcome = erase_pick();
  cancel_task("a");
  expire_and_purge_task("a");
  repeat_report(outcome);
  EXPECT_EQ(get_pick_count(), 1);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CREATED);
}

TEST_F(PurgedOutcomeTest, LatePickOfATaskThatRanAgainIsCounted) {
  restored_version = kLedgerVersion4;
  const Outcome outcome = erase_pick();
  ASSERT_EQ(robot.pick_task(), "a");
  expire_and_purge_task("a");
  repeat_report(outcome);
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_EQ(SiteState(site.store).get_history().get_record().alarm_count(), 1);
}

TEST_F(PurgedOutcomeTest, LateDoubtOfATaskThatRanAgainRecreatesNothing) {
  submit_task("a");
  const MemoryStateStore backup = site.store;
  const proto::AttemptKey key = other_robot.start_task();
  restore_backup(backup);
  resume_without_reports();
  ASSERT_EQ(robot.pick_task(), "a");
  pick_task("b");
  expire_and_purge_task("a");
  other_robot.boot_with_journal();
  other_robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  EXPECT_FALSE(has_task("a"));
}

TEST_F(PurgedOutcomeTest, ErasedDoubtReopensATaskThatWasCancelledAfterTheRestore) {
  const Outcome outcome = erase_pick();
  cancel_task("a");
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  ASSERT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
  site.advance_time(kMaxPermitLifetime);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
            LedgerResponse::STATUS_OK);
  cancel_task("a");
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_CANCELLED);
}

TEST_F(PurgedOutcomeTest, RestoreRepeatsTheResolutionOfAReopenedTaskAsFailed) {
  const Outcome outcome = erase_pick();
  cancel_task("a");
  const MemoryStateStore backup = site.store;
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  site.advance_time(kMaxPermitLifetime);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_FAILED),
            LedgerResponse::STATUS_OK);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    restore_backup(backup);
    robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
    EXPECT_EQ(get_task("a").state(), TASK_STATE_FAILED);
  }
  robot.report_outcome(outcome.key(), Outcome::KIND_PICKED);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(PurgedOutcomeTest, OldJournalIsIgnoredForATaskThatWasPurgedAfterARestore) {
  const proto::AttemptKey key = pick_task("a").key();
  pick_task("b");
  restore_backup(site.store);
  resume_without_reports();
  expire_and_purge_task("a");
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_FALSE(has_task("a"));
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(PurgedOutcomeTest, OldJournalIsIgnoredForATaskThatWasPurgedBeforeARestore) {
  const proto::AttemptKey key = pick_task("a").key();
  pick_task("b");
  expire_and_purge_task("a");
  submit_task("a");
  restore_backup(site.store);
  *robot.state.mutable_coverage()->mutable_open_attempt() = key;
  robot.state.mutable_coverage()->mutable_request_position()->set_pick_count(0);
  robot.send_sync();
  robot.state.clear_coverage();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(PurgedOutcomeTest, OpenAttemptWithoutAPurgedPositionIsInDoubt) {
  for (const bool has_position : {false, true}) {
    const std::string id = std::to_string(int{has_position});
    pick_task("purged" + id);
    expire_and_purge_task("purged" + id);
    const MemoryStateStore backup = site.store;
    submit_task(id);
    const proto::AttemptKey key = robot.start_task();
    const proto::LedgerPosition position = robot.send_sync().position();
    restore_backup(backup);
    *robot.state.mutable_coverage()->mutable_open_attempt() = key;
    if (has_position) {
      *robot.state.mutable_coverage()->mutable_request_position() = position;
    }
    robot.send_sync();
    EXPECT_EQ(get_task(id).state(), TASK_STATE_IN_DOUBT);
    robot.state.clear_coverage();
    resume_without_reports();
  }
}

TEST_F(PurgedOutcomeTest, PickFromBeforeFeedPositionsIsRecognizedWithoutOne) {
  const proto::AttemptKey key = pick_task("a").key();
  pick_task("b");
  // Ledger version 1 stored no history.
  proto::Task task = get_task("a");
  task.clear_assign_delay_ms();
  TaskTable(site.store).store_task(std::move(task), TASK_STATE_PICKED);
  site.crash_leader();
  expire_and_purge_task("a");
  submit_task("a");
  restore_backup(site.store);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
  EXPECT_EQ(get_pick_count(), 2);
}

TEST_F(PurgedOutcomeTest, LateReportHidesAResolvedPickFromAConsumerThatHasReadIt) {
  submit_task("a");
  Outcome outcome;
  *outcome.mutable_key() = robot.start_task();
  outcome.set_kind(Outcome::KIND_PICKED);
  const MemoryStateStore backup = site.store;
  *outcome.add_feed_positions() =
      robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
  const proto::FeedCursor cursor = read_picks(0, 0).pick_page().next();
  restore_backup(backup);
  robot.send_sync();
  other_robot.boot_with_journal();
  other_robot.send_sync();
  resume_without_reports();
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  repeat_report(outcome);
  EXPECT_THAT(read_picks_after(cursor).pick_page().picks(), IsEmpty());
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(PurgedOutcomeTest, ReportBeforeOtherRobotsHidesAResolvedPickFromItsConsumer) {
  submit_task("a");
  Outcome outcome;
  *outcome.mutable_key() = robot.start_task();
  outcome.set_kind(Outcome::KIND_PICKED);
  const MemoryStateStore backup = site.store;
  *outcome.add_feed_positions() =
      robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
  const proto::FeedCursor cursor = read_picks(0, 0).pick_page().next();
  restore_backup(backup);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  repeat_report(outcome);
  resume_without_reports();
  EXPECT_THAT(read_picks_after(cursor).pick_page().picks(), IsEmpty());
}

TEST_F(PurgedOutcomeTest, RepeatedPurgeKeepsTheUnexpiredPicksThatWereReportedEarlier) {
  restored_version = kLedgerVersion4;
  const MemoryStateStore backup = site.store;
  const Outcome old_pick = pick_task("old");
  expire_and_purge_task("old");
  const proto::FeedCursor cursor = read_picks(0, 1).pick_page().next();
  const Outcome recent_pick = pick_task("recent");
  restore_backup(backup);
  repeat_report(recent_pick);
  repeat_report(old_pick);
  resume_without_reports();
  ASSERT_EQ(purge_task("old"), 1);
  repeat_report(old_pick);
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_THAT(read_picks_after(cursor).pick_page().picks(),
              ElementsAre(testing::Property(&proto::Pick::task_id, "recent")));
}

TEST_F(PurgedOutcomeTest, RaisedRetentionKeepsAPickThatAnErasedPurgeHadPassed) {
  restored_version = kLedgerVersion4;
  const MemoryStateStore backup = site.store;
  const Outcome kept_pick = pick_task("kept");
  pick_task("purged");
  expire_and_purge_task("purged");
  set_task_config({.retention = days(90)});
  restore_backup(backup);
  repeat_report(kept_pick);
  resume_without_reports();
  EXPECT_EQ(purge_task("kept"), 0);
  site.wall_start += days(60);
  EXPECT_EQ(purge_task("kept"), 1);
}

TEST_F(PurgedOutcomeTest, ReusedIdWithoutItsPurgeRecordNeedsAnAcceptedRobotToResume) {
  const MemoryStateStore backup = site.store;
  const Outcome first_pick = pick_task("a");
  expire_and_purge_task("a");
  const Outcome second_pick = pick_task("a");
  site.recovery_record.Clear();
  restore_backup(backup);
  repeat_report(first_pick);
  repeat_report(second_pick);
  other_robot.boot_with_journal();
  other_robot.send_sync();
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(site.resume_site().error_message(), testing::HasSubstr("at least 2 picks"));
  EXPECT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OK);
}

TEST_F(PurgedOutcomeTest, ResolutionOfAReopenedTaskSurvivesARestoreOfItsCancellation) {
  const Outcome outcome = erase_pick();
  cancel_task("a");
  const MemoryStateStore backup = site.store;
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED);
  restore_backup(backup);
  robot.report_outcome(outcome.key(), Outcome::KIND_UNKNOWN);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_PICKED);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(PurgedOutcomeTest, ThreePicksOfOneIdAreCountedInAnyOrder) {
  const MemoryStateStore backup = site.store;
  std::vector<Outcome> outcomes;
  for (int index = 0; index < 2; ++index) {
    outcomes.push_back(pick_task("a"));
    expire_and_purge_task("a");
  }
  outcomes.push_back(pick_task("a"));
  std::array order{0, 1, 2};
  do {
    restore_backup(backup);
    for (int report_count = 0; report_count < 2; ++report_count) {
      for (const int index : order) {
        repeat_report(outcomes[index]);
      }
      EXPECT_EQ(get_pick_count(), 3) << testing::PrintToString(order);
    }
  } while (std::ranges::next_permutation(order).found);
}

TEST_F(PurgedOutcomeTest, IdThatAnotherHistoryHasPurgedIsRefusedDespiteAnAlarm) {
  restored_version = kLedgerVersion4;
  const MemoryStateStore empty_backup = site.store;
  const Outcome outcome = pick_task("a");
  const MemoryStateStore original_store = site.store;
  restore_backup(empty_backup);
  repeat_report(outcome);
  ASSERT_EQ(get_task("a").alarm(), proto::ALARM_UNKNOWN_TASK);
  const MemoryStateStore store_with_alarm = site.store;
  restore_backup(original_store);
  resume_without_reports();
  expire_and_purge_task("a");
  restore_backup(store_with_alarm);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

class StartedTaskInBackupTest : public ReleasedIdTest {
 protected:
  // Takes `backup` while task "a" is started, and then picks and purges it.
  Outcome pick_and_purge_task() {
    submit_task("a");
    Outcome outcome;
    *outcome.mutable_key() = robot.start_task();
    backup = site.store;
    outcome.set_kind(Outcome::KIND_PICKED);
    *outcome.add_feed_positions() =
        robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
    expire_and_purge_task("a");
    return outcome;
  }

  MemoryStateStore backup;
};

TEST_F(StartedTaskInBackupTest, ReusedIdIsRefusedBeforeTheReport) {
  restored_version = kLedgerVersion4;
  const Outcome outcome = pick_and_purge_task();
  restore_backup(backup);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
  repeat_report(outcome);
  resume_without_reports();
  EXPECT_EQ(purge_task("a"), 1);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CREATED);
}

TEST_F(StartedTaskInBackupTest, ReusedIdIsRefusedAfterAResolution) {
  pick_and_purge_task();
  restore_backup(backup);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
    restore_backup(site.store);
  }
}

TEST_F(StartedTaskInBackupTest, PicksOfAReusedIdAreCountedInEitherOrder) {
  std::array outcomes{pick_and_purge_task(), pick_task("a")};
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    restore_backup(backup);
    for (const Outcome& outcome : {outcomes[0], outcomes[1], outcomes[0], outcomes[1]}) {
      repeat_report(outcome);
    }
    EXPECT_EQ(get_pick_count(), 2);
    EXPECT_NE(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
    std::ranges::reverse(outcomes);
  }
}

TEST_F(StartedTaskInBackupTest, ResolutionCountsOnlyOnePickOfAReusedId) {
  std::array outcomes{pick_and_purge_task(), pick_task("a")};
  const proto::RecoveryRecord purge_record = site.recovery_record;
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    site.recovery_record = purge_record;
    restore_backup(backup);
    ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
              LedgerResponse::STATUS_OK);
    for (const Outcome& outcome : {outcomes[0], outcomes[1], outcomes[0], outcomes[1]}) {
      repeat_report(outcome);
    }
    EXPECT_EQ(get_pick_count(), 2);
    std::ranges::reverse(outcomes);
  }
}

TEST_F(StartedTaskInBackupTest, SecondPickOfAResolvedTaskRaisesAnAlarm) {
  const std::array outcomes{pick_and_purge_task(), pick_task("a")};
  site.recovery_record.Clear();
  restore_backup(backup);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  repeat_report(outcomes[0]);
  repeat_report(outcomes[0]);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_NONE);
  repeat_report(outcomes[1]);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
}

TEST_F(StartedTaskInBackupTest, RetriedPickOfAReusedIdStopsItsResubmission) {
  const Outcome first_pick = pick_and_purge_task();
  submit_task("a");
  const proto::AttemptKey failed_key = robot.start_task();
  robot.report_outcome(failed_key, Outcome::KIND_FAILED);
  site.advance_time(2s);
  const proto::AttemptKey picked_key = robot.start_task();
  restore_backup(backup);
  repeat_report(first_pick);
  robot.report_outcome(failed_key, Outcome::KIND_FAILED);
  robot.report_outcome(picked_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_pick_count(), 2);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
}

TEST_F(PurgedOutcomeTest, ResolvedDoubtOfAReusedIdSurvivesASecondRestore) {
  pick_task("a");
  const MemoryStateStore backup = expire_and_purge_task("a");
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED);
  for (int restore_count = 0; restore_count < 2; ++restore_count) {
    restore_backup(backup);
    robot.report_outcome(key, Outcome::KIND_UNKNOWN);
    EXPECT_EQ(get_pick_count(), 2);
    EXPECT_EQ(get_task("a").state(), TASK_STATE_PICKED);
  }
}

}  // namespace
}  // namespace fleetbrain
