#include "ledger/ledger_fixture.h"
#include "ledger/state/state_records.h"

namespace fleetbrain {
namespace {

// The backup holds the pick of "saved", and "a" and "b" in the queue.
class RestoreTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    checks_replay = false;
    for (const char* id : {"saved", "a", "b"}) {
      submit_task(id);
    }
    robot.pick_task();
    backup = site.store;
  }

  MemoryStateStore backup;
};

TEST_F(RestoreTest, NoEpochOrBootCountIsIssuedTwice) {
  other_robot.boot_robot();
  const proto::BootReply lost_boot = other_robot.boot_robot();
  site.restore_backup(backup);
  for (ScriptedRobot* current : {&robot, &other_robot}) {
    const proto::SyncReply reply = current->send_sync();
    EXPECT_EQ(reply.boot_status(), proto::SyncReply::BOOT_STATUS_UNKNOWN);
    EXPECT_FALSE(reply.has_active_grant() || reply.has_standby_grant());
    const proto::BootReply boot = current->boot_robot();
    EXPECT_GT(boot.boot_count(), lost_boot.boot_count());
    EXPECT_GT(boot.active_grant().epoch(), lost_boot.standby_grant().epoch());
  }
}

TEST_F(RestoreTest, NoStartedTaskRunsAgainWithoutARequeue) {
  const proto::AttemptKey failed_key = robot.start_task();
  site.restore_backup(MemoryStateStore(site.store));
  robot.boot_robot();
  robot.report_outcome(failed_key, Outcome::KIND_FAILED);
  resume_without_reports();
  EXPECT_EQ(robot.pick_task(), "b");
  EXPECT_EQ(robot.take_task().task_id(), "");
  EXPECT_EQ(get_task("a").doubt_reason(), proto::DOUBT_REASON_LEDGER_RESTORED);
  ASSERT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
            LedgerResponse::STATUS_OK);
  const proto::AttemptKey key = robot.wait_for_task();
  EXPECT_EQ(key.task_id(), "a");
  EXPECT_EQ(key.attempt() >> 32, 1);
}

TEST_F(RestoreTest, PickInProgressIsCountedOnce) {
  const proto::AttemptKey first_key = robot.start_task();
  const proto::AttemptKey second_key = other_robot.start_task();
  site.restore_backup(backup);
  resume_without_reports();
  for (int repeat = 0; repeat < 2; ++repeat) {
    robot.report_outcome(first_key, Outcome::KIND_PICKED);
    other_robot.report_outcome(second_key, Outcome::KIND_PICKED);
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "a", "b"));
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_NONE);
  EXPECT_EQ(get_task("b").alarm(), proto::ALARM_NONE);
}

TEST_F(RestoreTest, PickOfALostTaskIsSavedAndBlocksItsResubmission) {
  submit_task("lost", {.priority = 1});
  const proto::AttemptKey key = robot.start_task();
  site.restore_backup(backup);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_UNKNOWN_TASK);
  const SubmitResult result = submit_task("lost", {.priority = 1});
  EXPECT_EQ(result.kind(), SubmitResult::KIND_DUPLICATE);
  EXPECT_EQ(result.state(), TASK_STATE_PICKED);
  EXPECT_EQ(submit_task("lost", {.priority = 2}).kind(), SubmitResult::KIND_CONFLICT);
}

TEST_F(RestoreTest, PickOfALostTaskIsSavedAfterItsResubmission) {
  submit_task("lost", {.priority = 1});
  const proto::AttemptKey key = robot.start_task();
  site.restore_backup(backup);
  submit_task("lost", {.priority = 1});
  for (int repeat = 0; repeat < 2; ++repeat) {
    robot.report_outcome(key, Outcome::KIND_PICKED);
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
  resume_without_reports();
  other_robot.boot_robot();
  EXPECT_EQ(other_robot.take_task().task_id(), "a");
}

TEST_F(RestoreTest, SecondPickOfAResubmittedTaskRaisesOneAlarm) {
  submit_task("lost", {.priority = 1});
  const proto::AttemptKey key = robot.start_task();
  site.restore_backup(backup);
  submit_task("lost", {.priority = 1});
  resume_without_reports();
  other_robot.boot_robot();
  other_robot.pick_task();
  for (int repeat = 0; repeat < 2; ++repeat) {
    robot.report_outcome(key, Outcome::KIND_PICKED);
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_EQ(read_site_record(site.store).alarm_count(), 1);
}

TEST_F(RestoreTest, CursorPastTheBackupSkipsNoNewPick) {
  robot.pick_task();
  robot.pick_task();
  site.restore_backup(backup);
  robot.boot_robot();
  resume_without_reports();
  submit_task("new", {.priority = 1});
  robot.pick_task();
  EXPECT_THAT(get_picked_ids(0, 3), ElementsAre("new"));
  const proto::PickPage page = read_picks(0, 0).pick_page();
  EXPECT_EQ(page.picks(0).cursor().generation(), 0);
  EXPECT_EQ(page.next().generation(), 1);
  EXPECT_EQ(page.next().sequence(), 2);
  EXPECT_THAT(get_picked_ids(1, 2), IsEmpty());
  EXPECT_EQ(read_picks(1, 3).status(), LedgerResponse::STATUS_INVALID);
  EXPECT_EQ(read_picks(2, 0).status(), LedgerResponse::STATUS_INVALID);
}

}  // namespace
}  // namespace fleetbrain
