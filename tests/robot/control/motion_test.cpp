#include <gtest/gtest.h>

#include <cmath>

#include "motion/interpolation.h"
#include "robot/control/motion_limiter.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr Duration kTick = 5ms;
constexpr double kStep = to_seconds(kTick);

class MotionLimiterTest : public testing::Test {
 protected:
  double advance_to(double position, double velocity) {
    limiter.get_target().positions[0] = position;
    limiter.get_target().velocities[0] = velocity;
    limiter.advance_command(kTick);
    return limiter.get_command().positions[0];
  }

  const std::vector<JointSpecification> joints{{"elbow", JointType::kRevolute, -1, 1, 2, 10}};
  MotionLimiter limiter{joints};
};

TEST_F(MotionLimiterTest, FollowsAFeasibleTargetWithoutLag) {
  for (int tick = 1; tick < 2000; ++tick) {
    const double angle = 4 * tick * kStep;
    const double expected = 0.4 * (1 - std::cos(angle));
    ASSERT_NEAR(advance_to(expected, 1.6 * std::sin(angle)), expected, 1e-5) << tick;
  }
}

TEST_F(MotionLimiterTest, ReachesAStepWithoutOvershoot) {
  double position = 0;
  for (int tick = 0; tick < 200; ++tick) {
    position = advance_to(0.5, 0);
    ASSERT_LE(position, 0.5 + 1e-4);
  }
  EXPECT_NEAR(position, 0.5, 1e-9);
}

TEST_F(MotionLimiterTest, ArbitraryTargetsStayWithinEveryLimit) {
  Random random(1);
  std::array<double, 2> target{};
  double position = 0;
  double velocity = 0;
  for (int tick = 0; tick < 500'000; ++tick) {
    if (random.draw_bernoulli(0.01)) {
      const double scale = std::pow(10.0, random.draw_uniform(-2, 3));
      target = {scale * random.draw_normal(),
                random.draw_bernoulli(0.5) ? 0 : 1e38 * (tick % 3 - 1)};
    }
    const double next_position = advance_to(target[0], target[1]);
    const double next_velocity = (next_position - position) / kStep;
    ASSERT_LE(std::abs(next_position), 1);
    ASSERT_LE(std::abs(next_velocity), 2 + 1e-9);
    ASSERT_LE(std::abs(next_velocity - velocity) / kStep, 10 + 1e-6) << tick;
    position = next_position;
    velocity = next_velocity;
  }
}

TEST_F(MotionLimiterTest, JointOutsideItsRangeMovesOnlyInward) {
  const double position = 1.5;
  const double velocity = 0;
  limiter.reset_command({{&position, 1}, {&velocity, 1}});
  EXPECT_EQ(advance_to(2, 0), 1.5);
  EXPECT_NEAR(advance_to(0, 0), 1.5 - 10 * kStep * kStep / 2, 1e-12);
}

TEST(InterpolationTest, ReproducesACubicPolynomial) {
  const Trajectory trajectory{1, 1s, {0, 1, 8}, {0, 3, 12}};
  double position = 0;
  double velocity = 0;
  for (const double time : {0.0, 0.3, 1.0, 1.7, 2.0}) {
    sample_trajectory(trajectory, from_seconds(time), {{&position, 1}, {&velocity, 1}});
    EXPECT_NEAR(position, time * time * time, 1e-9);
    EXPECT_NEAR(velocity, 3 * time * time, 1e-9);
  }
  EXPECT_EQ(get_valid_duration(trajectory), 2s);
}

TEST(InterpolationTest, EstimatedVelocitiesDoNotOvershootAWaypoint) {
  Trajectory trajectory{1, 100ms, {0, 0, 1, 1.01F, 1.01F}, {}};
  estimate_missing_velocities(trajectory);
  double previous_position = 0;
  for (Duration time{}; time < 500ms; time += 1ms) {
    double position = 0;
    double velocity = 0;
    sample_trajectory(trajectory, time, {{&position, 1}, {&velocity, 1}});
    ASSERT_GE(position, previous_position - 1e-7);
    previous_position = position;
  }
  EXPECT_EQ(get_valid_duration(trajectory), Duration::max());
}

}  // namespace
}  // namespace fleetbrain
