// A task that ran again because its robot was accepted as unreported is no reuse of its id.

#include "ledger/released_ids/released_id_fixture.h"

namespace fleetbrain {
namespace {

class RepeatedTaskTest : public ReleasedIdTest {
 protected:
  void SetUp() override {
    ReleasedIdTest::SetUp();
    submit_task("a");
    backup = site.store;
  }
  Outcome pick_queued_task() {
    Outcome outcome;
    *outcome.mutable_key() = robot.start_task();
    outcome.set_kind(Outcome::KIND_PICKED);
    *outcome.add_feed_positions() =
        robot.report_outcome(outcome.key(), outcome.kind()).feed_positions(0);
    return outcome;
  }
  void restore_and_resume(const MemoryStateStore& store) {
    restore_backup(store);
    resume_without_reports();
  }

  MemoryStateStore backup;
};

TEST_F(RepeatedTaskTest, SecondRunInADiscardedGenerationPurgesNothing) {
  pick_queued_task();
  const MemoryStateStore original_store = site.store;
  restore_and_resume(backup);
  const Outcome second_pick = pick_queued_task();
  site.wall_start += days(31);
  restore_backup(original_store);
  repeat_report(second_pick);
  resume_without_reports();
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(RepeatedTaskTest, PurgedFirstRunIsCountedOnceAfterASecondRecovery) {
  const Outcome first_pick = pick_queued_task();
  expire_and_purge_task("a");
  restore_and_resume(backup);
  const proto::AttemptKey second_key = robot.start_task();
  restore_backup(site.store);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  robot.report_outcome(second_key, Outcome::KIND_PICKED);
  repeat_report(first_pick);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(RepeatedTaskTest, PurgedFirstRunClosesTheTaskAfterAFailedSecondRun) {
  const Outcome first_pick = pick_queued_task();
  expire_and_purge_task("a");
  restore_and_resume(backup);
  robot.report_outcome(robot.start_task(), Outcome::KIND_FAILED);
  restore_backup(site.store);
  repeat_report(first_pick);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_PICKED);
  EXPECT_EQ(get_pick_count(), 1);
}

TEST_F(RepeatedTaskTest, SecondRunInADiscardedGenerationClosesALaterTaskOnlyWithAnAlarm) {
  pick_queued_task();
  expire_and_purge_task("a");
  const MemoryStateStore original_store = site.store;
  restore_and_resume(backup);
  const Outcome second_pick = pick_queued_task();
  restore_backup(original_store);
  ASSERT_EQ(submit_task("a").kind(), SubmitResult::KIND_CREATED);
  repeat_report(second_pick);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_AFTER_CLOSE);
}

TEST_F(RepeatedTaskTest, IdThatAnotherHistoryHasPurgedIsRefusedDespiteARequeue) {
  restored_version = kLedgerVersion4;
  const proto::AttemptKey key = robot.start_task();
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  site.advance_time(kMaxPermitLifetime);
  ASSERT_EQ(resolve_task("a", key.attempt(), TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  const Outcome pick = pick_queued_task();
  const MemoryStateStore original_store = site.store;
  restore_and_resume(backup);
  repeat_report(pick);
  expire_and_purge_task("a");
  restore_backup(original_store);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(RepeatedTaskTest, RecreatedDoubtOfAPurgedTaskAbsorbsNoReuse) {
  pick_queued_task();
  Outcome doubt = pick_task("b");
  expire_and_purge_task("b");
  restore_backup(backup);
  doubt.set_kind(Outcome::KIND_UNKNOWN);  // From an old journal.
  doubt.clear_feed_positions();
  doubt.mutable_assignment_position()->set_pick_count(1);
  repeat_report(doubt);
  ASSERT_EQ(resolve_task("b", get_task("b").attempt(), TASK_STATE_PICKED),
            LedgerResponse::STATUS_OK);
  EXPECT_EQ(submit_task("b").kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(RepeatedTaskTest, ReuseOfTheIdIsRefusedAfterTheSecondRun) {
  pick_queued_task();
  expire_and_purge_task("a");
  restore_and_resume(backup);
  pick_queued_task();
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_CONFLICT);
}

}  // namespace
}  // namespace fleetbrain
