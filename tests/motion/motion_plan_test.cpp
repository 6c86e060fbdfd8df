#include "motion/motion_plan.h"

#include <gmock/gmock.h>

#include <array>

namespace fleetbrain {
namespace {

using testing::DoubleNear;
using testing::ElementsAre;

constexpr RobotTime kStart{100s};

// For 1 s, the joints move at 1 and -0.5 rad/s, and the gripper opens at 0.04 m/s.
class MotionPlanTest : public testing::Test {
 protected:
  MotionPlanTest() {
    constexpr std::array kVelocities{1.0F, -0.5F, 0.04F};
    plan.clear_knots(joints.size());
    plan.append_knot(kStart, std::array<float, 3>{}, kVelocities);
    plan.append_knot(kStart + 1s, kVelocities, kVelocities);
  }

  void expect_positions(Duration time, const std::vector<double>& expected) const {
    JointSample sample(joints.size());
    plan.sample_state(kStart + time, sample.get_target());
    EXPECT_THAT(sample.positions, testing::Pointwise(DoubleNear(1e-6), expected)) << time.count();
  }

  std::vector<JointSpecification> joints{{"shoulder", JointType::kRevolute, -9, 9, 2, 10},
                                         {"elbow", JointType::kRevolute, -9, 9, 2, 10},
                                         {"gripper", JointType::kGripper, 0, 0.08, 0.2, 4}};
  MotionPlan plan;
};

TEST_F(MotionPlanTest, InterpolatesBetweenKnotsAndHoldsOutsideThem) {
  expect_positions(-1s, {0, 0, 0});
  expect_positions(250ms, {0.25, -0.125, 0.01});
  expect_positions(2s, {1, -0.5, 0.04});
}

TEST_F(MotionPlanTest, ArmJointsStopTogetherAndTheGripperByItself) {
  plan.splice_braking(joints, kStart + 500ms);
  EXPECT_EQ(plan.find_rest_time(joints), kStart + 600ms);
  expect_positions(1s, {0.55, -0.275, 0.0202});
  plan.splice_braking(joints, kStart + 2s);
  EXPECT_EQ(plan.find_rest_time(joints), kStart + 600ms);
}

TEST_F(MotionPlanTest, SpliceKeepsTheEarlierMotionAndSkipsTheTrimmedPart) {
  const Trajectory chunk{3, 1s, {2, 0, 0, 3, 0, 0}, {1, 0, 0, 1, 0, 0}};
  plan.splice_chunk(chunk, kStart + 400ms, kStart + 500ms);
  expect_positions(500ms - 1ns, {0.5, -0.25, 0.02});
  expect_positions(500ms, {2.1, 0, 0});
  plan.erase_before(kStart + 900ms);
  EXPECT_THAT(plan.get_times(), ElementsAre(kStart + 500ms, kStart + 1400ms));
  expect_positions(900ms, {2.5, 0, 0});
}

TEST_F(MotionPlanTest, ContinuityToleratesWhatTheLimitsSpanIn10Ms) {
  const auto is_continued = [&](float position, float velocity) {
    const Trajectory chunk{3, 1s, {position, -0.25F, 0.02F}, {velocity, -0.5F, 0.04F}};
    return plan.is_continued_by(joints, chunk, kStart + 500ms, kStart + 500ms);
  };
  EXPECT_TRUE(is_continued(0.519F, 1.09F));
  EXPECT_FALSE(is_continued(0.521F, 1));
  EXPECT_FALSE(is_continued(0.5F, 1.11F));
}

}  // namespace
}  // namespace fleetbrain
