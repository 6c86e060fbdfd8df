// Each KnownIssueTest shows an entry of docs/known_issues.md, and fails once that is fixed.
#include <gtest/gtest-spi.h>

#include <algorithm>

#include "robot/control/gripper_model.h"
#include "robot/robot_fixture.h"
#include "robot/session/frame_tracker.h"

namespace fleetbrain {
namespace {

class GripKnownIssueTest : public RobotFixture {
 protected:
  explicit GripKnownIssueTest(const GripSensor& sensor = {})
      : RobotFixture(make_gripper_options(sensor)) {}

  void SetUp() override {
    cluster.arm_goal = 0;
    cluster.permit_duration = 60s;
    cluster.measure_joints = [this](const JointTarget& state) {
      model.measure_joints(state, cluster.get_core());
    };
    RobotFixture::SetUp();
    cluster.assign_task("task");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
    obtain_permit();
  }

  void move_arm() {
    cluster.arm_goal += 0.5;
    cluster.run_for(1s);
  }

  GripperModel model;
};

// See journal/open/limit_two_items_in_one_gripper.md.
TEST_F(GripKnownIssueTest, EchoedWidthHidesTheExchangeOfAnItem) {
  model.feedback = GripperModel::Feedback::kEcho;
  model.item = {.width = 0.06};
  ASSERT_NEAR(move_gripper(0.05), 0.05, 1e-4);
  move_arm();
  model.item = {.width = 0.02};
  move_gripper(0.01);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(model.sample.is_holding) << "second item", "second item");
}

// See journal/open/limit_presumed_release.md.
TEST_F(GripKnownIssueTest, WideningOfEmptyFingersSpendsThePermit) {
  ASSERT_NEAR(move_gripper(0.056), 0.056, 1e-4);
  move_arm();
  move_gripper(kOpenWidth);
  const double width = move_gripper(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(width, 0, 1e-4) << "refused grasp", "refused grasp");
}

class RestartWidthTest : public GripKnownIssueTest {
 protected:
  using GripKnownIssueTest::GripKnownIssueTest;

  // Returns the command after a restart, before which the fingers were moved to `width`.
  double restart_at_width(double width) {
    model.width = model.sample.width = width;
    model.servo_gain = 0;
    cluster.is_link_up = false;
    cluster.reboot_robot();
    cluster.run_for(100ms);
    return cluster.ticks.back().gripper_width;
  }
};

TEST_F(RestartWidthTest, FingersThatWerePartlyOpenedByHandStayOpen) {
  model.item = {.width = 0.04};
  ASSERT_NEAR(move_gripper(0.02), 0.02, 1e-4);
  model.item.reset();
  const double width = restart_at_width(0.06);
  EXPECT_NEAR(width, 0.06, 1e-4);
  EXPECT_TRUE(cluster.run_until(PickState::kInterrupted));
}

TEST_F(RestartWidthTest, FingersThatWereFullyOpenedByHandRepeatNoShortClosing) {
  ASSERT_NEAR(move_gripper(0.076), 0.076, 1e-4);
  const double width = restart_at_width(kOpenWidth);
  EXPECT_NEAR(width, kOpenWidth, 1e-4);
}

// A disk that fails before a reboot leaves the same file.
TEST_F(RestartWidthTest, OldJournalDoesNotCloseTheFingers) {
  model.item = {.width = 0.04};
  ASSERT_NEAR(move_gripper(0.02), 0.02, 1e-4);
  const std::string old_journal = cluster.journal;
  ASSERT_NEAR(move_gripper(0.06), 0.06, 1e-4);
  cluster.journal = old_journal;
  const double width = restart_at_width(0.06);
  EXPECT_NEAR(width, 0.06, 1e-4);
  EXPECT_TRUE(cluster.run_until(PickState::kInterrupted));
}

class MeasuredRestartWidthTest : public RestartWidthTest {
 protected:
  MeasuredRestartWidthTest() : RestartWidthTest({GripSensorType::kWidth}) {}
};

TEST_F(MeasuredRestartWidthTest, ClosingThatARestartHasCompletedIsNotRepeated) {
  model.servo_gain = 0;  // The journal has the command before the fingers have followed it.
  ASSERT_NEAR(move_gripper(0.076), 0.076, 1e-4);
  ASSERT_NEAR(restart_at_width(kOpenWidth), 0.076, 1e-4);
  model.servo_gain = 1;
  ASSERT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kUnknown));
  cluster.run_for(500ms);
  EXPECT_NEAR(restart_at_width(kOpenWidth), kOpenWidth, 1e-4);
}

TEST_F(MeasuredRestartWidthTest, FingersOpenedToTheWidthOfALostItemStayOpen) {
  model.item = {.width = 0.04};
  ASSERT_NEAR(move_gripper(0.02), 0.02, 1e-4);
  cluster.run_for(1s);
  model.item.reset();
  cluster.run_for(1s);
  EXPECT_NEAR(restart_at_width(0.04), 0.04, 1e-4);
}

// See journal/open/limit_old_or_lost_journal.md.
using RestartKnownIssueTest = RestartWidthTest;
TEST_F(RestartKnownIssueTest, LostJournalLosesTheGrip) {
  model.item = {.width = 0.04};
  ASSERT_NEAR(move_gripper(0.02), 0.02, 1e-4);
  cluster.journal.clear();
  const double width = restart_at_width(0.04);
  EXPECT_NONFATAL_FAILURE(EXPECT_NEAR(width, 0.02, 1e-4) << "lost grip", "lost grip");
}

class LatencyKnownIssueTest : public GripKnownIssueTest {
 protected:
  LatencyKnownIssueTest() : GripKnownIssueTest({GripSensorType::kWidth, 2e-4, 170ms}) {
    model.delay_tick_count = 170ms / make_test_options().tick_period;
  }
};

// See journal/open/limit_old_or_lost_journal.md.
TEST_F(LatencyKnownIssueTest, RestartDuringAnOpeningNarrowsTheCommandButGripsNothing) {
  model.item = {.width = 0.03};
  move_gripper(0.02);
  cluster.gripper_goal = kOpenWidth;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width > 0.055; }));
  cluster.reboot_robot();
  cluster.ticks.clear();
  cluster.run_for(1s);
  const double width =
      std::ranges::min(cluster.ticks, {}, &TickRecord::gripper_width).gripper_width;
  EXPECT_GE(width, model.item->width);
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(width, 0.05) << "narrower command", "narrower command");
}

// See journal/open/limit_blocked_joint_release.md.
TEST(MotionKnownIssueTest, ReleasedJointExceedsThePlannedSpeed) {
  ScriptedCluster cluster;
  const RobotTime block_time = cluster.get_time() + 2s;
  const double step_s = to_seconds(make_test_options().tick_period);
  double position = 0;
  double max_velocity = 0;
  cluster.measure_joints = [&](const JointTarget& state) {
    const Duration offset = cluster.get_time() - block_time;
    const double velocity =
        offset >= 0s && offset < 60ms ? 0 : (state.positions[kArmJoint] - position) / 0.04;
    state.positions[kArmJoint] = position += velocity * step_s;
    state.velocities[kArmJoint] = velocity;
    max_velocity = std::max(max_velocity, velocity);
  };
  cluster.run_for(3s);
  const double planned_velocity =
      std::ranges::max(cluster.ticks, {}, &TickRecord::arm_velocity).arm_velocity;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_velocity, 1.25 * planned_velocity) << "excess speed",
                          "excess speed");
}

// See journal/open/limit_stale_data_without_capture_time.md.
TEST(FrameKnownIssueTest, SensorThatIsFrozenFromItsStartNeverAges) {
  FrameTracker tracker;
  const std::vector<Tensor> tensors{{"force", ElementType::kUint8, {1}, "a"}};
  ASSERT_TRUE(tracker.find_oldest_frame(RobotTime{1s}, tensors));
  const RobotTime capture_time =
      tracker.find_oldest_frame(RobotTime{60s}, tensors, 59s)->capture_time;
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(capture_time, RobotTime{60s}) << "stale data", "stale data");
}

}  // namespace
}  // namespace fleetbrain
