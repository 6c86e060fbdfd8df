#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

// The backup holds one pick. The restore erases the task "lost", which `robot` has started. The
// operator has accepted that `robot` is unreported.
class PickReportTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    checks_replay = false;
    submit_task("saved");
    robot.pick_task();
    backup = site.store;
    submit_lost_task();
    lost_key = robot.start_task();
    restore_backup();
  }
  void restore_backup() {
    site.restore_backup(backup);
    resume_without_reports();
    other_robot.boot_robot();
  }
  SubmitResult submit_lost_task() { return submit_task("lost", {.payload = "7"}); }

  MemoryStateStore backup;
  proto::AttemptKey lost_key;
};

TEST_F(PickReportTest, ReplyNamesThePartOfAGenerationThatTheLedgerHolds) {
  robot.state.set_saved_generation(0);
  const proto::SyncReply first_reply = robot.send_sync();
  EXPECT_EQ(first_reply.restored_position().pick_count(), 1);
  robot.state.set_saved_generation(first_reply.position().generation());
  EXPECT_FALSE(robot.send_sync().has_restored_position());
  site.advance_time(kSilenceDuration);
  restore_backup();
  const proto::SyncReply second_reply = robot.send_sync();
  EXPECT_TRUE(second_reply.has_restored_position());
  EXPECT_EQ(second_reply.restored_position().pick_count(), 0);
}

TEST_F(PickReportTest, LeaderThatLacksAKnownPickNeitherAssignsNorSaves) {
  submit_task("new");
  proto::LedgerPosition& position = *other_robot.state.mutable_known_position();
  position = other_robot.send_sync().position();
  position.set_pick_count(position.pick_count() + 1);
  other_robot.add_outcome(lost_key, Outcome::KIND_PICKED);
  EXPECT_EQ(other_robot.wait_for_task().task_id(), "");
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved"));
  position.set_generation(0);  // A restore is allowed to lack the picks of an earlier generation.
  EXPECT_EQ(other_robot.wait_for_task().task_id(), "new");
}

TEST_F(PickReportTest, SilentRobotsReportWithdrawsAnAssignmentWithoutAPermit) {
  submit_lost_task();
  ASSERT_EQ(other_robot.wait_for_task().task_id(), "lost");
  robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  other_robot.state.set_requests_permit(true);
  EXPECT_EQ(other_robot.send_sync().permit_duration_ns(), 0);
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
}

TEST_F(PickReportTest, SilentRobotsDoubtWithdrawsAnAssignmentWithoutAPermit) {
  submit_lost_task();
  ASSERT_EQ(other_robot.wait_for_task().task_id(), "lost");
  robot.report_outcome(lost_key, Outcome::KIND_UNKNOWN);
  other_robot.state.set_requests_permit(true);
  EXPECT_EQ(other_robot.send_sync().permit_duration_ns(), 0);
  EXPECT_EQ(get_task("lost").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(PickReportTest, SilentRobotsReportDuringASecondPickRaisesAnAlarm) {
  submit_lost_task();
  const proto::AttemptKey second_key = other_robot.start_task();
  robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_PICKED_AFTER_RESTART);
  other_robot.report_outcome(second_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
}

TEST_F(PickReportTest, SilentRobotsReportAfterASecondPickRaisesAnAlarm) {
  submit_lost_task();
  ASSERT_EQ(other_robot.pick_task(), "lost");
  robot.report_outcome(lost_key, Outcome::KIND_FAILED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_NONE);
  robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
}

TEST_F(PickReportTest, OnlyAnErasedAttemptThatMayHaveMovedAnItemCreatesATask) {
  robot.report_outcome(lost_key, Outcome::KIND_FAILED);
  robot.report_outcome(lost_key, Outcome::KIND_PERMIT_UNUSED);
  submit_task("new");
  proto::AttemptKey current_key = other_robot.start_task();
  current_key.set_task_id("lost");
  other_robot.report_outcome(current_key, Outcome::KIND_PICKED);
  other_robot.report_outcome(current_key, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(submit_lost_task().state(), TASK_STATE_QUEUED);
  robot.report_outcome(lost_key, Outcome::KIND_FAILED);
  other_robot.report_outcome(current_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").state(), TASK_STATE_QUEUED);
}

TEST_F(PickReportTest, ErasedDoubtReturnsAndNeedsItsPayloadForARequeue) {
  robot.report_outcome(lost_key, Outcome::KIND_UNKNOWN);
  site.advance_time(kSilenceDuration);
  const std::uint64_t attempt = get_task("lost").attempt();
  EXPECT_EQ(resolve_task("lost", attempt, TASK_STATE_QUEUED), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(submit_lost_task().state(), TASK_STATE_IN_DOUBT);
  EXPECT_EQ(resolve_task("lost", attempt, TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  robot.report_outcome(lost_key, Outcome::KIND_UNKNOWN);
  EXPECT_EQ(get_task("lost").state(), TASK_STATE_QUEUED);
  EXPECT_EQ(get_task("lost").payload(), "7");
  EXPECT_EQ(get_task("lost").requeue_count(), 1);
}

TEST_F(PickReportTest, PickInProgressBlocksTheResubmittedTask) {
  submit_lost_task();
  robot.boot_robot();
  *robot.state.mutable_current_attempt() = lost_key;
  robot.send_sync();
  EXPECT_EQ(other_robot.wait_for_task().task_id(), "");
  const std::uint64_t attempt = get_task("lost").attempt();
  for (int repeat = 0; repeat < 2; ++repeat) {
    robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  }
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_NONE);
  // The task's attempt does not move backward, and the feed names the one that picked.
  EXPECT_EQ(get_task("lost").attempt(), attempt);
  EXPECT_EQ(read_picks(0, 1).pick_page().picks(0).attempt(), lost_key.attempt());
}

TEST_F(PickReportTest, ConsumerSkipsAnErasedPickOnlyIfItHasReadIt) {
  robot.add_outcome(lost_key, Outcome::KIND_PICKED);
  robot.state.mutable_outcomes(0)->add_feed_positions()->set_pick_count(3);
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 3).pick_page().next();
  EXPECT_EQ(robot.send_sync().feed_positions(0).pick_count(), 2);
  EXPECT_THAT(site.call_ledger(request).pick_page().picks(), IsEmpty());
  EXPECT_THAT(get_picked_ids(0, 3), IsEmpty());
  EXPECT_THAT(get_picked_ids(0, 2), ElementsAre("lost"));
}

TEST_F(PickReportTest, ConsumerSkipsAReadPickThatANewerBackupBringsBack) {
  robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  proto::LedgerRequest request;
  proto::FeedCursor& cursor = *request.mutable_read_picks()->mutable_after();
  cursor = read_picks(0, 1).pick_page().next();
  const MemoryStateStore newer_backup = site.store;
  site.advance_time(kSilenceDuration);
  restore_backup();
  submit_task("new");
  other_robot.pick_task();
  cursor = site.call_ledger(request).pick_page().next();
  site.advance_time(kSilenceDuration);
  site.restore_backup(newer_backup);
  const LedgerResponse response = site.call_ledger(request);
  ASSERT_EQ(response.status(), LedgerResponse::STATUS_OK);
  EXPECT_THAT(response.pick_page().picks(), IsEmpty());
}

TEST_F(PickReportTest, TwoErasedPicksOfOneTaskRaiseAnAlarm) {
  submit_lost_task();
  const proto::AttemptKey second_key = other_robot.start_task();
  restore_backup();
  robot.report_outcome(lost_key, Outcome::KIND_PICKED);
  other_robot.report_outcome(second_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("lost").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("saved", "lost"));
}

class LateDetailsTest : public LedgerFixture, public testing::WithParamInterface<Outcome::Kind> {};

TEST_P(LateDetailsTest, AreStoredAfterARestartHasEndedTheAttempt) {
  const bool is_started = GetParam() == Outcome::KIND_UNKNOWN;
  submit_task("a");
  const proto::AttemptKey key = is_started ? robot.start_task() : robot.take_task();
  robot.boot_robot();
  robot.send_sync();
  const proto::TaskState state = get_task("a").state();
  for (ScriptedRobot* reporter : {&other_robot, &robot}) {
    Outcome& outcome = *reporter->state.add_outcomes();
    *outcome.mutable_key() = key;
    outcome.set_kind(GetParam());
    outcome.mutable_details()->set_reason(reporter == &robot ? "bin_empty" : "foreign");
    reporter->send_sync();
  }
  EXPECT_EQ(get_task("a").state(), state);
  EXPECT_EQ(get_task("a").attempts(0).details().reason(), "bin_empty");
}

INSTANTIATE_TEST_SUITE_P(Kinds, LateDetailsTest,
                         testing::Values(Outcome::KIND_UNKNOWN, Outcome::KIND_PERMIT_UNUSED));

}  // namespace
}  // namespace fleetbrain
