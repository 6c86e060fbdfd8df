#include <gmock/gmock.h>

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

// The scripted brains go on answering, and the ledger has no grant to give.
class RobotTakeoverTest : public RobotFixture {
 protected:
  void take_over_robot() {
    epoch = cluster.issue_grant(0).epoch();
    cluster.modify_sync_reply = [this](const proto::SyncRequest& request, proto::SyncReply& reply) {
      reply.set_takeover_epoch(epoch);
      if (request.has_operator_observation()) {
        observation = request.operator_observation();
        if (is_steering) {
          command.set_epoch(observation.epoch());
          command.set_sequence(observation.request().sequence());
        }
      }
      *reply.mutable_operator_command() = command;
    };
    ASSERT_TRUE(cluster.run_until([&] { return observation.epoch() == epoch; }));
  }
  void steer_joint(std::size_t index, double position) {
    command.clear_positions();
    command.set_speed_fraction(0.5);
    command.add_positions()->set_name(make_test_options().joints[index].name);
    command.mutable_positions(0)->set_value(position);
    is_steering = true;
  }
  void expect_fallback_for(Duration duration) {
    const std::size_t first_index = cluster.ticks.size();
    cluster.run_for(duration);
    for (const TickRecord& tick : std::span(cluster.ticks).subspan(first_index)) {
      ASSERT_EQ(tick.source, CommandSource::kFallback);
    }
    EXPECT_EQ(cluster.ticks.back().arm_velocity, 0);
  }

  std::uint64_t epoch = 0;
  bool is_steering = false;
  proto::OperatorCommand command;
  proto::OperatorObservation observation;
};

TEST_F(RobotTakeoverTest, BootAfterARestartStatesATakeoverUntilItsRelease) {
  const auto reboot_and_get_statement = [this] {
    cluster.modify_sync_reply = nullptr;
    cluster.reboot_robot();
    cluster.sent_messages.clear();
    EXPECT_TRUE(cluster.run_until([&] { return !cluster.sent_messages.empty(); }));
    return cluster.sent_messages.at(0).message.boot_request().is_taken_over();
  };
  take_over_robot();
  EXPECT_TRUE(reboot_and_get_statement());
  cluster.run_for(1s);  // The boot's reply has a grant.
  EXPECT_FALSE(reboot_and_get_statement());
}

TEST_F(RobotTakeoverTest, FencesTheOwnerAndTheStandbyUntilAHigherGrant) {
  const proto::Grant earlier_grant = cluster.issue_grant(2);
  take_over_robot();
  expect_fallback_for(3s);
  EXPECT_EQ(cluster.get_status().state, SessionState::kTakenOver);
  // Neither a reply without the takeover nor a late grant is a release.
  cluster.modify_sync_reply = [&](const auto& /*request*/, proto::SyncReply& reply) {
    *reply.mutable_active_grant() = earlier_grant;
  };
  expect_fallback_for(3s);
  cluster.modify_sync_reply = [grant = cluster.issue_grant(2)](const auto& /*request*/,
                                                               proto::SyncReply& reply) {
    *reply.mutable_active_grant() = grant;
  };
  cluster.run_for(2s);
  EXPECT_EQ(cluster.get_status().state, SessionState::kCloud);
  EXPECT_GT(cluster.ticks.back().epoch.value, epoch);
}

TEST_F(RobotTakeoverTest, WithholdsAFrozenFrameAndStillRunsCommands) {
  take_over_robot();
  ASSERT_EQ(observation.request().tensors_size(), 1);
  cluster.capture_time = cluster.get_time();
  cluster.run_for(2s);
  const double target = cluster.ticks.back().arm_position - 1;
  steer_joint(kArmJoint, target);
  cluster.run_for(5s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, target, 1e-3);
  EXPECT_EQ(observation.request().tensors_size(), 0);
  EXPECT_THAT(observation.refusal(), HasSubstr("stale observation: tensor \"camera\""));
}

TEST_F(RobotTakeoverTest, FrozenFrameDoesNotHideTheRefusalOfACommand) {
  take_over_robot();
  cluster.capture_time = cluster.get_time();
  steer_joint(kArmJoint, 0);
  command.set_speed_fraction(2);
  cluster.run_for(2s);
  EXPECT_THAT(observation.refusal(), HasSubstr("the command's speed"));
  EXPECT_THAT(observation.refusal(), HasSubstr("stale observation"));
}

TEST_F(RobotTakeoverTest, ReachesTheTargetAtTheRequestedSpeed) {
  take_over_robot();
  cluster.run_for(1s);
  const double target = cluster.ticks.back().arm_position - 1;
  const std::size_t first_index = cluster.ticks.size();
  steer_joint(kArmJoint, target);
  cluster.run_for(5s);
  EXPECT_NEAR(cluster.ticks.back().arm_position, target, 1e-3);
  EXPECT_EQ(cluster.ticks.back().epoch.value, epoch);
  for (const TickRecord& tick : std::span(cluster.ticks).subspan(first_index)) {
    ASSERT_GE(tick.arm_position, target - 2e-3);
    ASSERT_LE(-tick.arm_velocity, 0.51 * make_test_options().joints[kArmJoint].max_velocity);
  }
}

TEST_F(RobotTakeoverTest, RepeatedCommandExpiresAndItsMotionDoesNotResume) {
  take_over_robot();
  steer_joint(kArmJoint, -1000);
  cluster.run_for(1s);
  ASSERT_LT(cluster.ticks.back().arm_velocity, 0);
  is_steering = false;
  cluster.run_for(make_test_options().horizon);
  expect_fallback_for(2s);
  const double position = cluster.ticks.back().arm_position;
  steer_joint(kGripperJoint, kOpenWidth);
  cluster.run_for(1s);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kChunk);
  EXPECT_NEAR(cluster.ticks.back().arm_position, position, 1e-3);
}

TEST_F(RobotTakeoverTest, ReleaseEndsTheOperatorsChunk) {
  take_over_robot();
  steer_joint(kArmJoint, -1000);
  cluster.run_for(1s);
  cluster.modify_sync_reply = [grant = cluster.issue_grant(2)](const auto& /*request*/,
                                                               proto::SyncReply& reply) {
    *reply.mutable_active_grant() = grant;
  };
  ASSERT_TRUE(
      cluster.run_until([&] { return cluster.get_status().state != SessionState::kTakenOver; }));
  cluster.run_for(make_test_options().tick_period);
  EXPECT_EQ(cluster.ticks.back().source, CommandSource::kFallback);
}

TEST_F(RobotTakeoverTest, LateCommandDoesNotRun) {
  take_over_robot();
  cluster.link_delay = make_test_options().horizon / 2;
  steer_joint(kArmJoint, -1000);
  cluster.run_for(1s);
  expect_fallback_for(2s);
  EXPECT_THAT(observation.refusal(), HasSubstr("had expired"));
}

TEST_F(RobotTakeoverTest, CommandForAForgottenObservationGetsARefusal) {
  take_over_robot();
  const std::uint64_t sequence = observation.request().sequence();
  cluster.run_for(3s);
  steer_joint(kArmJoint, -1000);
  is_steering = false;
  command.set_epoch(epoch);
  command.set_sequence(sequence);
  expect_fallback_for(1s);
  EXPECT_THAT(observation.refusal(), HasSubstr("had expired"));
}

TEST_F(RobotTakeoverTest, SecondOperatorFencesTheFirst) {
  take_over_robot();
  steer_joint(kArmJoint, -1000);
  cluster.run_for(1s);
  is_steering = false;
  take_over_robot();
  command.set_sequence(observation.request().sequence());
  expect_fallback_for(2s);
}

TEST_F(RobotTakeoverTest, GraspNeedsThePermit) {
  cluster.assign_task("a");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  take_over_robot();
  steer_joint(kGripperJoint, 0);
  cluster.run_for(2s);
  EXPECT_NEAR(cluster.ticks.back().gripper_width, kOpenWidth, 1e-6);
  obtain_permit();
  cluster.run_for(1500ms);
  EXPECT_NEAR(cluster.ticks.back().gripper_width, 0, 1e-3);
}

}  // namespace
}  // namespace fleetbrain
