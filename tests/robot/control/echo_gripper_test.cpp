// A gripper whose measured width is its command, with no declared sensor.
#include <gmock/gmock.h>

#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

class EchoGripperTest : public RobotFixture {
 protected:
  void SetUp() override {
    cluster.permit_duration = 60s;
    RobotFixture::SetUp();
    cluster.assign_task("echo");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }
};

TEST_F(EchoGripperTest, DoesNotNarrowWithoutAPermit) {
  EXPECT_EQ(move_gripper(0.05), kOpenWidth);
  EXPECT_THAT(cluster.get_status().refusal,
              testing::StartsWith("closing of joint \"gripper\" refused by rule no_sensor"));
}

TEST_F(EchoGripperTest, NoiseOnOpenFingersKeepsThePermit) {
  obtain_permit();
  for (const double width : {0.079, 0.08, 0.079, 0.08, 0.02}) {
    EXPECT_NEAR(move_gripper(width), width, 1e-4);
  }
}

TEST_F(EchoGripperTest, MayCloseAgainIfTheArmStoodStill) {
  cluster.arm_goal = 1;
  cluster.run_for(3s);
  obtain_permit();
  for (const double width : {0.02, 0.08, 0.02}) {
    EXPECT_NEAR(move_gripper(width), width, 1e-4);
  }
}

TEST_F(EchoGripperTest, ReopeningAfterArmMotionSpendsThePermit) {
  obtain_permit();
  move_gripper(0.06);
  const double open_width = move_gripper(0.066);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kPermitSpent);
  EXPECT_NEAR(move_gripper(0.02), open_width, 1e-6);
}

TEST_F(EchoGripperTest, JitterAfterTheAttemptNeitherLoosensNorTightensTheGrip) {
  obtain_permit();
  move_gripper(0.03);
  cluster.get_core().report_outcome(PickOutcome::kUnknown);
  for (int cycle = 0; cycle < 5; ++cycle) {
    move_gripper(0.031);
    EXPECT_NEAR(move_gripper(0.01), 0.03, 1e-4);
  }
}

TEST(NoisyEchoTest, GraspThatShowsNoItemCountsAsOne) {
  ScriptedCluster cluster;
  cluster.permit_duration = 60s;
  cluster.measure_joints = [noise = 1e-5](const JointTarget& state) mutable {
    state.positions[kGripperJoint] += noise = -noise;
  };
  cluster.run_for(1s);
  cluster.assign_task("sheet");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_core().request_permit(); }));
  cluster.gripper_goal = 0;
  cluster.run_for(2s);
  cluster.gripper_goal = kOpenWidth;
  EXPECT_TRUE(cluster.run_until(PickState::kPermitSpent));
}

}  // namespace
}  // namespace fleetbrain
