#include "sim/arm/work_cell.h"

#include <gtest/gtest.h>

#include "policy/simulated/toy_planner.h"
#include "sim/arm/robot_clock.h"

namespace fleetbrain::sim {
namespace {

using toy_arm::kGripper;
using toy_arm::kJointCount;
using Event = WorkCell::Event;

Event move_tool(WorkCell& cell, const toy_arm::Point& point, double gripper_width) {
  toy_arm::JointVector positions = *toy_arm::solve_pose(point);
  positions[kGripper] = gripper_width;
  const toy_arm::JointVector velocities{};
  cell.set_command({positions, velocities});
  return cell.advance_time(1s);
}

// Plans from the cell's command, and runs the chunk's first step.
Event run_planned_step(WorkCell& cell, Duration& elapsed) {
  const JointState state = cell.get_command();
  PolicyInput input{.joint_positions = {state.positions.begin(), state.positions.end()},
                    .joint_velocities = {state.velocities.begin(), state.velocities.end()},
                    .tensors = {Tensor{}},
                    .task = PolicyTask{.has_permit = true},
                    .horizon = 800ms};
  toy_arm::encode_scene(cell.get_scene(), input.tensors[0]);
  Trajectory chunk;
  toy_arm::plan_chunk(input, chunk);
  toy_arm::JointVector positions{};
  toy_arm::JointVector velocities{};
  std::copy_n(&chunk.positions.at(kJointCount), kJointCount, positions.begin());
  std::copy_n(&chunk.velocities.at(kJointCount), kJointCount, velocities.begin());
  elapsed += chunk.step;
  cell.set_command({positions, velocities});
  return cell.advance_time(chunk.step);
}

TEST(WorkCellTest, PlannedPicksTakeAboutThePickDuration) {
  for (const Duration pick_duration : {2s, 4s, 60s}) {
    WorkCell cell(pick_duration, 0, Random(1));
    for (int pick = 0; pick < 20; ++pick) {
      cell.present_item();
      Duration elapsed{};
      while (run_planned_step(cell, elapsed) != Event::kPlace) {
        ASSERT_LT(elapsed, 2 * pick_duration);
      }
      // This loop reacts at once, whereas a robot needs a period and a delay, twice.
      EXPECT_NEAR(to_seconds(elapsed), to_seconds(pick_duration),
                  0.3 + 0.03 * to_seconds(pick_duration));
    }
  }
}

TEST(WorkCellTest, GraspsOnlyByClosingAtTheItem) {
  WorkCell cell(4s, 0, Random(1));
  cell.present_item();
  const toy_arm::Scene scene = cell.get_scene();
  EXPECT_FALSE(cell.is_near_item(400ms));
  EXPECT_EQ(move_tool(cell, scene.bin, toy_arm::kClosedWidth), Event::kFailedGrasp);
  EXPECT_EQ(move_tool(cell, scene.item, toy_arm::kClosedWidth), Event::kNone);
  EXPECT_FALSE(cell.is_near_item(400ms));
  EXPECT_EQ(move_tool(cell, scene.item, toy_arm::kOpenWidth), Event::kNone);
  EXPECT_TRUE(cell.is_near_item(400ms));
  EXPECT_EQ(move_tool(cell, scene.item, toy_arm::kClosedWidth), Event::kGrasp);
  EXPECT_EQ(move_tool(cell, scene.item, toy_arm::kReleaseWidth - 0.001), Event::kNone);
  EXPECT_EQ(move_tool(cell, scene.bin, toy_arm::kOpenWidth), Event::kPlace);
  EXPECT_EQ(move_tool(cell, scene.item, toy_arm::kClosedWidth), Event::kFailedGrasp);
}

TEST(WorkCellTest, AnItemIsPlacedOnlyOnceTheFingersAreClearOfIt) {
  WorkCell cell(4s, 0, Random(1));
  cell.present_item();
  const toy_arm::Scene scene = cell.get_scene();
  ASSERT_EQ(move_tool(cell, scene.item, toy_arm::kClosedWidth), Event::kGrasp);
  EXPECT_EQ(move_tool(cell, scene.bin, toy_arm::kItemWidth), Event::kNone);
  EXPECT_EQ(move_tool(cell, scene.bin, toy_arm::kReleaseWidth - 0.006), Event::kNone);
  EXPECT_EQ(move_tool(cell, scene.bin, toy_arm::kOpenWidth), Event::kPlace);
}

TEST(WorkCellTest, FingersReachAStoppedCommandWithinAFewTimeConstants) {
  WorkCell cell(4s, 0, Random(1));
  const double width = toy_arm::kItemWidth - 1e-9;
  cell.set_gripper_command(width);
  for (Duration time{}; time < 300ms; time += 5ms) {
    cell.advance_time(5ms);
  }
  EXPECT_EQ(cell.get_joint_state().positions[kGripper], width);
}

TEST(WorkCellTest, ItemIsLostOutsideTheBinButNotWithTheController) {
  WorkCell cell(4s, 0, Random(1));
  cell.present_item();
  ASSERT_EQ(move_tool(cell, cell.get_scene().item, toy_arm::kClosedWidth), Event::kGrasp);
  EXPECT_EQ(move_tool(cell, cell.get_scene().item, toy_arm::kOpenWidth), Event::kDrop);
  cell.present_item();
  ASSERT_EQ(move_tool(cell, cell.get_scene().item, toy_arm::kClosedWidth), Event::kGrasp);
  cell.stop_joints();
  EXPECT_TRUE(cell.has_gripping_force());
  EXPECT_EQ(move_tool(cell, cell.get_scene().bin, toy_arm::kOpenWidth), Event::kPlace);
}

TEST(WorkCellTest, ItemSlipsOutIfTheCommandEqualsTheMeasuredWidth) {
  WorkCell cell(4s, 0, Random(1));
  cell.present_item();
  toy_arm::Point position = cell.get_scene().item;
  ASSERT_EQ(move_tool(cell, position, toy_arm::kClosedWidth), Event::kGrasp);
  position.z += 0.1;
  EXPECT_EQ(move_tool(cell, position, toy_arm::kClosedWidth), Event::kNone);
  EXPECT_EQ(cell.get_joint_state().positions[kGripper], toy_arm::kItemWidth);
  EXPECT_EQ(move_tool(cell, position, toy_arm::kItemWidth), Event::kDrop);
}

TEST(WorkCellTest, JointsLagTheirCommand) {
  WorkCell cell(4s, 0, Random(1));
  toy_arm::JointVector positions = *toy_arm::solve_pose(cell.get_scene().bin);
  for (int tick = 0; tick < 200; ++tick) {
    positions[toy_arm::kBaseX] += 0.005;  // 1 m/s.
    cell.set_command({positions, toy_arm::JointVector{1}});
    cell.advance_time(5ms);
  }
  EXPECT_NEAR(positions[toy_arm::kBaseX] - cell.get_joint_state().positions[toy_arm::kBaseX], 0.025,
              1e-6);
}

TEST(WorkCellTest, FailureFractionOfGraspsMovesNothing) {
  WorkCell cell(4s, 0.25, Random(1));
  int failure_count = 0;
  for (int pick = 0; pick < 2000; ++pick) {
    cell.present_item();
    failure_count += move_tool(cell, cell.get_scene().item, 0.03) == Event::kFailedGrasp ? 1 : 0;
    move_tool(cell, cell.get_scene().bin, toy_arm::kOpenWidth);
  }
  EXPECT_NEAR(failure_count, 500, 60);
}

TEST(RobotClockTest, RunTimeOfADeadlineIsTheEarliestThatReachesIt) {
  Random random(1);
  for (const double drift_ppm : {-10'000.0, -37.5, 0.0, 100.0, 10'000.0}) {
    const RobotClock clock{.offset = -3s, .drift_ppm = drift_ppm};
    for (int index = 0; index < 1000; ++index) {
      const RobotTime deadline{random.draw_duration(0s, 24h)};
      const Duration run_time = clock.to_run_time(deadline);
      EXPECT_GE(clock.to_robot_time(run_time), deadline);
      EXPECT_LT(clock.to_robot_time(run_time - 1ns), deadline);
    }
    EXPECT_EQ(clock.to_run_time(RobotTime::max()), Duration::max());
  }
}

}  // namespace
}  // namespace fleetbrain::sim
