#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using proto::TakeoverRequest;

class TakeoverTest : public LedgerFixture {
 protected:
  void SetUp() override {
    robot.sdk_version = "0.5.0";
    LedgerFixture::SetUp();
  }

  LedgerResponse::Status change_takeover(TakeoverRequest::Action action, const std::string& session,
                                         std::uint32_t robot_id = 1) {
    proto::LedgerRequest request;
    request.mutable_change_takeover()->set_robot_id(robot_id);
    request.mutable_change_takeover()->set_action(action);
    request.mutable_change_takeover()->set_session(session);
    return site.call_ledger(request).status();
  }
  // Returns the epoch.
  std::uint64_t start_takeover(const std::string& session) {
    EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_REPLACE, session), LedgerResponse::STATUS_OK);
    robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_TAKEN_OVER);
    robot.state.clear_active_epoch();
    robot.state.clear_standby_epoch();
    return robot.send_sync().takeover_epoch();
  }
  proto::SyncReply send_observation(std::uint64_t epoch, std::uint64_t sequence) {
    robot.state.mutable_operator_observation()->set_epoch(epoch);
    robot.state.mutable_operator_observation()->mutable_request()->set_sequence(sequence);
    return robot.send_sync();
  }
  auto start_step(const std::string& session, std::uint64_t sequence) {
    proto::LedgerRequest request;
    request.mutable_step_takeover()->set_robot_id(1);
    request.mutable_step_takeover()->set_session(session);
    request.mutable_step_takeover()->mutable_command()->set_sequence(sequence);
    request.mutable_step_takeover()->set_only_observes(sequence == 0);
    return start_request(request);
  }
};

TEST_F(TakeoverTest, RobotHasNoGrantAndNoNewTaskUntilTheRelease) {
  const std::uint64_t highest_epoch = get_robot(1).standby().epoch();
  const std::uint64_t epoch = start_takeover("a");
  EXPECT_GT(epoch, highest_epoch);
  submit_task("next", {.robot_id = 1});
  site.crash_leader();
  const proto::BootReply boot = robot.boot_robot();
  EXPECT_GT(boot.takeover_epoch(), epoch);
  EXPECT_FALSE(boot.has_active_grant());
  for (int second = 0; second < 20; ++second) {
    robot.take_task();
    const proto::SyncReply reply = robot.send_sync();
    ASSERT_FALSE(reply.has_active_grant() || reply.has_standby_grant() || reply.has_assignment());
    site.advance_time(1s);
  }
  EXPECT_EQ(get_robot(1).takeover().session(), "");
  change_takeover(TakeoverRequest::ACTION_END, "a");
  EXPECT_GT(robot.send_sync().active_grant().epoch(), boot.takeover_epoch());
  EXPECT_EQ(robot.pick_task(), "next");
}

TEST_F(TakeoverTest, AttemptGoesOnAndIsMarked) {
  submit_task("a");
  robot.take_task();
  start_takeover("a");
  for (int second = 0; second < 30; ++second) {
    site.advance_time(1s);
    robot.send_sync();
  }
  EXPECT_EQ(robot.pick_task(), "a");
  EXPECT_EQ(get_task("a").attempt(), 1);
  EXPECT_TRUE(get_task("a").traces(0).was_taken_over());
}

TEST_F(TakeoverTest, LateCopyOfAnEndedSessionTakesNoRobot) {
  start_takeover("a");
  start_takeover("b");
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_REPLACE, "a"), LedgerResponse::STATUS_CONFLICT);
  ASSERT_EQ(change_takeover(TakeoverRequest::ACTION_END, "b"), LedgerResponse::STATUS_OK);
  site.crash_leader();
  for (const char* session : {"a", "b"}) {
    EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, session),
              LedgerResponse::STATUS_CONFLICT);
  }
  EXPECT_FALSE(get_robot(1).has_takeover());
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, "c"), LedgerResponse::STATUS_OK);
}

TEST_F(TakeoverTest, SessionThatEndsBeforeItsDelayedStartTakesNoRobot) {
  ASSERT_EQ(change_takeover(TakeoverRequest::ACTION_END, "a"), LedgerResponse::STATUS_OK);
  site.crash_leader();
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, "a"), LedgerResponse::STATUS_CONFLICT);
  EXPECT_FALSE(get_robot(1).has_takeover());
}

TEST_F(TakeoverTest, SessionThatEndsBeforeItsDelayedStartReplacesNoOther) {
  ASSERT_EQ(change_takeover(TakeoverRequest::ACTION_END, "a"), LedgerResponse::STATUS_OK);
  const std::uint64_t epoch = start_takeover("holder");
  // Repetitions must not push "a" out of the list.
  for (int index = 0; index < 10; ++index) {
    EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_END, "b"), LedgerResponse::STATUS_CONFLICT);
  }
  for (const char* session : {"a", "b"}) {
    EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_REPLACE, session),
              LedgerResponse::STATUS_CONFLICT);
  }
  EXPECT_EQ(start_takeover("holder"), epoch);
}

TEST_F(TakeoverTest, OnlyTheNewestSessionSteers) {
  const std::uint64_t epoch = start_takeover("a");
  EXPECT_EQ(start_takeover("a"), epoch);
  send_observation(epoch, 7);
  const auto step = start_step("a", 7);
  EXPECT_FALSE(step->has_value());
  EXPECT_EQ(send_observation(epoch, 8).operator_command().sequence(), 7);
  EXPECT_EQ(step->value().operator_observation().request().sequence(), 8);

  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, "b"), LedgerResponse::STATUS_CONFLICT);
  EXPECT_GT(start_takeover("b"), epoch);
  EXPECT_EQ(start_step("a", 8)->value().status(), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_END, "a"), LedgerResponse::STATUS_CONFLICT);
  // The robot has not confirmed the new epoch, so its operator gets no observation.
  const auto new_step = start_step("b", 0);
  EXPECT_FALSE(send_observation(epoch, 9).has_operator_command());
  EXPECT_FALSE(new_step->has_value());
}

TEST_F(TakeoverTest, RobotKeepsItsTakeoverThroughARestore) {
  const MemoryStateStore backup = site.store;
  const std::uint64_t epoch = start_takeover("a");
  site.restore_backup(backup);
  checks_replay = false;
  proto::LedgerRequest request = robot.make_boot_request('b', get_robot(1).boot_count());
  request.mutable_robot_call()->mutable_boot_request()->set_is_taken_over(true);
  proto::BootReply reply = site.call_ledger(request).boot_reply();
  ASSERT_TRUE(reply.accepted());
  EXPECT_GT(reply.takeover_epoch(), epoch);
  EXPECT_FALSE(reply.has_active_grant());
}

TEST_F(TakeoverTest, ReplayedBootAfterARestoreEndsNoTakeover) {
  const MemoryStateStore backup = site.store;
  const std::uint32_t old_boot_count = get_robot(1).boot_count();
  start_takeover("a");
  site.restore_backup(backup);
  checks_replay = false;
  ASSERT_TRUE(
      site.call_ledger(robot.make_boot_request('b', old_boot_count)).boot_reply().accepted());
  const auto boot_with_takeover = [&](char nonce, std::uint32_t journal_boot_count) {
    proto::LedgerRequest request = robot.make_boot_request(nonce, get_robot(1).boot_count());
    proto::BootRequest& boot = *request.mutable_robot_call()->mutable_boot_request();
    boot.set_is_taken_over(true);
    boot.set_journal_boot_count(journal_boot_count);
    return site.call_ledger(request).boot_reply();
  };
  proto::BootReply reply = boot_with_takeover('c', old_boot_count);
  EXPECT_GT(reply.takeover_epoch(), 0);
  EXPECT_FALSE(reply.has_active_grant());

  // A release in this generation holds, although the robot's journal has missed it.
  ASSERT_EQ(change_takeover(TakeoverRequest::ACTION_END, ""), LedgerResponse::STATUS_OK);
  reply = boot_with_takeover('d', reply.boot_count());
  ASSERT_TRUE(reply.accepted());
  EXPECT_EQ(reply.takeover_epoch(), 0);
}

TEST_F(TakeoverTest, RobotThatIsTakenOverDoesNotBootBeforeVersion5) {
  TestSite old_site(*site.config, kLedgerVersion4);
  proto::LedgerRequest request = robot.make_boot_request('b', 0);
  request.mutable_robot_call()->mutable_boot_request()->set_is_taken_over(true);
  EXPECT_EQ(old_site.call_ledger(request).error_message(), "a takeover needs ledger_version=5");
}

TEST_F(TakeoverTest, NeedsAKnownRobotWithANewSdk) {
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, "a", 2),
            LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(change_takeover(TakeoverRequest::ACTION_START, "a", 99),
            LedgerResponse::STATUS_NOT_FOUND);
  EXPECT_EQ(start_step("a", 0)->value().status(), LedgerResponse::STATUS_CONFLICT);
}

}  // namespace
}  // namespace fleetbrain
