#include "ledger/ledger_fixture.h"

namespace fleetbrain {
namespace {

using QueueTest = LedgerFixture;

TEST_F(QueueTest, RepeatedIdIsADuplicateOnlyWithEqualContent) {
  const TaskOptions options{.robot_id = 1, .priority = 2, .payload = "[1]"};
  ASSERT_EQ(submit_task("a", options).kind(), SubmitResult::KIND_CREATED);
  for (const proto::TaskState state : {TASK_STATE_QUEUED, TASK_STATE_PICKED}) {
    EXPECT_EQ(submit_task("a", options).kind(), SubmitResult::KIND_DUPLICATE);
    EXPECT_EQ(submit_task("a", options).state(), state);
    for (const TaskOptions& other : {TaskOptions{2, 2, "[1]"}, TaskOptions{{}, 2, "[1]"},
                                     TaskOptions{1, 3, "[1]"}, TaskOptions{1, 2, "[2]"}}) {
      EXPECT_EQ(submit_task("a", other).kind(), SubmitResult::KIND_CONFLICT);
    }
    if (state == TASK_STATE_QUEUED) {
      robot.pick_task();
    }
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
}

TEST_F(QueueTest, PayloadNumbersAreComparedExactly) {
  submit_task("a", {.payload = R"({"n":[2,-1,340123450000000018]})"});
  EXPECT_EQ(submit_task("a", {.payload = R"({"n":[2.0,-1.0,340123450000000018]})"}).kind(),
            SubmitResult::KIND_DUPLICATE);
  for (const char* payload :
       {R"({"n":[2,-1,3.4012345e17]})", R"({"n":[2,18446744073709551615,340123450000000018]})"}) {
    EXPECT_EQ(submit_task("a", {.payload = payload}).kind(), SubmitResult::KIND_CONFLICT)
        << payload;
  }
}

TEST_F(QueueTest, OrdersByPriorityThenSubmissionAcrossARestart) {
  submit_task("z");
  submit_task("pinned", {.robot_id = 1});
  submit_task("low", {.priority = -1});
  submit_task("a");
  site.crash_leader();
  submit_task("urgent", {.priority = 5});
  for (int index = 0; index < 5; ++index) {
    robot.pick_task();
  }
  EXPECT_THAT(get_picked_ids(), ElementsAre("urgent", "z", "pinned", "a", "low"));
}

TEST_F(QueueTest, PinnedQueueDelaysAndFillsNothingElse) {
  set_task_config({.max_queued_tasks = 20});
  EXPECT_EQ(submit_task("p0", {.robot_id = 1}).kind(), SubmitResult::KIND_CREATED);
  EXPECT_EQ(submit_task("p1", {.robot_id = 1}).kind(), SubmitResult::KIND_CREATED);
  EXPECT_EQ(submit_task("p2", {.robot_id = 1}).kind(), SubmitResult::KIND_QUEUE_FULL);
  EXPECT_EQ(other_robot.take_task().task_id(), "");
  submit_task("shared");
  EXPECT_EQ(other_robot.take_task().task_id(), "shared");
}

TEST_F(QueueTest, FullQueueRefusesNewTasksOnly) {
  set_task_config({.max_queued_tasks = 2});
  submit_task("a");
  EXPECT_EQ(submit_task("b").kind(), SubmitResult::KIND_CREATED);
  EXPECT_EQ(submit_task("c").kind(), SubmitResult::KIND_QUEUE_FULL);
  EXPECT_EQ(submit_task("a").kind(), SubmitResult::KIND_DUPLICATE);
  const proto::AttemptKey key = robot.start_task();
  EXPECT_EQ(submit_task("c").kind(), SubmitResult::KIND_CREATED);
  robot.report_outcome(key, Outcome::KIND_FAILED);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
}

TEST_F(QueueTest, CancelsOnlyBeforeTheStart) {
  for (const char* id : {"started", "assigned", "queued"}) {
    submit_task(id);
  }
  robot.start_task();
  other_robot.take_task();
  EXPECT_EQ(cancel_task("started"), LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(cancel_task("missing"), LedgerResponse::STATUS_NOT_FOUND);
  for (const char* id : {"assigned", "queued", "queued"}) {
    EXPECT_EQ(cancel_task(id), LedgerResponse::STATUS_OK);
    EXPECT_EQ(get_task(id).state(), TASK_STATE_CANCELLED);
  }
  other_robot.state.set_requests_permit(true);
  const proto::SyncReply reply = other_robot.send_sync();
  EXPECT_FALSE(reply.has_assignment());
  EXPECT_EQ(reply.permit_duration_ns(), 0);
}

TEST_F(QueueTest, AssignsOnlyToARobotUnderCloudControl) {
  submit_task("a");
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_REFUSED);
  EXPECT_EQ(robot.take_task().task_id(), "");
  EXPECT_FALSE(other_robot.send_sync().has_assignment());
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
}

TEST_F(QueueTest, OneTaskCausesOneClaim) {
  submit_task("a");
  site.is_log_stalled = true;
  robot.state.set_accepts_task(true);
  other_robot.state.set_accepts_task(true);
  const auto first = start_request(robot.make_sync_request());
  const auto second = start_request(other_robot.make_sync_request());
  EXPECT_FALSE(first->has_value());
  EXPECT_FALSE(second->value().sync_reply().has_assignment());
  EXPECT_EQ(site.get_pending_command_count(), 1);
}

TEST_F(QueueTest, RepliesToNothingBeforeTheCommitOrReadConfirmation) {
  proto::LedgerRequest read;
  read.mutable_get_task()->set_id("a");
  site.is_log_stalled = true;
  const auto responses = {start_request(make_submit_request("a")), start_request(read)};
  site.advance_time(2s);
  for (const auto& response : responses) {
    EXPECT_FALSE(response->has_value());
  }
  site.depose_leader();
  for (const auto& response : responses) {
    EXPECT_EQ(response->value().status(), LedgerResponse::STATUS_UNAVAILABLE);
  }
}

TEST_F(QueueTest, StalledLogRefusesClientsButNotRobots) {
  site.is_log_stalled = true;
  const TaskOptions options{.payload = std::string(1 << 20, '1')};
  int count = 0;
  std::optional<LedgerResponse> refusal;
  for (; count < 100 && !refusal; ++count) {
    refusal = *start_request(make_submit_request(std::to_string(count), options));
  }
  EXPECT_EQ(refusal.value().status(), LedgerResponse::STATUS_OVERLOADED);
  EXPECT_EQ(count, 33);
  EXPECT_TRUE(site.call_ledger(robot.make_sync_request()).has_sync_reply());
}

}  // namespace
}  // namespace fleetbrain
