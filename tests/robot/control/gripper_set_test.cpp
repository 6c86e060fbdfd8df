#include "robot/control/gripper_set.h"

#include <gtest/gtest.h>

#include <array>

namespace fleetbrain {
namespace {

using Positions = std::array<double, 3>;

// An arm joint and two grippers, each of which stalls on a 40 mm item.
class TwoGripperTest : public testing::Test {
 protected:
  void move_joints(const Positions& goal, ClosingRule rule) {
    ++chunk.header.sequence.value;
    chunk.trajectory = {.joint_count = goal.size(), .positions = {goal.begin(), goal.end()}};
    for (int tick = 0; tick < 400; ++tick) {
      const JointState command = limiter.get_command();
      const Positions measured{command.positions[0], std::max(command.positions[1], 0.04),
                               std::max(command.positions[2], 0.04)};
      grippers.observe_state(now += options.tick_period, {measured, command.velocities}, command);
      std::ranges::copy(goal, limiter.get_target().positions.begin());
      grippers.limit_closing(rule, &chunk, limiter);
      limiter.advance_command(options.tick_period);
    }
  }

  static JointSpecification make_gripper(const char* name) {
    return {name, JointType::kGripper, 0, 0.08, 0.2, 4, {}, {}, {GripSensorType::kWidth}};
  }

  RobotOptions options{.joints = {{"arm", JointType::kRevolute, -3, 3, 2, 10},
                                  make_gripper("left"),
                                  make_gripper("right")}};
  MotionLimiter limiter{options.joints};
  GripperSet grippers{options};
  Chunk chunk;
  RobotTime now;
};

TEST_F(TwoGripperTest, HandoverLeavesOnlyTheReceivingGripperFreeToClose) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.03}, ClosingRule::kNone);
  EXPECT_EQ(grippers.get_release_rule(), ClosingRule::kNone);
  move_joints({1, 0.07, 0.03}, ClosingRule::kNone);
  EXPECT_EQ(grippers.get_release_rule(), ClosingRule::kItemReleased);
  move_joints({1, 0.01, 0.01}, ClosingRule::kNoTask);
  EXPECT_NEAR(limiter.get_command().positions[1], 0.07, 1e-3);
  EXPECT_NEAR(limiter.get_command().positions[2], 0.01, 1e-3);
}

}  // namespace
}  // namespace fleetbrain
