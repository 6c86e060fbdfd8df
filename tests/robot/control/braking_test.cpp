// Braking along the path, and the jerk limit.
#include <gtest/gtest.h>

#include <cmath>

#include "robot/control/motion_limiter.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr Duration kTick = 5ms;

double advance_joint(MotionLimiter& limiter, double position, double velocity,
                     Duration step = kTick) {
  limiter.get_target().positions[0] = position;
  limiter.get_target().velocities[0] = velocity;
  limiter.advance_command(step);
  return limiter.get_command().positions[0];
}

double brake_joints(MotionLimiter& limiter, Duration step = kTick) {
  limiter.set_braking_target(step);
  return advance_joint(limiter, limiter.get_target().positions[0],
                       limiter.get_target().velocities[0], step);
}

TEST(BrakingTest, JointsStopTogetherOnTheirLine) {
  for (const std::optional<double> max_jerk : {std::optional<double>{}, {40}, {4000}}) {
    const std::vector<JointSpecification> joints{
        {"x", JointType::kPrismatic, -5, 5, 1.5, 2, max_jerk},
        {"y", JointType::kPrismatic, -5, 5, 1.5, 8},
        {"gripper", JointType::kGripper, 0, 0.1, 0.2, 40}};
    MotionLimiter limiter(joints);
    limiter.reset_command({std::array{0.0, 0.0, 0.05}, std::array{1.4, -0.7, -0.2}});
    const JointState command = limiter.get_command();
    for (int tick = 0; tick < 160; ++tick) {
      brake_joints(limiter);
      ASSERT_NEAR(command.positions[1], -command.positions[0] / 2, 1e-9);
      ASSERT_NEAR(command.velocities[2], 0, 1e-12);
    }
    EXPECT_EQ(command.velocities[0], 0);
    EXPECT_NEAR(command.positions[0], 0.49 + (max_jerk ? 1.4 / *max_jerk : 0), 0.005);
  }
}

TEST(BrakingTest, GripperStopsAtANearbyClosingLimit) {
  const std::vector<JointSpecification> joints{{"gripper", JointType::kGripper, 0, 0.1, 0.2, 4}};
  for (const double distance : {1e-6, 1e-5, 5e-5}) {
    MotionLimiter limiter(joints);
    limiter.reset_joint(0, 0.05 + distance, 0);
    limiter.set_closing_limit(0, 0.05);
    for (int tick = 0; tick < 10; ++tick) {
      advance_joint(limiter, 0, 0);
    }
    EXPECT_NEAR(limiter.get_command().positions[0], 0.05, 1e-12) << distance;
  }
}

TEST(JerkLimitTest, FollowsAFeasibleTargetWithoutLag) {
  const std::vector<JointSpecification> joints{{"elbow", JointType::kRevolute, -1, 1, 2, 10, 100}};
  MotionLimiter limiter(joints);
  limiter.reset_joint(0, 0, 1.6);
  for (int tick = 1; tick < 2000; ++tick) {
    const double angle = 4 * to_seconds(tick * kTick);
    const double expected = 0.4 * std::sin(angle);
    ASSERT_NEAR(advance_joint(limiter, expected, 1.6 * std::cos(angle)), expected, 1e-4) << tick;
  }
}

TEST(JerkLimitTest, StaysBelowTheSpeedOfAPlanThatExceedsTheLimit) {
  for (const double max_jerk : {2, 20, 200}) {
    for (const double planned_velocity : {0.1, -0.5, 1.5}) {
      const std::vector<JointSpecification> joints{
          {"elbow", JointType::kRevolute, -9, 9, 2.175, 3.75, max_jerk}};
      MotionLimiter limiter(joints);
      double position = 0;
      double velocity = 0;
      double max_speed = 0;
      for (int tick = 0; tick < 8000; ++tick) {
        const double change =
            std::clamp((tick < 800 ? planned_velocity : 0) - velocity, -0.015, 0.015);
        position += (velocity + change / 2) * to_seconds(kTick);
        advance_joint(limiter, position, velocity += change);
        max_speed = std::max(max_speed, std::abs(limiter.get_command().velocities[0]));
      }
      EXPECT_LE(max_speed, 1.01 * std::abs(planned_velocity)) << max_jerk;
      EXPECT_NEAR(limiter.get_command().positions[0], position, 1e-4) << max_jerk;
    }
  }
}

TEST(JerkLimitTest, ReachesAStepWithoutOvershoot) {
  for (const double max_jerk : {20, 200, 2000, 1'000'000}) {
    for (const double goal : {0.001, 0.1, 3.0}) {
      const std::vector<JointSpecification> joints{
          {"elbow", JointType::kRevolute, -9, 9, 2, 10, max_jerk}};
      MotionLimiter limiter(joints);
      for (int tick = 0; tick < 4000; ++tick) {
        ASSERT_LE(advance_joint(limiter, goal, 0), goal + 1e-6) << max_jerk;
      }
      EXPECT_NEAR(limiter.get_command().positions[0], goal, 1e-6) << max_jerk;
    }
  }
}

TEST(JerkLimitTest, ArbitraryTargetsAndBrakingStayWithinEveryLimit) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const std::array limits{1.0, random.draw_uniform(0.5, 4), random.draw_uniform(2, 30),
                            std::pow(10.0, random.draw_uniform(1, 4))};
    const std::vector<JointSpecification> joints{
        {"elbow", JointType::kRevolute, -1, 1, limits[1], limits[2], limits[3]}};
    MotionLimiter limiter(joints);
    const Duration step = seed % 2 == 0 ? 1ms : kTick;
    std::array<double, 4> derivatives{};
    std::array<double, 2> target{};
    bool is_braking = false;
    for (int tick = 0; tick < 10'000; ++tick) {
      if (random.draw_bernoulli(to_seconds(step) * 3)) {
        target = {random.draw_normal(),
                  random.draw_bernoulli(0.5) ? 0 : 1e3 * random.draw_normal()};
        is_braking = random.draw_bernoulli(0.2);
      }
      double value = is_braking ? brake_joints(limiter, step)
                                : advance_joint(limiter, target[0], target[1], step);
      for (std::size_t order = 0; order < limits.size(); ++order) {
        ASSERT_LE(std::abs(value), limits[order] * (1 + 1e-6))
            << "seed=" << seed << " order=" << order;
        value = (value - std::exchange(derivatives[order], value)) / to_seconds(step);
      }
    }
  }
}

}  // namespace
}  // namespace fleetbrain
