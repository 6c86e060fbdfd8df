#include "ledger/state/site_state.h"
#include "ledger/state/task_attempts.h"
#include "ledger_fixture.h"

namespace fleetbrain {
namespace {

// The leader proposes an operation from a state that earlier commands can still change. These tests
// apply such operations to a copy of the state, in which task "a" is assigned to robot 1.
class StaleOperationTest : public LedgerFixture {
 protected:
  void SetUp() override {
    LedgerFixture::SetUp();
    submit_task("a");
    submit_task("b", {.robot_id = 1});
    store_.values = site.store.values;
    apply_operation(make_claim(1));
    assigned_task = read_task();
    ASSERT_EQ(assigned_task.state(), TASK_STATE_ASSIGNED);
  }

  proto::RobotOperation make_operation(std::uint32_t robot_id) {
    proto::RobotOperation operation;
    operation.set_robot_id(robot_id);
    operation.set_boot_count(get_robot(robot_id).boot_count());
    return operation;
  }
  proto::RobotOperation make_claim(std::uint32_t robot_id) {
    proto::RobotOperation operation = make_operation(robot_id);
    operation.set_claims_task(true);
    return operation;
  }
  proto::RobotOperation make_start(std::uint32_t robot_id, const proto::Task& task) {
    proto::RobotOperation operation = make_operation(robot_id);
    *operation.mutable_started_attempt() = get_attempt_key(task);
    return operation;
  }
  proto::RobotOperation make_timeout(std::uint32_t robot_id, const proto::Task& task) {
    proto::RobotOperation operation = make_operation(robot_id);
    *operation.mutable_release() =
        make_release(task, proto::DOUBT_REASON_ROBOT_SILENT, proto::FAILURE_REASON_NONE);
    return operation;
  }
  proto::RobotOperation make_report(std::uint32_t robot_id, const proto::Task& task,
                                    Outcome::Kind kind) {
    proto::RobotOperation operation = make_operation(robot_id);
    *operation.add_outcomes()->mutable_key() = get_attempt_key(task);
    operation.mutable_outcomes(0)->set_kind(kind);
    return operation;
  }

  // Each returns whether the state changed.
  bool apply_operation(const proto::RobotOperation& robot_operation) {
    proto::Operation operation;
    *operation.mutable_update_robot() = robot_operation;
    return apply_operation(operation);
  }
  bool apply_operation(const proto::Operation& operation) {
    proto::Command command;
    command.set_format_version(kMaxLedgerVersion);
    command.set_max_returns(10);
    *command.add_operations() = operation;
    const auto previous_values = store_.values;
    SiteState(store_).apply_command(command.SerializeAsString());
    return store_.values != previous_values;
  }
  bool apply_requeue(std::uint64_t attempt) {
    proto::Operation operation;
    operation.mutable_resolve_task()->set_id("a");
    operation.mutable_resolve_task()->set_attempt(attempt);
    operation.mutable_resolve_task()->set_resolution(TASK_STATE_QUEUED);
    return apply_operation(operation);
  }

  proto::Task read_task() {
    return SiteState(store_).get_tasks().find_task("a").value_or(proto::Task());
  }

  proto::Task assigned_task;

 private:
  MemoryStateStore store_;
};

TEST_F(StaleOperationTest, AClaimNeedsAnIdleRobotAndATask) {
  EXPECT_FALSE(apply_operation(make_claim(1)));
  EXPECT_FALSE(apply_operation(make_claim(2)));
}

TEST_F(StaleOperationTest, AnotherAttemptOrRobotChangesNothing) {
  proto::Task other_attempt = assigned_task;
  other_attempt.set_attempt(assigned_task.attempt() + 1);
  for (const auto& [robot_id, task] :
       {std::pair(1U, other_attempt), std::pair(2U, assigned_task)}) {
    EXPECT_FALSE(apply_operation(make_start(robot_id, task))) << robot_id;
    EXPECT_FALSE(apply_operation(make_timeout(robot_id, task))) << robot_id;
    for (const Outcome::Kind kind :
         {Outcome::KIND_PICKED, Outcome::KIND_FAILED, Outcome::KIND_UNKNOWN}) {
      EXPECT_FALSE(apply_operation(make_report(robot_id, task, kind))) << robot_id;
    }
  }
}

TEST_F(StaleOperationTest, AnUnknownOutcomeWithoutAPermitQueuesTheTaskAgain) {
  proto::Task unknown_task = assigned_task;
  unknown_task.set_id("c");
  EXPECT_FALSE(apply_operation(make_report(1, unknown_task, Outcome::KIND_PICKED)));
  EXPECT_FALSE(apply_operation(make_report(1, unknown_task, Outcome::KIND_UNKNOWN)));
  ASSERT_TRUE(apply_operation(make_report(1, assigned_task, Outcome::KIND_UNKNOWN)));
  EXPECT_EQ(read_task().state(), TASK_STATE_QUEUED);
}

TEST_F(StaleOperationTest, AStartedAttemptIgnoresTheTimeoutOfItsAssignmentAndARequeue) {
  ASSERT_TRUE(apply_operation(make_start(1, assigned_task)));
  EXPECT_FALSE(apply_operation(make_timeout(1, assigned_task)));
  EXPECT_FALSE(apply_requeue(assigned_task.attempt()));
}

TEST_F(StaleOperationTest, OnlyTheRobotOfARequeuedAttemptCanReportItsPick) {
  ASSERT_TRUE(apply_operation(make_start(1, assigned_task)));
  ASSERT_TRUE(apply_operation(make_report(1, assigned_task, Outcome::KIND_UNKNOWN)));
  EXPECT_EQ(read_task().doubt_reason(), proto::DOUBT_REASON_ROBOT_UNSURE);
  EXPECT_FALSE(apply_requeue(assigned_task.attempt() + 1));
  ASSERT_TRUE(apply_requeue(assigned_task.attempt()));
  EXPECT_FALSE(apply_operation(make_report(2, assigned_task, Outcome::KIND_PICKED)));
  EXPECT_FALSE(apply_operation(make_report(1, assigned_task, Outcome::KIND_UNKNOWN)));
  ASSERT_TRUE(apply_operation(make_report(1, assigned_task, Outcome::KIND_PICKED)));
  EXPECT_EQ(read_task().state(), TASK_STATE_PICKED);
  EXPECT_EQ(read_task().robot_id(), 1U);
}

}  // namespace
}  // namespace fleetbrain
