#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

class AttemptTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    submit_task("a", {.payload = "{}"});
  }
  proto::AttemptKey put_task_in_doubt() {
    proto::AttemptKey key = robot.start_task();
    site.advance_time(kSilenceDuration);
    EXPECT_EQ(get_task("a").doubt_reason(), proto::DOUBT_REASON_ROBOT_SILENT);
    return key;
  }
};

TEST_F(AttemptTest, WaitForAStalledCommitIsNotSilenceOfTheRobot) {
  robot.take_task();
  robot.state.set_requests_permit(true);
  site.is_log_stalled = true;
  const auto response = start_request(robot.make_sync_request());
  site.advance_time(2 * kSilenceDuration);
  ASSERT_FALSE(response->has_value());
  site.is_log_stalled = false;
  site.advance_time(2s);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_STARTED);
  site.advance_time(kSilenceDuration);
  EXPECT_EQ(get_task("a").doubt_reason(), proto::DOUBT_REASON_ROBOT_SILENT);
}

TEST_F(AttemptTest, PermitFollowsTheCommitOfStarted) {
  robot.state.set_accepts_task(true);
  const proto::SyncReply assigned = robot.send_sync();
  EXPECT_EQ(assigned.assignment().payload(), "{}");
  EXPECT_EQ(assigned.permit_duration_ns(), 0);
  robot.state.set_requests_permit(true);
  site.is_log_stalled = true;
  const auto first = start_request(robot.make_sync_request());
  const auto retry = start_request(robot.make_sync_request());
  EXPECT_FALSE(first->has_value() || retry->has_value());
  site.is_log_stalled = false;
  site.run_due_work();
  for (const auto& response : {first, retry}) {
    EXPECT_EQ(Duration{response->value().sync_reply().permit_duration_ns()}, 5s);
  }
  EXPECT_EQ(get_task("a").state(), TASK_STATE_STARTED);
}

TEST_F(AttemptTest, RobotOperationsShareTheCommandOfTheNextHeartbeat) {
  submit_task("b");
  robot.send_sync();
  other_robot.send_sync();
  robot.state.set_accepts_task(true);
  other_robot.state.set_accepts_task(true);
  const std::size_t log_size = site.get_log_size();
  site.next_send_time = site.now + 10ms;
  const auto first = start_request(robot.make_sync_request());
  site.advance_time(9ms);
  const auto second = start_request(other_robot.make_sync_request());
  EXPECT_FALSE(first->has_value() || second->has_value());
  site.advance_time(1ms);
  EXPECT_TRUE(first->value().sync_reply().has_assignment());
  EXPECT_TRUE(second->value().sync_reply().has_assignment());
  EXPECT_EQ(site.get_log_size(), log_size + 1);
}

TEST_F(AttemptTest, ClientCommandIsNotDelayedAndIncludesWaitingRobotOperations) {
  robot.send_sync();
  robot.state.set_accepts_task(true);
  site.next_send_time = site.now + 10ms;
  const auto response = start_request(robot.make_sync_request());
  EXPECT_FALSE(response->has_value());
  submit_task("b");
  EXPECT_TRUE(response->value().sync_reply().has_assignment());
}

TEST_F(AttemptTest, FailsAfterMaxAttemptsAndIgnoresUnusedPermits) {
  for (int attempt = 1; attempt <= 6; ++attempt) {
    ASSERT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
    const proto::AttemptKey key = robot.start_task();
    EXPECT_EQ(key.attempt(), attempt);
    robot.report_outcome(key,
                         attempt % 2 == 0 ? Outcome::KIND_FAILED : Outcome::KIND_PERMIT_UNUSED);
  }
  EXPECT_EQ(get_task("a").state(), TASK_STATE_FAILED);
  EXPECT_EQ(get_task("a").failed_attempt_count(), 3);
}

TEST_F(AttemptTest, SilentRobotLosesItsAssignment) {
  robot.take_task();
  site.advance_time(4s);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_ASSIGNED);
  site.advance_time(2200ms);
  EXPECT_EQ(other_robot.wait_for_task().attempt(), 2);
  robot.state.set_requests_permit(true);
  EXPECT_EQ(robot.send_sync().permit_duration_ns(), 0);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_ASSIGNED);
}

TEST_F(AttemptTest, ReportingRobotKeepsItsAttempt) {
  robot.take_task();
  for (const proto::TaskState state : {TASK_STATE_ASSIGNED, TASK_STATE_STARTED}) {
    robot.state.set_requests_permit(state == TASK_STATE_STARTED);
    for (int second = 0; second < 20; ++second) {
      robot.send_sync();
      site.advance_time(1s);
    }
    EXPECT_EQ(get_task("a").state(), state);
  }
}

TEST_F(AttemptTest, PauseOfTheLeaderIsNotSilenceOfTheRobot) {
  robot.start_task();
  site.now += 60s;
  site.advance_time(2s);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_STARTED);
}

TEST_F(AttemptTest, StartedTaskIsNeverReassignedByATimer) {
  put_task_in_doubt();
  site.crash_leader();
  site.advance_time(60s);
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

TEST_F(AttemptTest, ReportOfTheRobotResolvesTheDoubt) {
  for (const auto& [kind, expected_state] :
       {std::pair(Outcome::KIND_FAILED, TASK_STATE_QUEUED),
        std::pair(Outcome::KIND_PERMIT_UNUSED, TASK_STATE_QUEUED),
        std::pair(Outcome::KIND_PICKED, TASK_STATE_PICKED)}) {
    const proto::AttemptKey key = put_task_in_doubt();
    robot.boot_robot();
    robot.report_outcome(key, Outcome::KIND_UNKNOWN);
    other_robot.report_outcome(key, kind);
    EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
    EXPECT_EQ(robot.report_outcome(key, kind).saved_outcomes_size(), 1);
    EXPECT_EQ(get_task("a").state(), expected_state);
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(AttemptTest, LaterBootNeverResumesAStartedAttempt) {
  const proto::AttemptKey key = robot.start_task();
  robot.boot_robot();
  robot.state.set_has_more_outcomes(true);
  *robot.state.mutable_current_attempt() = key;
  robot.state.set_requests_permit(true);
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_FALSE(reply.has_assignment());
  EXPECT_EQ(reply.permit_duration_ns(), 0);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_STARTED);
  robot.state.set_has_more_outcomes(false);
  robot.send_sync();
  EXPECT_EQ(get_task("a").doubt_reason(), proto::DOUBT_REASON_ROBOT_RESTARTED);
}

TEST_F(AttemptTest, OldOutcomeDoesNotDisturbANewerAttempt) {
  const proto::AttemptKey old_key = robot.start_task();
  robot.report_outcome(old_key, Outcome::KIND_FAILED);
  robot.start_task();
  const std::size_t log_size = site.get_log_size();
  EXPECT_EQ(robot.report_outcome(old_key, Outcome::KIND_FAILED).saved_outcomes_size(), 1);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_STARTED);
  EXPECT_EQ(site.get_log_size(), log_size);
}

TEST_F(AttemptTest, UnconfirmedLeaderAcknowledgesNoOutcome) {
  proto::AttemptKey key;
  key.set_task_id("a");
  key.set_attempt(1);
  robot.add_outcome(key, Outcome::KIND_PICKED);
  site.is_log_stalled = true;
  const auto response = start_request(robot.make_sync_request());
  site.depose_leader();
  EXPECT_EQ(response->value().status(), LedgerResponse::STATUS_UNAVAILABLE);
}

TEST_F(AttemptTest, RequeueWaitsForThePermitOnEveryLeader) {
  site.advance_time(kSilenceDuration);
  robot.report_outcome(robot.start_task(), Outcome::KIND_UNKNOWN);
  site.advance_time(6900ms);
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_QUEUED), LedgerResponse::STATUS_OVERLOADED);
  site.crash_leader();
  site.advance_time(6900ms);
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_QUEUED), LedgerResponse::STATUS_OVERLOADED);
  site.advance_time(100ms);
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
}

TEST_F(AttemptTest, RepeatedResolutionLeavesALaterDoubtAlone) {
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_FAILED), LedgerResponse::STATUS_CONFLICT);
  put_task_in_doubt();
  ASSERT_EQ(resolve_task("a", 1, TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  robot.boot_robot();
  put_task_in_doubt();
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_QUEUED), LedgerResponse::STATUS_OK);
  EXPECT_EQ(resolve_task("a", 1, TASK_STATE_PICKED), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_IN_DOUBT);
}

// An operator resolves the doubt, a second robot advances the task, and then the first reports.
struct LateReportCase {
  const char* name;
  proto::TaskState resolution;
  proto::TaskState second_state;
  Outcome::Kind late_kind;
  proto::TaskState expected_state;
  proto::Alarm expected_alarm;
};

class LateReportTest : public AttemptTest, public testing::WithParamInterface<LateReportCase> {};

TEST_P(LateReportTest, CountsThePickOnce) {
  const LateReportCase& test = GetParam();
  const proto::AttemptKey key = put_task_in_doubt();
  ASSERT_EQ(resolve_task("a", key.attempt(), test.resolution), LedgerResponse::STATUS_OK);
  if (test.second_state == TASK_STATE_ASSIGNED) {
    other_robot.take_task();
  } else if (test.second_state == TASK_STATE_STARTED) {
    other_robot.start_task();
  } else if (test.second_state == TASK_STATE_PICKED) {
    other_robot.pick_task();
  } else if (test.second_state == TASK_STATE_CANCELLED) {
    cancel_task("a");
  }
  for (int repeat = 0; repeat < 2; ++repeat) {
    robot.report_outcome(key, test.late_kind);
    EXPECT_EQ(get_task("a").state(), test.expected_state);
    EXPECT_EQ(get_task("a").alarm(), test.expected_alarm);
    EXPECT_EQ(get_picked_ids().size(), test.expected_state == TASK_STATE_PICKED ? 1 : 0);
  }
  EXPECT_EQ(other_robot.send_sync().has_assignment(), test.expected_state == TASK_STATE_STARTED);
}

constexpr Outcome::Kind kPicked = Outcome::KIND_PICKED;
constexpr Outcome::Kind kFailed = Outcome::KIND_FAILED;

INSTANTIATE_TEST_SUITE_P(
    Cases, LateReportTest,
    testing::Values(LateReportCase{"Queued", TASK_STATE_QUEUED, TASK_STATE_QUEUED, kPicked,
                                   TASK_STATE_PICKED},
                    LateReportCase{"Assigned", TASK_STATE_QUEUED, TASK_STATE_ASSIGNED, kPicked,
                                   TASK_STATE_PICKED},
                    LateReportCase{"Started", TASK_STATE_QUEUED, TASK_STATE_STARTED, kPicked,
                                   TASK_STATE_PICKED, proto::ALARM_PICKED_AFTER_RESTART},
                    LateReportCase{"PickedAgain", TASK_STATE_QUEUED, TASK_STATE_PICKED, kPicked,
                                   TASK_STATE_PICKED, proto::ALARM_PICKED_TWICE},
                    LateReportCase{"Cancelled", TASK_STATE_QUEUED, TASK_STATE_CANCELLED, kPicked,
                                   TASK_STATE_PICKED, proto::ALARM_PICKED_AFTER_CLOSE},
                    LateReportCase{"ResolvedFailed", TASK_STATE_FAILED, TASK_STATE_QUEUED, kPicked,
                                   TASK_STATE_PICKED, proto::ALARM_PICKED_AFTER_CLOSE},
                    LateReportCase{"Confirmed", TASK_STATE_PICKED, TASK_STATE_QUEUED, kPicked,
                                   TASK_STATE_PICKED},
                    LateReportCase{"Contradicted", TASK_STATE_PICKED, TASK_STATE_QUEUED, kFailed,
                                   TASK_STATE_PICKED, proto::ALARM_NOT_PICKED},
                    LateReportCase{"FailureWhileStarted", TASK_STATE_QUEUED, TASK_STATE_STARTED,
                                   kFailed, TASK_STATE_STARTED}),
    [](const auto& test) { return test.param.name; });

TEST_F(AttemptTest, SecondPhysicalPickRaisesAnAlarmAndIsNotCounted) {
  const proto::AttemptKey first_key = put_task_in_doubt();
  resolve_task("a", 1, TASK_STATE_QUEUED);
  const proto::AttemptKey second_key = other_robot.start_task();
  robot.report_outcome(first_key, Outcome::KIND_PICKED);
  other_robot.report_outcome(second_key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_task("a").alarm(), proto::ALARM_PICKED_TWICE);
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

}  // namespace
}  // namespace fleetbrain
