#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using proto::TaskEvent;

class PauseAndHelpTest : public LedgerFixture {
 protected:
  using LedgerFixture::LedgerFixture;

  LedgerResponse set_pause(std::uint32_t robot_id, bool is_paused,
                           const std::string& write_id = "") {
    proto::LedgerRequest request;
    request.set_write_id(write_id);
    request.mutable_set_robot_pause()->set_robot_id(robot_id);
    request.mutable_set_robot_pause()->set_is_paused(is_paused);
    return site.call_ledger(request);
  }
  void work_for(Duration duration) {
    for (const BrainTime end_time = site.now + duration; site.now < end_time;) {
      robot.send_sync();
      site.advance_time(1s);
    }
    robot.send_sync();
  }
  void make_picks(int count, Duration duration) {
    for (int index = 0; index < count; ++index) {
      submit_task("usual-" + std::to_string(index));
      const proto::AttemptKey key = robot.start_task();
      work_for(duration);
      robot.report_outcome(key, Outcome::KIND_PICKED);
    }
  }
  std::vector<int> list_event_types(const std::string& task_id) {
    proto::LedgerRequest request;
    request.mutable_read_picks()->mutable_after();
    request.mutable_read_picks()->set_limit(1000);
    request.mutable_read_picks()->set_reads_events(true);
    const LedgerResponse response = site.call_ledger(request);
    std::vector<int> types;
    for (const TaskEvent& event : response.pick_page().events()) {
      if (event.task_id() == task_id) {
        types.push_back(event.type());
      }
    }
    return types;
  }
};

TEST_F(PauseAndHelpTest, PausedRobotFinishesItsPickAndTakesNoOther) {
  submit_task("a");
  submit_task("pinned", {.robot_id = 1, .priority = -1});
  robot.take_task();
  EXPECT_TRUE(set_pause(1, true).robot().is_paused());
  EXPECT_EQ(robot.pick_task(), "a");
  site.crash_leader();
  robot.boot_robot();
  work_for(5s);
  EXPECT_EQ(get_task("pinned").unassignable_reason(), proto::UNASSIGNABLE_REASON_ROBOT_PAUSED);
  set_pause(1, false);
  EXPECT_EQ(robot.pick_task(), "pinned");
}

TEST_F(PauseAndHelpTest, ClaimThatFollowsThePauseInTheLogHasNoEffect) {
  submit_task("a");
  proto::Command command;
  command.set_format_version(kLedgerVersion5);
  proto::RobotPauseRequest& pause = *command.add_operations()->mutable_set_robot_pause();
  pause.set_robot_id(1);
  pause.set_is_paused(true);
  proto::RobotOperation& claim = *command.add_operations()->mutable_update_robot();
  claim.set_robot_id(1);
  claim.set_boot_count(1);
  claim.set_claims_task(true);
  site.commit_command(command.SerializeAsString());
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
}

TEST_F(PauseAndHelpTest, LateCopyOfAResumeDoesNotEndALaterPause) {
  set_pause(1, false, "resume");
  set_pause(1, true, "pause");
  EXPECT_TRUE(set_pause(1, false, "resume").robot().is_paused());
  EXPECT_EQ(set_pause(99, true).status(), LedgerResponse::STATUS_NOT_FOUND);
}

TEST_F(PauseAndHelpTest, RetryDoesNotWaitForAPausedRobot) {
  submit_task("a");
  set_pause(2, true);
  robot.report_outcome(robot.start_task(), Outcome::KIND_FAILED);
  for (int second = 0; second < 5; ++second) {
    other_robot.take_task();
    robot.take_task();
    site.advance_time(1s);
  }
  EXPECT_EQ(get_task("a").attempt(), 2);
  EXPECT_EQ(get_task("a").robot_id(), 1);
}

TEST_F(PauseAndHelpTest, StuckMeansFarLongerThanTheUsualPick) {
  make_picks(10, 10s);
  submit_task("a");
  const proto::AttemptKey key = robot.start_task();
  work_for(29s);
  EXPECT_EQ(get_robot(1).help_reason(), proto::HELP_REASON_NONE);
  work_for(3s);
  EXPECT_EQ(get_robot(1).help_reason(), proto::HELP_REASON_STUCK);
  site.crash_leader();
  work_for(3min);
  robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(get_robot(1).help_reason(), proto::HELP_REASON_NONE);
  EXPECT_THAT(list_event_types("a"), ElementsAre(TaskEvent::TYPE_STUCK, TaskEvent::TYPE_PICKED));
}

TEST_F(PauseAndHelpTest, SiteWithoutPicksAllowsTwoMinutes) {
  submit_task("a");
  robot.take_task();
  work_for(119s);
  EXPECT_THAT(list_event_types("a"), IsEmpty());
  work_for(2s);
  EXPECT_THAT(list_event_types("a"), ElementsAre(TaskEvent::TYPE_STUCK));
}

TEST_F(PauseAndHelpTest, PolicysRequestConcernsOneAttempt) {
  submit_task("a", {.robot_id = 1});
  robot.take_task();
  robot.state.set_requests_help(true);
  work_for(3s);
  const proto::AttemptKey key = robot.start_task();
  EXPECT_EQ(get_robot(1).help_reason(), proto::HELP_REASON_POLICY_REQUEST);
  robot.state.set_requests_help(false);
  robot.report_outcome(key, Outcome::KIND_FAILED);
  robot.start_task();
  EXPECT_EQ(get_robot(1).help_reason(), proto::HELP_REASON_NONE);
  EXPECT_THAT(list_event_types("a"),
              ElementsAre(TaskEvent::TYPE_HELP_REQUESTED, TaskEvent::TYPE_ATTEMPT_FAILED));
}

class Version4PauseAndHelpTest : public PauseAndHelpTest {
 protected:
  Version4PauseAndHelpTest() : PauseAndHelpTest(kLedgerVersion4) {}
};

TEST_F(Version4PauseAndHelpTest, ProposesNeither) {
  EXPECT_EQ(set_pause(1, true).status(), LedgerResponse::STATUS_CONFLICT);
  submit_task("a");
  robot.take_task();
  robot.state.set_requests_help(true);
  work_for(1s);
  EXPECT_THAT(list_event_types("a"), IsEmpty());
}

}  // namespace
}  // namespace fleetbrain
