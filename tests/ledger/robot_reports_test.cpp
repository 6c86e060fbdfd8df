#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

class RobotReportsTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    checks_replay = false;
    submit_task("a");
    submit_task("b");
  }

  void restore_current_state() {
    const MemoryStateStore backup = site.store;
    site.restore_backup(backup, /*generation=*/0, {});
  }

  // Returns the status of a resume once both robots have reported.
  LedgerResponse::Status resume_after_report(std::uint32_t first_boot_count) {
    other_robot.boot_with_journal();
    other_robot.send_sync();
    robot.boot_with_journal(first_boot_count);
    robot.send_sync();
    return site.resume_site().status();
  }
};

TEST_F(RobotReportsTest, PickOfAnotherRobotsAttemptIsNotAcknowledged) {
  const proto::AttemptKey key = robot.start_task();
  EXPECT_THAT(other_robot.report_outcome(key, Outcome::KIND_PICKED).saved_outcomes(), IsEmpty());
  EXPECT_EQ(robot.report_outcome(key, Outcome::KIND_PICKED).saved_outcomes_size(), 1);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(RobotReportsTest, SyncFromBeforeARestoreSavesNoOutcome) {
  const proto::AttemptKey key = robot.start_task();
  robot.add_outcome(key, Outcome::KIND_PICKED);
  const proto::LedgerRequest late_request = robot.make_sync_request();
  restore_current_state();
  EXPECT_THAT(site.call_ledger(late_request).sync_reply().saved_outcomes(), IsEmpty());
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
  robot.boot_with_journal();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_PICKED);
}

TEST_F(RobotReportsTest, JournalThatBeganInAnotherHistoryIsIncomplete) {
  restore_current_state();
  resume_without_reports();
  restore_current_state();
  EXPECT_EQ(resume_after_report(3), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(resume_after_report(1), LedgerResponse::STATUS_OK);
}

TEST_F(RobotReportsTest, JournalThatBeganInAnotherHistoryAfterAReportIsIncompleteOnce) {
  restore_current_state();
  ASSERT_EQ(resume_after_report(1), LedgerResponse::STATUS_OK);
  restore_current_state();
  EXPECT_EQ(resume_after_report(3), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(resume_after_report(3), LedgerResponse::STATUS_CONFLICT);
  resume_without_reports();
  restore_current_state();
  EXPECT_EQ(resume_after_report(3), LedgerResponse::STATUS_OK);
}

TEST(LedgerIdReplacementTest, RestoredStateWithoutAnIdAcceptsTheErasedOneUntilTheReport) {
  TestSite site(make_site_config(), kLedgerVersion3);
  ScriptedRobot robot(site, 1);
  EXPECT_EQ(robot.boot_robot().ledger_id(), 0);
  const MemoryStateStore backup = site.store;
  site.common_ledger_version = kLedgerVersion4;
  site.advance_time(5s);
  EXPECT_NE(robot.boot_robot().ledger_id(), 0);
  EXPECT_FALSE(robot.boot_robot().replaces_ledger_id());
  site.restore_backup(backup);
  EXPECT_TRUE(robot.boot_robot().replaces_ledger_id());
  robot.boot_with_journal();
  robot.send_sync();
  EXPECT_FALSE(robot.boot_robot().replaces_ledger_id());
}

TEST(LedgerIdReplacementTest, OnlyAnUnreportedRobotReplacesItsIdAfterTheResume) {
  TestSite site(make_site_config(), kLedgerVersion3);
  const MemoryStateStore backup = site.store;
  site.common_ledger_version = kLedgerVersion4;
  site.advance_time(5s);
  ScriptedRobot unreported_robot(site, 1);
  unreported_robot.boot_robot();
  site.restore_backup(backup);
  site.advance_time(2h);  // Exceeds the longest permit that the restore can have erased.
  ASSERT_EQ(site.resume_site({1, 2}).status(), LedgerResponse::STATUS_OK);
  EXPECT_TRUE(unreported_robot.boot_robot().replaces_ledger_id());
  EXPECT_FALSE(ScriptedRobot(site, 2).boot_robot().replaces_ledger_id());
  unreported_robot.boot_with_journal();
  unreported_robot.send_sync();
  EXPECT_FALSE(unreported_robot.boot_robot().replaces_ledger_id());
}

TEST(LedgerIdReplacementTest, RestoredStateWithoutAnIdTakesTheRecordedOne) {
  TestSite site(make_site_config(), kLedgerVersion3);
  const MemoryStateStore backup = site.store;
  site.common_ledger_version = kLedgerVersion4;
  site.advance_time(5s);
  const std::uint64_t ledger_id = ScriptedRobot(site, 1).boot_robot().ledger_id();
  ASSERT_NE(ledger_id, 0);
  site.restore_backup(backup);
  EXPECT_EQ(ScriptedRobot(site, 2).boot_robot().ledger_id(), ledger_id);
  site.recovery_record.Clear();
  site.restore_backup(backup);
  const proto::BootReply reply = ScriptedRobot(site, 3).boot_robot();
  EXPECT_NE(reply.ledger_id(), 0);
  EXPECT_NE(reply.ledger_id(), ledger_id);
  EXPECT_TRUE(reply.replaces_ledger_id());
}

TEST_F(RobotReportsTest, ReportRestoresTheErasedPermitNumber) {
  constexpr std::uint64_t kErasedNumber = (1ULL << 32) + 9;
  restore_current_state();
  robot.boot_with_journal();
  robot.state.mutable_coverage()->set_last_permit_number(kErasedNumber);
  robot.send_sync();
  EXPECT_EQ(robot.boot_robot().last_permit_number(), kErasedNumber);
}

TEST_F(RobotReportsTest, ConfirmsOnlyADroppedPositionThatItHolds) {
  robot.pick_task();
  robot.pick_task();
  restore_current_state();
  robot.boot_with_journal();
  robot.state.set_saved_generation(7);
  proto::LedgerPosition& position = *robot.state.mutable_dropped_position();
  position.set_pick_count(1);
  EXPECT_TRUE(robot.send_sync().has_held_dropped_position());
  position.set_pick_count(3);
  EXPECT_FALSE(robot.send_sync().has_held_dropped_position());
  position.set_generation(7);
  position.set_pick_count(1);
  EXPECT_FALSE(robot.send_sync().has_held_dropped_position());
}

}  // namespace
}  // namespace fleetbrain
