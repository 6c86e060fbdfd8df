#include "policy/simulated/toy_planner.h"

#include <gtest/gtest.h>

#include <cmath>

#include "policy/simulated/toy_scene.h"

namespace fleetbrain::toy_arm {
namespace {

constexpr Point kBin{0.5, 0, 0.5};
constexpr Point kItem{1.1, 0.6, 0.9};
// The gripper passes its target by a little, and never reverses to correct that.
constexpr double kMaxOvershoot = 0.004;

// Replans every `period` from the state that the previous chunk has reached.
class ToyPlannerTest : public testing::Test {
 protected:
  ToyPlannerTest() {
    const JointVector pose = *solve_pose(kBin);
    input.joint_positions.assign(pose.begin(), pose.end());
    input.joint_velocities.assign(kJointCount, 0);
    input.tensors.resize(1);
    input.delay = 80ms;
    input.horizon = 800ms;
  }

  void run_motion(Duration duration, Duration period = 70ms) {
    for (Duration time{}; time < duration; time += period) {
      encode_scene(scene, input.tensors[0]);
      plan_chunk(input, chunk);
      ASSERT_GE(chunk.positions.size(), 2 * kJointCount);
      for (std::size_t index = 0; index < kJointCount; ++index) {
        advance_joint(index, to_seconds(period));
      }
    }
  }

  void advance_joint(std::size_t index, double seconds) {
    EXPECT_FLOAT_EQ(chunk.positions[index], input.joint_positions[index]);
    const double velocity = chunk.velocities[index];
    const double acceleration =
        (chunk.velocities[kJointCount + index] - velocity) / to_seconds(chunk.step);
    EXPECT_LE(std::abs(velocity), get_joints()[index].max_velocity);
    EXPECT_LE(std::abs(acceleration), get_joints()[index].max_acceleration);
    input.joint_positions[index] +=
        static_cast<float>((velocity + acceleration * seconds / 2) * seconds);
    input.joint_velocities[index] += static_cast<float>(acceleration * seconds);
  }

  [[nodiscard]] double get_distance_to(const Point& point) const {
    JointVector pose{};
    std::ranges::copy(input.joint_positions, pose.begin());
    return compute_distance(compute_tool_position(pose), point);
  }

  Scene scene{.item = kItem, .bin = kBin};
  PolicyInput input;
  Trajectory chunk;
};

TEST(ToyArmTest, InverseKinematicsInvertsForwardKinematics) {
  for (const Point& target : {kBin, kItem, Point{-1, -2, 0.1}}) {
    EXPECT_LT(compute_distance(compute_tool_position(*solve_pose(target)), target), 1e-9);
  }
  EXPECT_FALSE(solve_pose({0, 0, 3}));
  EXPECT_FALSE(solve_pose({50, 0, 0.5}));
}

TEST_F(ToyPlannerTest, ClosesTheGripperOnlyAtTheItemAndWithThePermit) {
  input.task = PolicyTask{.id = "t1"};
  run_motion(3s);
  EXPECT_LT(get_distance_to(kItem), 0.002);
  EXPECT_NEAR(input.joint_positions[kGripper], kOpenWidth, 1e-4);
  input.task->has_permit = true;
  run_motion(400ms);
  EXPECT_NEAR(input.joint_positions[kGripper], kClosedWidth - kMaxOvershoot / 2, kMaxOvershoot / 2);
}

TEST_F(ToyPlannerTest, GraspContinuesWhenTheArmOvershootsTheItem) {
  const JointVector pose = *solve_pose(kItem);
  input.joint_positions.assign(pose.begin(), pose.end());
  input.joint_velocities[kBaseX] = 0.5F;
  input.task = PolicyTask{.id = "t1", .has_permit = true};
  encode_scene(scene, input.tensors[0]);
  plan_chunk(input, chunk);
  for (std::size_t index = kGripper; index < chunk.velocities.size(); index += kJointCount) {
    EXPECT_LE(chunk.velocities[index], 1e-6) << index;
  }
  EXPECT_LT(chunk.positions.back(), kItemWidth);
}

TEST_F(ToyPlannerTest, CarriesAHeldItemAndReleasesItAtTheBin) {
  input.task = PolicyTask{.id = "t1", .has_permit = true};
  run_motion(3s);
  scene.is_holding = true;
  while (get_distance_to(kBin) > 0.01 && !HasFailure()) {
    EXPECT_LT(input.joint_positions[kGripper], kItemWidth);
    run_motion(70ms);
  }
  run_motion(500ms);
  EXPECT_NEAR(input.joint_positions[kGripper], kOpenWidth + kMaxOvershoot / 2, kMaxOvershoot / 2);
}

TEST_F(ToyPlannerTest, MoveTakesTheRequestedDuration) {
  input.task = PolicyTask{.id = "t1"};
  scene.speed_fraction = compute_speed_fraction(*solve_pose(kBin), *solve_pose(kItem), 2s);
  run_motion(1700ms, 100ms);
  EXPECT_GT(get_distance_to(kItem), 0.01);
  run_motion(400ms, 100ms);
  EXPECT_LT(get_distance_to(kItem), 0.002);
}

TEST_F(ToyPlannerTest, BrakesWhenTheTaskIsWithdrawn) {
  input.task = PolicyTask{.id = "t1"};
  run_motion(300ms);
  EXPECT_GT(input.joint_velocities[kBaseX], 0.1);
  input.task.reset();
  run_motion(1s);
  EXPECT_NEAR(input.joint_velocities[kBaseX], 0, 1e-3);
  EXPECT_GT(get_distance_to(kItem), 0.1);
}

TEST_F(ToyPlannerTest, ChunkContinuesTheCommittedMotionAndSpansTheHorizon) {
  input.committed_motion = {kJointCount, 80ms, std::vector<float>(2 * kJointCount, 0),
                            std::vector<float>(2 * kJointCount, 0)};
  input.committed_motion.positions[kJointCount + kBaseX] = 0.25F;
  input.committed_motion.velocities[kJointCount + kBaseX] = 0.5F;
  for (const Duration horizon : {100ms, 780ms, 800ms, 10'000ms}) {
    input.horizon = horizon;
    plan_chunk(input, chunk);
    const auto step_count = static_cast<std::int64_t>(chunk.positions.size() / kJointCount - 1);
    EXPECT_GE(chunk.step * step_count, horizon - input.delay);
    EXPECT_LE(step_count, 11);
    EXPECT_EQ(chunk.positions[kBaseX], 0.25F);
    EXPECT_EQ(chunk.velocities[kBaseX], 0.5F);
  }
}

TEST_F(ToyPlannerTest, RefusesAnUnreachableItemAndAnotherArm) {
  input.task = PolicyTask{.id = "t1"};
  scene.item.z = 5;
  encode_scene(scene, input.tensors[0]);
  plan_chunk(input, chunk);
  EXPECT_TRUE(chunk.positions.empty());
  input.task.reset();
  input.joint_positions.pop_back();
  plan_chunk(input, chunk);
  EXPECT_TRUE(chunk.positions.empty());
}

}  // namespace
}  // namespace fleetbrain::toy_arm
