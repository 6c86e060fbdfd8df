#include "robot/control/gripper_set.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "motion/interpolation.h"

namespace fleetbrain {
namespace {

using Positions = std::array<double, 3>;

// An arm joint and two grippers, each of which stalls on a 40 mm item.
class TwoGripperTest : public testing::Test {
 protected:
  explicit TwoGripperTest(bool grippers_share_item = false,
                          GripSensorType sensor_type = GripSensorType::kWidth)
      : options{.joints = {{"arm", JointType::kRevolute, -3, 3, 2, 10},
                           make_gripper("left", sensor_type),
                           make_gripper("right", sensor_type)},
                .grippers_share_item = grippers_share_item} {}

  double get_command(std::size_t joint) { return limiter.get_command().positions[joint]; }

  void move_joints(const Positions& goal, ClosingRule rule) {
    start_chunk({goal, goal});
    follow_chunk(2s, rule);
  }

  void start_chunk(const std::vector<Positions>& waypoints) {
    ++chunk.header.sequence.value;
    chunk_offset = {};
    chunk.trajectory = {.joint_count = options.joints.size(), .step = 200ms};
    for (const Positions& waypoint : waypoints) {
      chunk.trajectory.positions.insert(chunk.trajectory.positions.end(), waypoint.begin(),
                                        waypoint.end());
    }
    chunk.trajectory.velocities.resize(chunk.trajectory.positions.size());
  }

  void follow_chunk(Duration end_offset, ClosingRule rule) {
    for (; chunk_offset < end_offset; chunk_offset += options.tick_period) {
      const JointState command = limiter.get_command();
      left_widths.push_back(command.positions[1] +
                            left_item_stiffness * std::max(0.04 - command.positions[1], 0.0));
      if (left_widths.size() > left_delay_tick_count + 1) {
        left_widths.pop_front();
      }
      const Positions measured{command.positions[0], left_widths.front(),
                               std::max(command.positions[2], 0.04)};
      for (const std::size_t joint : {1, 2}) {
        grippers.set_holding_signal(joint, command.positions[joint] < 0.04 && !has_signal_dropout);
      }
      grippers.observe_state(now += options.tick_period, {measured, command.velocities}, command,
                             /*is_permit_valid=*/rule == ClosingRule::kNone);
      sample_trajectory(chunk.trajectory, chunk_offset, limiter.get_target());
      refusal = grippers.limit_closing(rule, &chunk, chunk_offset, limiter);
      limiter.advance_command(options.tick_period);
    }
  }

  static JointSpecification make_gripper(const char* name, GripSensorType sensor_type) {
    return {name, JointType::kGripper, 0, 0.08, 0.2, 4, {}, {}, {sensor_type}};
  }

  RobotOptions options;
  MotionLimiter limiter{options.joints};
  GripperSet grippers{options};
  Chunk chunk;
  Duration chunk_offset{};
  RobotTime now;
  ClosingRefusal refusal;
  bool has_signal_dropout = false;
  double left_item_stiffness = 1;  // The fraction of the commanded compression that it resists.
  std::size_t left_delay_tick_count = 0;
  std::deque<double> left_widths;
};

class SharedItemTest : public TwoGripperTest {
 protected:
  SharedItemTest() : TwoGripperTest(/*grippers_share_item=*/true) {}
};

TEST_F(TwoGripperTest, SecondGripperIsRefusedAndTheFirstKeepsItsItem) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.03}, ClosingRule::kNone);
  EXPECT_EQ(refusal.rule, ClosingRule::kOtherGripper);
  for (const ClosingRule rule : {ClosingRule::kNone, ClosingRule::kPermitExpired}) {
    move_joints({1, 0.07, 0.03}, rule);
    EXPECT_NEAR(get_command(1), 0.02, 1e-4);
    EXPECT_NEAR(get_command(2), 0.07, 1e-4);
  }
  move_joints({1, 0.07, 0.07}, ClosingRule::kPermitExpired);
  EXPECT_NEAR(get_command(1), 0.07, 1e-4);
}

// A policy continues the committed motion, so each chunk starts at the refused gripper's command.
TEST_F(TwoGripperTest, RefusedHandoverKeepsTheItemBeforeTheClosingIsDue) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.07}, ClosingRule::kNone);
  for (const ClosingRule rule :
       {ClosingRule::kNone, ClosingRule::kPermitExpired, ClosingRule::kInterrupted}) {
    start_chunk({{1, 0.07, 0.07}, {1, 0.07, 0.07}, {1, 0.07, 0.03}});
    follow_chunk(200ms, rule);
    EXPECT_NEAR(get_command(1), 0.02, 1e-4) << static_cast<int>(rule);
  }
}

TEST_F(SharedItemTest, HandoverWithoutAValidPermitKeepsTheItemUntilTheOutcome) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  for (const ClosingRule rule : {ClosingRule::kInterrupted, ClosingRule::kPermitExpired}) {
    move_joints({1, 0.07, 0.03}, rule);
    EXPECT_NEAR(get_command(1), 0.02, 1e-4) << static_cast<int>(rule);
  }
  move_joints({1, 0.07, 0.03}, ClosingRule::kNoTask);
  EXPECT_NEAR(get_command(1), 0.07, 1e-4);
}

TEST_F(SharedItemTest, HandoverCompletesAfterThePermitIfTheReceivingGripperHoldsTheItem) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  move_joints({1, 0.02, 0.03}, ClosingRule::kNone);
  move_joints({1, 0.07, 0}, ClosingRule::kPermitExpired);
  EXPECT_NEAR(get_command(1), 0.07, 1e-4);
}

TEST_F(TwoGripperTest, OneOfTwoSimultaneousClosingsRunsAndTheOtherAfterItsRelease) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.02}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(1), 0.02, 1e-4);
  EXPECT_NEAR(get_command(2), 0.07, 1e-4);
  move_joints({0, 0.07, 0.02}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(1), 0.07, 1e-4);
  EXPECT_NEAR(get_command(2), 0.02, 1e-4);
}

// During the opening, the lagging width is below the command although the item is still held.
TEST_F(TwoGripperTest, RelaxedGripOnASoftItemBlocksTheOtherGripper) {
  left_item_stiffness = 0.04;
  left_delay_tick_count = 90ms / options.tick_period;
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0, 0.07}, ClosingRule::kNone);
  start_chunk({{0, 0, 0.03}, {0, 0.01, 0.03}, {0, 0.02, 0.03}, {0, 0.03, 0.03}});
  chunk.trajectory.velocities[4] = chunk.trajectory.velocities[7] = 0.05F;
  follow_chunk(2s, ClosingRule::kNone);
  EXPECT_NEAR(get_command(1), 0.03, 1e-4);
  EXPECT_NEAR(get_command(2), 0.07, 1e-4);
  EXPECT_EQ(refusal.rule, ClosingRule::kOtherGripper);
  move_joints({0, 0.07, 0.03}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.03, 1e-4);
}

TEST_F(TwoGripperTest, GripperThatLostItsItemBlocksTheOtherUntilItOpens) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  left_item_stiffness = 0;
  move_joints({0, 0.02, 0.03}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.07, 1e-4);
  EXPECT_EQ(refusal.rule, ClosingRule::kOtherGripper);
  move_joints({0, 0.023, 0.03}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.03, 1e-4);
}

using TwoGripperKnownIssueTest = TwoGripperTest;

// See journal/open/bug_opening_gripper_blocks_other.md.
TEST_F(TwoGripperKnownIssueTest, SlowOpeningOfAnEmptyGripperBlocksTheOther) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  std::vector<Positions> waypoints;
  waypoints.reserve(15);
  for (int index = 0; index < 15; ++index) {
    waypoints.push_back({0, 0.05 + 0.001 * index, 0.03});
  }
  start_chunk(waypoints);
  follow_chunk(1500ms, ClosingRule::kNone);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(get_command(2), 0.03, 1e-4) << "blocked", "blocked");
  follow_chunk(4s, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.03, 1e-4);
}

TEST_F(TwoGripperTest, JitterOrAnEmptyClosingOfOneGripperDoesNotBlockTheOther) {
  for (const double left_width : {0.069, 0.05}) {
    move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
    grippers.start_permit();
    move_joints({0, left_width, 0.02}, ClosingRule::kNone);
    EXPECT_NEAR(get_command(2), 0.02, 1e-4) << left_width;
  }
}

class GripperSelectionTest : public TwoGripperTest,
                             public testing::WithParamInterface<GripSensorType> {
 protected:
  GripperSelectionTest() : TwoGripperTest(/*grippers_share_item=*/false, GetParam()) {}
};

TEST_P(GripperSelectionTest, OnlyOneOfTwoShortStrokesRuns) {
  for (const double travel : {0.002, 0.003, 0.005, 0.007}) {
    const Positions start{0, 0.0402, 0.0402};
    const Positions goal{0, start[1] - travel, start[2] - travel};
    move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
    limiter.reset_joint(1, start[1], 0);
    limiter.reset_joint(2, start[2], 0);
    move_joints(start, ClosingRule::kNoTask);
    grippers.cancel_grasps();
    grippers.start_permit();
    start_chunk({start, goal});
    follow_chunk(2s, ClosingRule::kNone);
    EXPECT_NEAR(std::min(get_command(1), get_command(2)), goal[1], 1e-4) << travel;
    EXPECT_NEAR(std::max(get_command(1), get_command(2)), start[1], 1e-4) << travel;
  }
}

TEST_P(GripperSelectionTest, LongestClosingGetsThePermitInEitherJointOrder) {
  for (const Positions& goal : {Positions{0, 0.064, 0}, Positions{0, 0, 0.064}}) {
    move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
    grippers.start_permit();
    move_joints(goal, ClosingRule::kNone);
    EXPECT_NEAR(get_command(goal[1] == 0 ? 1 : 2), 0, 1e-4);
  }
}

INSTANTIATE_TEST_SUITE_P(Sensors, GripperSelectionTest,
                         testing::Values(GripSensorType::kUndeclared, GripSensorType::kWidth,
                                         GripSensorType::kHoldingSignal));

class TwoSignalTest : public TwoGripperTest {
 protected:
  TwoSignalTest() : TwoGripperTest(/*grippers_share_item=*/false, GripSensorType::kHoldingSignal) {}
};

TEST_F(TwoSignalTest, NoiseOfAnEmptyGripperDoesNotBlockTheOther) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  for (int index = 0; index < 100; ++index) {
    const Positions goal{0, 0.05 + 0.0002 * (index % 2), index < 50 ? 0.07 : 0.02};
    start_chunk({goal, goal});
    follow_chunk(40ms, ClosingRule::kNone);
  }
  EXPECT_NEAR(get_command(2), 0.02, 1e-4);
}

TEST_F(TwoSignalTest, SignalDropoutDoesNotPassThePermitOn) {
  move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
  grippers.start_permit();
  move_joints({0, 0.02, 0.07}, ClosingRule::kNone);
  has_signal_dropout = true;
  move_joints({0, 0.02, 0.02}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.07, 1e-4);
  move_joints({0, 0.07, 0.02}, ClosingRule::kNone);
  EXPECT_NEAR(get_command(2), 0.02, 1e-4);
}

TEST_F(SharedItemTest, HandoverLeavesOnlyTheReceivingGripperFreeToClose) {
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

TEST_F(TwoGripperTest, ChunkThatStartsWiderKeepsTheGripUntilItsPlannedRelease) {
  for (const auto& [initial_velocity, rule] :
       {std::pair(0.0F, ClosingRule::kPermitExpired),
        std::pair(0.015F, ClosingRule::kPermitExpired), std::pair(0.015F, ClosingRule::kNone)}) {
    move_joints({0, 0.07, 0.07}, ClosingRule::kNoTask);
    grippers.start_permit();
    move_joints({0, 0.03, 0.07}, ClosingRule::kNone);
    start_chunk({{0, 0.045, 0.07}, {0, 0.04, 0.07}, {0, 0.03, 0.07}, {0, 0.045, 0.07}});
    chunk.trajectory.velocities[1] = initial_velocity;
    follow_chunk(200ms, rule);
    EXPECT_NEAR(limiter.get_command().positions[1], 0.03, 1e-4) << initial_velocity;
    follow_chunk(1s, rule);
    EXPECT_NEAR(limiter.get_command().positions[1], 0.045, 1e-4) << initial_velocity;
  }
}

}  // namespace
}  // namespace fleetbrain
