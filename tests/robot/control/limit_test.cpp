// The limits hold with steps of unequal length, and from a wrapped first measurement.
#include <gtest/gtest.h>

#include "motion/joint_limits.h"
#include "robot/control/measurement_monitor.h"
#include "robot/control/motion_limiter.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

Duration draw_step(Random& random) {
  return random.draw_bernoulli(0.2) ? random.draw_duration(100us, 20ms) : 5ms;
}

double measure_angle(MeasurementMonitor& monitor, double angle, bool is_restart) {
  monitor.add_measurement({std::array{angle}, std::array{0.0}}, is_restart);
  return monitor.get_state().positions[0];
}

TEST(UnequalStepTest, JointWithAJerkLimitStaysWithinEveryLimit) {
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    const std::array limits{random.draw_uniform(0.5, 4), random.draw_uniform(2, 30),
                            std::pow(10.0, random.draw_uniform(1, 4))};
    const std::vector<JointSpecification> joints{
        {"elbow", JointType::kRevolute, -1, 1, limits[0], limits[1], limits[2]}};
    MotionLimiter limiter(joints);
    std::array<double, 3> derivatives{};
    std::array<double, 2> target{};
    bool is_braking = false;
    for (int tick = 0; tick < 5000; ++tick) {
      if (random.draw_bernoulli(0.02)) {
        target = {random.draw_normal(), random.draw_bernoulli(0.5) ? 0 : 5 * random.draw_normal()};
        is_braking = random.draw_bernoulli(0.2);
      }
      const Duration step = draw_step(random);
      limiter.get_target().positions[0] = target[0];
      limiter.get_target().velocities[0] = target[1];
      if (is_braking) {
        limiter.set_braking_target(step);
      }
      limiter.advance_command(step);
      ASSERT_LE(std::abs(limiter.get_command().positions[0]), 1) << "seed=" << seed;
      double value = limiter.get_command().velocities[0];
      for (std::size_t index = 0; index < limits.size(); ++index) {
        ASSERT_LE(std::abs(value), limits[index] * (1 + 1e-6))
            << "seed=" << seed << " order=" << index + 1;
        value = (value - std::exchange(derivatives[index], value)) / to_seconds(step);
      }
    }
  }
}

TEST(UnequalStepTest, GripperDoesNotPassItsClosingLimit) {
  const std::vector<JointSpecification> joints{{"gripper", JointType::kGripper, 0, 0.1, 0.2, 4}};
  for (int seed = 1; seed <= 200; ++seed) {
    Random random(seed);
    MotionLimiter limiter(joints);
    limiter.reset_joint(0, random.draw_uniform(0.05, 0.06), 0);
    limiter.set_closing_limit(0, 0.05);
    for (int tick = 0; tick < 100; ++tick) {
      limiter.advance_command(draw_step(random));
    }
    ASSERT_NEAR(limiter.get_command().positions[0], 0.05, 1e-12) << "seed=" << seed;
  }
}

TEST(WrappedStartTest, FirstMeasurementIsInTheTurnOfTheRange) {
  struct Case {
    double min_position, max_position, measured_angle, expected_angle;
  };
  for (const auto& [min_position, max_position, measured_angle, expected_angle] :
       {Case{-3, 3, kFullTurn - 0.5, -0.5}, Case{0, 5.5, 5 - kFullTurn, 5}, Case{-3, 3, 3.05, 3.05},
        Case{-3, 3, kFullTurn - 3.05, -3.05}, Case{-4, 4, kFullTurn - 1, -1}, Case{-7, 7, 6, 6},
        Case{7, 9, 8 - kFullTurn, 8}, Case{0, kFullTurn, -0.001, -0.001}, Case{-7, 7, 7.5, 7.5},
        Case{0, 0, 6, 6}, Case{0, 7, -0.02, -0.02}, Case{-4, 4, 4.5, 4.5}}) {
    const std::vector<JointSpecification> joints{
        {"waist", JointType::kContinuous, min_position, max_position, 2, 4}};
    MeasurementMonitor monitor(joints);
    EXPECT_NEAR(measure_angle(monitor, measured_angle, /*is_restart=*/true), expected_angle, 1e-9);
  }
}

TEST(WrappedStartTest, ResetChangesTheTurnOnlyAfterAnUnobservedMotion) {
  const std::vector<JointSpecification> joints{{"waist", JointType::kContinuous, -3, 3, 2, 4}};
  MeasurementMonitor monitor(joints);
  measure_angle(monitor, -2.5, /*is_restart=*/true);
  EXPECT_NEAR(measure_angle(monitor, 2.5, /*is_restart=*/true), 2.5, 1e-9);
  EXPECT_NEAR(measure_angle(monitor, 3.5, /*is_restart=*/false), 3.5, 1e-9);
  EXPECT_NEAR(measure_angle(monitor, 3.5, /*is_restart=*/true), 3.5, 1e-9);
}

}  // namespace
}  // namespace fleetbrain
