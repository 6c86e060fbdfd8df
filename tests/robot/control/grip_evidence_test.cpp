// The gate must not take an ended permit, an old command or an unmeasured width as evidence.
#include <gmock/gmock.h>

#include "robot/control/gripper_model.h"
#include "robot/picks/outcome_journal.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using enum GripSensorType;

constexpr GripSensor kWidthSensor{kWidth, 0.001, 170ms};
constexpr GripSensor kSignalSensor{kHoldingSignal, 0.001, 170ms};
constexpr GripSensor kSignalWithoutWidth{kHoldingSignal, 0, 170ms};
constexpr double kItemWidth = 0.05;

class GripEvidenceTest : public RobotFixture, public testing::WithParamInterface<GripSensor> {
 protected:
  GripEvidenceTest() : RobotFixture(make_gripper_options(GetParam())) {}

  void SetUp() override {
    cluster.arm_goal = 0;
    cluster.permit_duration = 60s;
    cluster.measure_joints = [this](const JointTarget& state) {
      if (is_driver_ready) {
        model.measure_joints(state, cluster.get_core());
      }
      state.positions[kGripperJoint] = constant_width.value_or(state.positions[kGripperJoint]);
      state.velocities[kGripperJoint] = measured_velocity;
      state.positions[kArmJoint] += is_arm_measurement_valid ? 0 : std::nan("");
    };
    RobotFixture::SetUp();
    cluster.assign_task("t1");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }

  // Returns while the fingers are closing.
  void start_closing(double end_width) {
    obtain_permit();
    cluster.gripper_goal = 0;
    ASSERT_TRUE(cluster.run_until([&] { return get_command() < end_width; }));
  }

  void grasp_item(double command) {
    model.item = {.width = kItemWidth};
    obtain_permit();
    ASSERT_NEAR(move_gripper(command), command, 1e-4);
  }

  // Returns the gripper's command.
  double run_tick() {
    const std::size_t tick_count = cluster.ticks.size();
    cluster.run_until([&] { return cluster.ticks.size() > tick_count; });
    return get_command();
  }

  proto::Outcome::Kind report_failure() {
    EXPECT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
    run_tick();
    EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kIdle);
    cluster.run_for(2s);
    return cluster.saved_outcomes.at(0).kind();
  }

  [[nodiscard]] double get_command() const { return cluster.ticks.back().gripper_width; }

  GripperModel model{.delay_tick_count = 10};
  std::optional<double> constant_width;
  double measured_velocity = 0;
  bool is_arm_measurement_valid = true;
  bool is_driver_ready = true;
};

TEST_P(GripEvidenceTest, FailureDuringAClosingOntoAnItemIsUnknownAndKeepsTheGrip) {
  model.item = {.width = kItemWidth};
  start_closing(kItemWidth - 0.002);
  EXPECT_EQ(report_failure(), proto::Outcome::KIND_UNKNOWN);
  const double command = get_command();
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), command, 1e-4);
}

TEST_P(GripEvidenceTest, FailureWithEmptyFingersAtRestIsSaved) {
  obtain_permit();
  move_gripper(0);
  EXPECT_EQ(report_failure(), proto::Outcome::KIND_FAILED);
}

TEST_P(GripEvidenceTest, RestartsKeepTheGripOfAnEndedAttemptBeforeTheFirstSignal) {
  grasp_item(0.02);
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kUnknown));
  constant_width = kItemWidth;
  for (int restart = 0; restart < 2; ++restart) {
    cluster.run_for(1s);
    is_driver_ready = false;
    cluster.reboot_robot();
    EXPECT_NEAR(run_tick(), 0.02, 1e-3);
    is_driver_ready = true;
  }
}

TEST_P(GripEvidenceTest, FailureAsThePermitIsSpentIsSaved) {
  cluster.permit_duration = 400ms;
  start_closing(0.07);
  ASSERT_TRUE(cluster.run_until(PickState::kPermitSpent));
  EXPECT_EQ(report_failure(), proto::Outcome::KIND_FAILED);
}

TEST_P(GripEvidenceTest, ResetKeepsTheNewestClosingCommand) {
  model.item = {.width = kItemWidth};
  start_closing(kItemWidth - 0.002);
  const double command = get_command();
  cluster.get_core().reset_motion();
  EXPECT_EQ(run_tick(), command);
}

TEST_P(GripEvidenceTest, ResetAndRestartKeepAClosingThatEndedDuringInvalidMeasurements) {
  model.item = {.width = kItemWidth};
  start_closing(kItemWidth);
  is_arm_measurement_valid = false;
  cluster.run_for(300ms);
  const double command = get_command();
  cluster.get_core().reset_motion();
  EXPECT_EQ(run_tick(), command);
  is_arm_measurement_valid = true;
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), command, 1e-4);
}

TEST_P(GripEvidenceTest, MeasuredVelocityStartsNoClosing) {
  measured_velocity = -0.2;
  cluster.get_core().reset_motion();
  EXPECT_EQ(run_tick(), kOpenWidth);
  cluster.reboot_robot();
  EXPECT_EQ(run_tick(), kOpenWidth);
}

TEST_P(GripEvidenceTest, ClosingDoesNotResumeAfterTheOutcomeAndALoopStall) {
  start_closing(kItemWidth);
  const double command = get_command();
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kUnknown));
  cluster.runs_ticks = false;
  cluster.run_for(2s);
  cluster.runs_ticks = true;
  EXPECT_EQ(run_tick(), command);
}

INSTANTIATE_TEST_SUITE_P(AllTypes, GripEvidenceTest,
                         testing::Values(GripSensor{}, GripSensor{kNone}, kWidthSensor,
                                         kSignalSensor));

using SensorEvidenceTest = GripEvidenceTest;

TEST_P(SensorEvidenceTest, ContactAfterAnEarlierPickAllowsNoClosing) {
  grasp_item(0);
  const double open_width = move_gripper(0.06);
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kPicked));
  cluster.assign_task("t2");
  cluster.run_for(500ms);
  model.item = {.width = open_width + 0.004};
  cluster.run_for(500ms);
  EXPECT_GT(move_gripper(0), open_width - 1e-4);
  EXPECT_THAT(cluster.get_status().refusal, testing::HasSubstr("refused by rule"));
  ASSERT_TRUE(cluster.get_core().request_permit());
  EXPECT_NEAR(move_gripper(0), 0, 1e-4);
}

TEST_P(SensorEvidenceTest, ContactAfterTheReleaseOfARestoredGripAllowsNoClosing) {
  grasp_item(0);
  cluster.reboot_robot();
  const double open_width = move_gripper(0.06);
  model.item = {.width = open_width + 0.004};
  cluster.run_for(500ms);
  EXPECT_GT(move_gripper(0), open_width - 1e-4);
  EXPECT_THAT(cluster.get_status().refusal, testing::HasSubstr("rule interrupted"));
}

TEST_P(SensorEvidenceTest, RestartsDoNotPermitAContactAfterAnEmptyClosing) {
  cluster.permit_duration = 1s;
  obtain_permit();
  const double command = move_gripper(kItemWidth - 0.01);
  model.item = {.width = kItemWidth};
  for (int restart = 0; restart < 2; ++restart) {
    cluster.run_for(500ms);
    cluster.reboot_robot();
    EXPECT_GT(move_gripper(0), command - 1e-4);
    EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kInterrupted);
  }
}

TEST_P(SensorEvidenceTest, FailureDuringAnEmptyClosingIsSaved) {
  start_closing(kItemWidth);
  EXPECT_EQ(report_failure(), proto::Outcome::KIND_FAILED);
}

TEST_P(SensorEvidenceTest, RestartDoesNotCloseFingersThatAreOpenWithinTheResolution) {
  model.offset = 0.0009;
  cluster.run_for(100ms);
  grasp_item(0);
  model = {.offset = -0.0009};
  constant_width = kOpenWidth + model.offset;
  cluster.reboot_robot();
  EXPECT_GE(run_tick(), *constant_width);
}

TEST_P(SensorEvidenceTest, ShutdownReportsADeferredFailureAsUnknown) {
  start_closing(kItemWidth);
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  cluster.runs_ticks = false;
  cluster.get_core().return_unused_permit();
  cluster.run_for(1s);
  EXPECT_EQ(cluster.saved_outcomes.at(0).kind(), proto::Outcome::KIND_UNKNOWN);
}

TEST_P(SensorEvidenceTest, AttemptStaysInTheJournalUntilItsContactIsKnown) {
  start_closing(0.074);
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kUnknown));
  cluster.run_for(10ms);
  model = {};
  cluster.reboot_robot();
  EXPECT_LT(run_tick(), kOpenWidth);
  EXPECT_EQ(cluster.ticks.back().pick_state, PickState::kInterrupted);
}

TEST_P(SensorEvidenceTest, CommittedMotionHasNoClosingUnderASpentPermit) {
  grasp_item(0);
  cluster.arm_goal = 0.5;
  cluster.run_for(1s);
  const double open_width = move_gripper(0.06);
  ASSERT_NEAR(move_gripper(0), open_width, 1e-6);
  const MotionPlan plan =
      decode_committed_motion(cluster.find_messages(kRequestCase).back().message.chunk_request());
  EXPECT_NEAR(plan.get_knots().positions.back(), open_width, 1e-6);
}

TEST_P(SensorEvidenceTest, RestartKeepsTheGripAfterASensorDropout) {
  cluster.permit_duration = 1s;
  grasp_item(0);
  cluster.run_for(2s);
  model.item.reset();
  cluster.run_for(1s);
  model.item = {.width = kItemWidth};
  cluster.run_for(1s);
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(WidthAndSignal, SensorEvidenceTest,
                         testing::Values(kWidthSensor, kSignalSensor));

using NarrowApproachTest = GripEvidenceTest;

TEST_P(NarrowApproachTest, ResetDoesNotCloseFingersThatAreWiderThanAtThePermit) {
  ASSERT_LT(move_gripper(kItemWidth + 0.004), kOpenWidth);
  ASSERT_TRUE(cluster.run_until([&] { return get_command() < kItemWidth + 0.005; }));
  cluster.run_for(500ms);
  grasp_item(0);
  constant_width = kOpenWidth;
  cluster.get_core().reset_motion();
  EXPECT_NEAR(run_tick(), kOpenWidth, 1e-4);
}

TEST_P(NarrowApproachTest, ResetDoesNotCloseFingersThatAreWiderThanAtTheirLastRest) {
  grasp_item(0.062);
  move_gripper(0);
  constant_width = 0.07;
  cluster.get_core().reset_motion();
  EXPECT_NEAR(run_tick(), 0.07, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(Declared, NarrowApproachTest, testing::Values(kWidthSensor));

using WidthOffsetTest = GripEvidenceTest;

TEST_P(WidthOffsetTest, FailureWithEmptyFingersAndAWidthOffsetIsSaved) {
  model.offset = 0.003;
  start_closing(1e-5);
  cluster.run_for(300ms);
  EXPECT_EQ(report_failure(), proto::Outcome::KIND_FAILED);
}

INSTANTIATE_TEST_SUITE_P(Default, WidthOffsetTest, testing::Values(GripSensor{}));

using ConstantWidthTest = GripEvidenceTest;

TEST_P(ConstantWidthTest, ResetKeepsTheCommand) {
  constant_width = 0;
  cluster.reboot_robot();
  ASSERT_NEAR(move_gripper(kOpenWidth), kOpenWidth, 1e-4);
  cluster.run_for(2s);
  cluster.get_core().reset_motion();
  EXPECT_NEAR(run_tick(), kOpenWidth, 1e-4);
}

TEST_P(ConstantWidthTest, RestartDoesNotTightenTheGrip) {
  constant_width = 0;
  cluster.run_for(100ms);
  grasp_item(0.04);
  const double command =
      std::ranges::min(cluster.ticks, {}, &TickRecord::gripper_width).gripper_width;
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), command, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(WithoutWidth, ConstantWidthTest,
                         testing::Values(GripSensor{}, GripSensor{kNone}, kSignalWithoutWidth));

using UnmeasuredWidthTest = GripEvidenceTest;

TEST_P(UnmeasuredWidthTest, StartWithAWidthOfZeroDoesNotCloseTheFingers) {
  constant_width = 0;
  cluster.run_for(100ms);
  obtain_permit();
  cluster.reboot_robot();
  EXPECT_EQ(run_tick(), kOpenWidth);
  cluster.journal.clear();
  cluster.reboot_robot();
  EXPECT_EQ(run_tick(), kOpenWidth);
}

TEST_P(UnmeasuredWidthTest, RestartKeepsTheGripAlthoughTheDriverPassesTheOpenWidth) {
  model.feedback = GripperModel::Feedback::kEcho;
  grasp_item(0);
  constant_width = kOpenWidth;
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
  ASSERT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kUnknown));
  cluster.run_for(1s);
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
}

TEST_P(UnmeasuredWidthTest, StaleRecordClosesNoFingersWhoseDriverPassesZeroAtEachBoot) {
  const auto restart_robot = [&] {
    is_driver_ready = false;
    constant_width = 0;
    cluster.reboot_robot();
    const double command = run_tick();
    constant_width.reset();
    is_driver_ready = true;
    return command;
  };
  model.feedback = GripperModel::Feedback::kEcho;
  restart_robot();
  cluster.assign_task("t2");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  grasp_item(0);
  move_gripper(0.06);
  mark_grip_record_stale(cluster.journal);
  EXPECT_GE(restart_robot(), 0.06 - 1e-4);
}

TEST_P(UnmeasuredWidthTest, RestartsKeepAFullClosingThatTheJournalHasMissed) {
  model.feedback = GripperModel::Feedback::kEcho;
  model.item = {.width = kItemWidth};
  obtain_permit();
  cluster.is_disk_working = false;
  ASSERT_NEAR(move_gripper(0), 0, 1e-4);
  constant_width = 0;
  cluster.is_disk_working = true;
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
  ASSERT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kUnknown));
  cluster.run_for(1s);
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(Declared, UnmeasuredWidthTest,
                         testing::Values(GripSensor{kNone}, kSignalWithoutWidth));

using OldRecordTest = GripEvidenceTest;

TEST_P(OldRecordTest, RestartDoesNotCloseFingersThatHaveReleasedTheItem) {
  grasp_item(0);
  cluster.is_disk_working = false;
  const double open_width = move_gripper(kItemWidth + 0.006);
  cluster.is_disk_working = true;
  cluster.reboot_robot();
  EXPECT_NEAR(move_gripper(0), open_width, 1e-4);
  EXPECT_THAT(cluster.get_status().refusal, testing::HasSubstr("rule interrupted"));
  ASSERT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kPicked));
  cluster.assign_task("t2");
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  grasp_item(0);
}

TEST_P(OldRecordTest, RestartKeepsTheGripOnAnItemThatHasSpreadTheFingers) {
  grasp_item(0);
  cluster.run_for(1s);
  model.item = {.width = kItemWidth + 0.02};
  cluster.run_for(100ms);
  cluster.reboot_robot();
  EXPECT_NEAR(run_tick(), 0, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(WidthOrSignal, OldRecordTest,
                         testing::Values(GripSensor{}, kWidthSensor, kSignalSensor,
                                         kSignalWithoutWidth));

}  // namespace
}  // namespace fleetbrain
