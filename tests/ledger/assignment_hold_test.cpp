#include "ledger/ledger_fixture.h"
#include "ledger/state/recovery.h"
#include "ledger/state/site_state.h"

namespace fleetbrain {
namespace {

using proto::UnreportedRobot;
using testing::Pair;

// The backup holds "a" and "b" in the queue, and both robots in their first boot.
class AssignmentHoldTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    checks_replay = false;
    submit_task("a");
    submit_task("b");
    backup = site.store;
  }
  // Afterwards `other_robot` has a complete report.
  void restore_backup(const std::vector<KeyRevocation>& revocations = {}) {
    site.restore_backup(backup, /*generation=*/0, revocations);
    other_robot.boot_with_journal();
    other_robot.send_sync();
  }
  void disable_robot(std::uint32_t robot_id) {
    proto::LedgerRequest request;
    request.mutable_set_robot_access()->set_robot_id(robot_id);
    request.mutable_set_robot_access()->set_is_disabled(true);
    site.call_ledger(request);
  }
  std::map<std::uint32_t, UnreportedRobot::Reason> list_unreported_robots() {
    proto::LedgerRequest request;
    request.mutable_get_site_status();
    const LedgerResponse response = site.call_ledger(request);
    std::map<std::uint32_t, UnreportedRobot::Reason> reasons;
    for (const UnreportedRobot& entry : response.site_status().unreported_robots()) {
      reasons[entry.robot_id()] = entry.reason();
    }
    return reasons;
  }
  void expect_refusal(std::uint32_t robot_id, UnreportedRobot::Reason reason) {
    EXPECT_THAT(list_unreported_robots(), ElementsAre(Pair(robot_id, reason)));
    EXPECT_EQ(site.resume_site().status(), LedgerResponse::STATUS_CONFLICT);
    EXPECT_EQ(other_robot.take_task().task_id(), "");
  }

  MemoryStateStore backup;
};

TEST_F(AssignmentHoldTest, OnlyAResumeEndsTheHoldAndOnlyUnpickedTasksRun) {
  const proto::AttemptKey key = robot.start_task();
  restore_backup();
  robot.boot_with_journal();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  site.crash_leader();
  site.advance_time(10min);
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  for (int repeat = 0; repeat < 2; ++repeat) {
    EXPECT_EQ(site.resume_site().status(), LedgerResponse::STATUS_OK);
  }
  EXPECT_EQ(other_robot.pick_task(), "b");
  EXPECT_EQ(other_robot.take_task().task_id(), "");
}

TEST_F(AssignmentHoldTest, ReportCountsOnlyOnceItsLastSyncIsCommitted) {
  restore_backup();
  robot.boot_with_journal();
  expect_refusal(1, UnreportedRobot::REASON_NO_REPORT);
  robot.state.set_saved_generation(0);
  robot.send_sync();
  expect_refusal(1, UnreportedRobot::REASON_NO_REPORT);
  robot.state.set_saved_generation(1);
  robot.state.set_has_more_outcomes(true);
  robot.send_sync();
  expect_refusal(1, UnreportedRobot::REASON_NO_REPORT);
  robot.state.set_has_more_outcomes(false);
  EXPECT_TRUE(robot.send_sync().is_report_saved());
  EXPECT_THAT(list_unreported_robots(), IsEmpty());
}

TEST_F(AssignmentHoldTest, SilentRobotIsAcceptedOnlyAfterItsPermitHasExpired) {
  restore_backup();
  site.advance_time(kMaxPermitLifetime - 1s);
  EXPECT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OVERLOADED);
  EXPECT_EQ(cancel_task("a"), LedgerResponse::STATUS_OVERLOADED);
  site.advance_time(1s);
  EXPECT_EQ(cancel_task("a"), LedgerResponse::STATUS_OK);
  EXPECT_EQ(site.resume_site({2}).status(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OK);
  EXPECT_EQ(other_robot.take_task().task_id(), "b");
}

TEST_F(AssignmentHoldTest, RobotThatOnlyTheOperatorKnowsMayHoldAPermitToo) {
  restore_backup();
  robot.boot_with_journal();
  robot.send_sync();
  proto::LedgerRequest request;
  request.mutable_resume_site()->set_generation(1);
  request.mutable_resume_site()->add_enrolled_robot_ids(7);
  request.mutable_resume_site()->add_accepted_robot_ids(7);
  EXPECT_EQ(site.call_ledger(request).status(), LedgerResponse::STATUS_OVERLOADED);
}

TEST_F(AssignmentHoldTest, AcceptedRobotGetsNoTaskBeforeItsReportIsComplete) {
  restore_backup();
  site.advance_time(kMaxPermitLifetime);
  ASSERT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OK);
  robot.boot_with_journal();
  for (const std::uint32_t saved_generation : {0, 2}) {
    robot.state.set_saved_generation(saved_generation);
    const proto::SyncReply reply = robot.send_sync();
    EXPECT_EQ(reply.restored_position().generation(), saved_generation);
    EXPECT_EQ(robot.take_task().task_id(), "");
  }
  robot.state.set_saved_generation(1);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(AssignmentHoldTest, OlderSdkCannotReport) {
  restore_backup();
  robot.sdk_version.clear();
  robot.boot_robot();
  robot.send_sync();
  expect_refusal(1, UnreportedRobot::REASON_OLD_SDK);
  EXPECT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OK);
  EXPECT_EQ(robot.take_task().task_id(), "a");
}

TEST_F(AssignmentHoldTest, JournalMustCoverTheBootOfTheBackup) {
  robot.boot_robot();
  backup = site.store;
  restore_backup();
  for (const std::uint32_t first_boot_count : {0, 3}) {
    robot.boot_with_journal(first_boot_count);
    robot.send_sync();
    expect_refusal(1, UnreportedRobot::REASON_INCOMPLETE_JOURNAL);
  }
  // A backup of the held site has accounted for no further boot.
  backup = site.store;
  restore_backup();
  robot.boot_with_journal(3);
  robot.send_sync();
  expect_refusal(1, UnreportedRobot::REASON_INCOMPLETE_JOURNAL);
  robot.boot_with_journal(2);
  robot.send_sync();
  EXPECT_THAT(list_unreported_robots(), IsEmpty());
}

TEST_F(AssignmentHoldTest, RobotThatFirstBootedAfterTheBackupIsListed) {
  ScriptedRobot(site, 7).boot_robot();
  restore_backup();
  robot.boot_with_journal();
  robot.send_sync();
  expect_refusal(7, UnreportedRobot::REASON_NO_REPORT);
}

TEST_F(AssignmentHoldTest, DisabledRobotIsListedOnlyIfItCanHaveWorkedSinceTheBackup) {
  disable_robot(7);
  backup = site.store;
  restore_backup({{RobotId{1}, 1, true}, {RobotId{7}, 1, true}});
  expect_refusal(1, UnreportedRobot::REASON_DISABLED);
  restore_backup({{RobotId{7}, 2, true}});
  EXPECT_EQ(list_unreported_robots().at(7), UnreportedRobot::REASON_DISABLED);
}

TEST_F(AssignmentHoldTest, AttemptWithoutAnOutcomePutsItsTaskInDoubt) {
  const proto::AttemptKey key = robot.start_task();
  restore_backup();
  robot.boot_with_journal();
  *robot.state.mutable_coverage()->mutable_open_attempt() = key;
  robot.send_sync();
  ASSERT_EQ(site.resume_site().status(), LedgerResponse::STATUS_OK);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(AssignmentHoldTest, PositionOfAnotherRobotsPickRevealsAnIncompleteReport) {
  robot.pick_task();
  const proto::AttemptKey key = other_robot.start_task();
  const proto::LedgerPosition position =
      other_robot.report_outcome(key, Outcome::KIND_PICKED).feed_positions(0);
  site.restore_backup(backup);
  robot.boot_with_journal();  // An old copy, which lacks the pick.
  robot.send_sync();
  other_robot.boot_with_journal();
  Outcome& outcome = *other_robot.state.add_outcomes();
  *outcome.mutable_key() = key;
  outcome.set_kind(Outcome::KIND_PICKED);
  *outcome.add_feed_positions() = position;
  other_robot.send_sync();
  ASSERT_THAT(list_unreported_robots(), IsEmpty());
  const LedgerResponse refusal = site.resume_site();
  EXPECT_EQ(refusal.status(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_THAT(refusal.error_message(), testing::HasSubstr("no robot has reported 1 of them"));
  EXPECT_EQ(site.resume_site({1}).status(), LedgerResponse::STATUS_OK);
}

TEST_F(AssignmentHoldTest, StartedTaskCannotBeRequeuedAndAssignedOneIsQueued) {
  robot.start_task();
  other_robot.take_task();
  backup = site.store;
  restore_backup();
  site.advance_time(kMaxPermitLifetime);
  EXPECT_EQ(resolve_task("a", get_task("a").attempt(), TASK_STATE_QUEUED),
            LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(get_task("b").state(), TASK_STATE_QUEUED);
}

TEST_F(AssignmentHoldTest, DelayedResumeDoesNotEndALaterHold) {
  restore_backup();
  restore_backup();
  site.advance_time(kMaxPermitLifetime);
  proto::LedgerRequest request;
  request.mutable_resume_site()->set_generation(1);
  request.mutable_resume_site()->add_accepted_robot_ids(1);
  EXPECT_EQ(site.call_ledger(request).status(), LedgerResponse::STATUS_CONFLICT);
}

TEST_F(AssignmentHoldTest, ResolutionsOutliveRestoresAndAreReadOnce) {
  const proto::AttemptKey key = robot.start_task();
  robot.report_outcome(key, Outcome::KIND_UNKNOWN);
  robot.report_outcome(robot.start_task(), Outcome::KIND_UNKNOWN);
  resolve_task("a", 1, TASK_STATE_PICKED);
  resolve_task("b", 1, TASK_STATE_FAILED);
  for (int repeat = 0; repeat < 2; ++repeat) {
    restore_backup();
    EXPECT_EQ(get_task("b").state(), TASK_STATE_FAILED);
    EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
    EXPECT_THAT(get_picked_ids(0, 1), IsEmpty());
  }
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_NONE);
}

TEST_F(AssignmentHoldTest, NewerBackupDoesNotRepeatAPickThatAConsumerReadInAnotherGeneration) {
  const proto::AttemptKey key = robot.start_task();
  robot.report_outcome(key, Outcome::KIND_PICKED);
  const MemoryStateStore newer_backup = site.store;
  restore_backup();
  const proto::LedgerPosition position =
      robot.report_outcome(key, Outcome::KIND_PICKED).feed_positions(0);
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  backup = newer_backup;
  restore_backup();
  EXPECT_THAT(site.call_ledger(request).pick_page().picks(), IsEmpty());
  robot.boot_with_journal();
  robot.add_outcome(key, Outcome::KIND_PICKED);
  *robot.state.mutable_outcomes(0)->add_feed_positions() = position;
  robot.send_sync();
  site.resume_site();
  robot.pick_task();
  request.mutable_read_picks()->set_limit(10);
  EXPECT_THAT(site.call_ledger(request).pick_page().picks(),
              ElementsAre(testing::Property(&proto::Pick::task_id, "b")));
}

TEST_F(AssignmentHoldTest, NewerBackupDoesNotRepeatAPickThatAConsumerReadAsAResolution) {
  const proto::AttemptKey key = robot.start_task();
  backup = site.store;
  robot.report_outcome(key, Outcome::KIND_PICKED);
  const MemoryStateStore newer_backup = site.store;
  restore_backup();
  resolve_task("a", get_task("a").attempt(), TASK_STATE_PICKED);
  proto::LedgerRequest request;
  *request.mutable_read_picks()->mutable_after() = read_picks(0, 0).pick_page().next();
  site.restore_backup(newer_backup);
  resume_without_reports();
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
  EXPECT_THAT(site.call_ledger(request).pick_page().picks(), IsEmpty());
}

TEST_F(AssignmentHoldTest, ReportDoesNotRecreateAPurgedPick) {
  const proto::AttemptKey key = robot.start_task();
  const proto::LedgerPosition position =
      robot.report_outcome(key, Outcome::KIND_PICKED).feed_positions(0);
  proto::Command command;
  command.set_format_version(kLedgerVersion3);
  proto::PurgeRequest& purge = *command.add_operations()->mutable_purge_tasks();
  purge.add_ids("a");
  purge.set_closed_before_ms(INT64_MAX);
  backup = site.store;
  ASSERT_EQ(SiteState(backup).apply_command(command.SerializeAsString())[0].purged_task_count(), 1);
  restore_backup();
  for (const bool is_resubmitted : {false, true}) {
    if (is_resubmitted) {
      submit_task("a");
    }
    robot.add_outcome(key, Outcome::KIND_PICKED);
    *robot.state.mutable_outcomes(0)->add_feed_positions() = position;
    robot.send_sync();
    EXPECT_THAT(get_picked_ids(0, 1), IsEmpty());
    EXPECT_EQ(SiteState(site.store).get_history().get_record().pick_count(), 1);
  }
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
}

// The other history may have given the same pick counts to other picks.
TEST_F(AssignmentHoldTest, ReinstatementMakesRobotsReportEveryRetainedPick) {
  robot.pick_task();
  robot.pick_task();
  proto::GenerationStart start;
  start.set_generation(1);
  start.set_is_reinstated(true);
  SiteState state(site.store);
  state.apply_command(make_generation_command(state, start, site.get_wall_time(), {}));
  site.crash_leader();
  robot.state.set_saved_generation(0);
  const proto::SyncReply reply = robot.send_sync();
  ASSERT_TRUE(reply.has_restored_position());
  EXPECT_EQ(reply.restored_position().pick_count(), 0);
}

// The parameter says whether the lost history committed "b" at the survivor's sequence of "a".
class UnconfirmedPickTest : public AssignmentHoldTest, public testing::WithParamInterface<bool> {
 protected:
  static void report_pick(ScriptedRobot& reporter, const proto::AttemptKey& key,
                          std::uint64_t sequence) {
    reporter.boot_with_journal();
    reporter.add_outcome(key, Outcome::KIND_PICKED);
    reporter.state.mutable_outcomes(0)->add_feed_positions()->set_pick_count(sequence);
    reporter.send_sync();
  }
};
INSTANTIATE_TEST_SUITE_P(Histories, UnconfirmedPickTest, testing::Bool());

TEST_P(UnconfirmedPickTest, ConsumerGetsEachPickOnceAfterAForcedRecovery) {
  const proto::AttemptKey first_key = robot.start_task();
  const proto::AttemptKey second_key = other_robot.start_task();
  robot.report_outcome(first_key, Outcome::KIND_PICKED);
  site.force_recovery(MemoryStateStore(site.store));
  robot.state.set_saved_generation(0);
  EXPECT_EQ(robot.send_sync().restored_position().pick_count(), 0);
  report_pick(other_robot, second_key, GetParam() ? 1 : 2);
  EXPECT_THAT(get_picked_ids(0, 1), IsEmpty());
  report_pick(robot, first_key, GetParam() ? 2 : 1);
  EXPECT_THAT(get_picked_ids(0, 0), ElementsAre("a", "b"));
  EXPECT_THAT(get_picked_ids(0, 1), ElementsAre(GetParam() ? "a" : "b"));
  EXPECT_THAT(get_picked_ids(0, 2), IsEmpty());
}

}  // namespace
}  // namespace fleetbrain
