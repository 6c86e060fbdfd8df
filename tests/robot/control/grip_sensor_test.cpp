// What each GripSensorType allows, and what all of them guarantee.
#include <gmock/gmock.h>

#include <algorithm>

#include "robot/control/gripper_model.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;
using enum GripSensorType;

constexpr GripSensor kWidthSensor{kWidth, 0.001, 30ms};
constexpr GripSensor kSignalSensor{kHoldingSignal, 0.001, 30ms};

class GripSensorTest : public RobotFixture, public testing::WithParamInterface<GripSensor> {
 protected:
  GripSensorTest() : RobotFixture(make_gripper_options(GetParam())) {}

  void SetUp() override {
    cluster.arm_goal = 0;
    cluster.permit_duration = 60s;
    cluster.measure_joints = [this](const JointTarget& state) {
      model.measure_joints(state, cluster.get_core());
    };
    RobotFixture::SetUp();
    cluster.assign_task("t1");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }

  void lift_item(const std::optional<GripperModel::Item>& item, double command = 0) {
    model.item = item;
    obtain_permit();
    ASSERT_NEAR(move_gripper(command), command, 1e-4);
    cluster.arm_goal += 0.5;
    cluster.run_for(1s);
  }

  void expect_no_second_grasp(double release_width) {
    const double open_width = move_gripper(release_width);
    EXPECT_NEAR(move_gripper(0), open_width, 1e-6);
    EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kPermitSpent);
    EXPECT_THAT(cluster.get_status().refusal, HasSubstr("item_released"));
  }

  void start_next_attempt() {
    ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kPicked));
    cluster.assign_task("t2");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }

  GripperModel model{
      .offset = -0.0003, .step = 0.00033, .delay_tick_count = 2, .poll_tick_count = 4};
};

TEST_P(GripSensorTest, ItemThatNearlyFillsTheGripperSpendsThePermit) {
  lift_item({{0.0785}}, 0.076);
  expect_no_second_grasp(kOpenWidth);
}

TEST_P(GripSensorTest, ThinItemThatSlipsOutSpendsThePermit) {
  lift_item({{0.002}});
  model.item.reset();
  expect_no_second_grasp(0.02);
}

TEST_P(GripSensorTest, SoftItemThatSlipsOutDuringTheClosingSpendsThePermit) {
  model.item = {.width = 0.078, .compliance = 0.4, .creep_gain = 0.5};
  obtain_permit();
  cluster.gripper_goal = 0;
  cluster.arm_goal += 0.5;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width < 0.005; }));
  model.item.reset();
  cluster.run_for(1s);
  expect_no_second_grasp(kOpenWidth);
}

TEST_P(GripSensorTest, ResetAndRestartKeepTheCommandOnAnItemThatCreeps) {
  lift_item({{.width = 0.05, .compliance = 0.4, .creep_gain = 0.002}});
  cluster.get_core().reset_motion();
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
  model.item = {.width = 0.03};
  cluster.reboot_robot();
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kInterrupted);
}

TEST_P(GripSensorTest, RestartKeepsTheCommandOnAnItemThatCreepsBelowTheResolution) {
  lift_item({{0.004}});
  model.item = {.width = 0.001};
  cluster.run_for(1s);
  cluster.reboot_robot();
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
}

TEST_P(GripSensorTest, WideningAfterAPlacedItemKeepsTheNextPermit) {
  lift_item({{0.03}});
  move_gripper(0.05);
  start_next_attempt();
  obtain_permit();
  cluster.arm_goal = 0;
  move_gripper(kOpenWidth);
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
  EXPECT_EQ(cluster.get_status().refusal, "");
}

TEST_P(GripSensorTest, ItemOfAnEarlierAttemptSpendsThePermitUnderWhichItMoves) {
  lift_item({{0.03}});
  start_next_attempt();
  ASSERT_TRUE(cluster.get_core().request_permit());
  cluster.arm_goal = 0;
  cluster.run_for(1s);
  expect_no_second_grasp(0.05);
}

INSTANTIATE_TEST_SUITE_P(AllTypes, GripSensorTest,
                         testing::Values(GripSensor{}, GripSensor{kNone}, kWidthSensor,
                                         kSignalSensor));

using DeclaredSensorTest = GripSensorTest;

TEST_P(DeclaredSensorTest, FingersMayAdjustTheirOpeningDuringTheApproach) {
  EXPECT_NEAR(move_gripper(0.07), 0.07, 1e-4);
  lift_item({{0.04}}, 0.055);
  move_gripper(0.061);
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
}

TEST_P(DeclaredSensorTest, EmptyGraspMayBeRepeated) {
  lift_item(std::nullopt);
  move_gripper(kOpenWidth);
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
}

TEST_P(DeclaredSensorTest, ContactBeforeThePermitReopensTheFingers) {
  model.item = {.width = 0.075};
  EXPECT_GT(move_gripper(0.05), 0.075);
  EXPECT_THAT(cluster.get_status().refusal, HasSubstr("rule approach_contact"));
  EXPECT_GT(std::ranges::min(cluster.ticks, {}, &TickRecord::gripper_width).gripper_width,
            0.075 - 2 * GetParam().resolution);
}

INSTANTIATE_TEST_SUITE_P(WidthAndSignal, DeclaredSensorTest,
                         testing::Values(kWidthSensor, kSignalSensor));

using SignalWithoutWidthTest = GripSensorTest;

TEST_P(SignalWithoutWidthTest, FingersDoNotNarrowWithoutAPermit) {
  EXPECT_EQ(move_gripper(0.05), kOpenWidth);
  EXPECT_THAT(cluster.get_status().refusal, HasSubstr("rule no_sensor"));
}

INSTANTIATE_TEST_SUITE_P(Signal, SignalWithoutWidthTest,
                         testing::Values(GripSensor{kHoldingSignal}));

using UndeclaredSensorTest = GripSensorTest;

TEST_P(UndeclaredSensorTest, PolledWidthDoesNotStopAClosing) {
  model.poll_tick_count = 30;
  cluster.arm_goal = 2;
  lift_item({{0.02}});
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kGrasping);
}

TEST_P(UndeclaredSensorTest, OpeningThatLeavesTheFingersLoadedIsUndoneAfterTheExpiry) {
  cluster.permit_duration = 2s;
  lift_item({{0.05}});
  move_gripper(0.02);
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
}

TEST_P(UndeclaredSensorTest, ItemThatSlipsOutForbidsANarrowerGrasp) {
  lift_item({{0.06}}, 0.05);
  model.item.reset();
  // The fingers may return to their narrowest command, which includes the plan's overshoot.
  expect_no_second_grasp(
      std::ranges::min(cluster.ticks, {}, &TickRecord::gripper_width).gripper_width);
}

INSTANTIATE_TEST_SUITE_P(Default, UndeclaredSensorTest, testing::Values(GripSensor{}));

TEST(HoldingSignalTest, SignalThatIsNeverSetProvesNothing) {
  ScriptedCluster cluster(make_gripper_options(kSignalSensor));
  cluster.permit_duration = 60s;
  cluster.assign_task("t1");
  ASSERT_TRUE(cluster.run_until([&] { return cluster.get_core().request_permit(); }));
  EXPECT_FALSE(cluster.get_core().set_holding_signal(kArmJoint, false));
  cluster.gripper_goal = 0;
  cluster.run_for(2s);
  cluster.gripper_goal = kOpenWidth;
  EXPECT_TRUE(cluster.run_until(PickState::kPermitSpent));
}

TEST(GripSensorOptionsTest, InvalidValuesAreNamed) {
  const std::pair<GripSensor, const char*> cases[] = {
      {{kWidth, 0.33}, "grip_sensor.resolution=0.33"},
      {{kWidth, std::nan("")}, "grip_sensor.resolution=nan"},
      {{kHoldingSignal, 0, -1ms}, "grip_sensor.latency=-1"},
      {{kUndeclared, 0.001}, "its type is neither"}};
  for (const auto& [sensor, expected_text] : cases) {
    const Result<> result = validate_robot_options(make_gripper_options(sensor));
    ASSERT_FALSE(result) << expected_text;
    EXPECT_THAT(result.error().message, HasSubstr(expected_text));
  }
  RobotOptions options = make_test_options();
  options.joints[kArmJoint].grip_sensor = kWidthSensor;
  EXPECT_THAT(validate_robot_options(options).error().message, HasSubstr("not a gripper"));
}

}  // namespace
}  // namespace fleetbrain
