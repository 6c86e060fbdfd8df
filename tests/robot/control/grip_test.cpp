#include "robot/control/gripper_model.h"
#include "robot/robot_fixture.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr double kItemWidth = 0.04;
constexpr double kClosedWidth = 0.02;
constexpr double kTolerance = 1e-3;

// The gripper lags its command by 50 ms, and stalls at item_width.
class GripTest : public RobotFixture {
 protected:
  GripTest() : RobotFixture(make_gripper_options({GripSensorType::kWidth})) {}

  void SetUp() override {
    cluster.arm_goal = 0;
    cluster.permit_duration = 60s;
    cluster.measure_joints = [this](const JointTarget& state) {
      width = std::max(item_width, width + 0.1 * (state.positions[kGripperJoint] - width));
      state.positions[kGripperJoint] = width;
      state.velocities[kGripperJoint] = 0;
    };
    RobotFixture::SetUp();
    cluster.assign_task("t1");
    ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  }

  void lift_item() {
    obtain_permit();
    ASSERT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
    move_arm(0.5);
  }

  void move_arm(double goal) {
    cluster.arm_goal = goal;
    cluster.run_for(3s);
  }

  void expect_constant_grip(Duration duration) {
    EXPECT_FALSE(cluster.run_until(
        [&] { return cluster.ticks.back().gripper_width > kClosedWidth + kTolerance; }, duration));
  }

  [[nodiscard]] PickState get_state() const { return cluster.ticks.back().pick_state; }

  double item_width = kItemWidth;  // 0 for no item.
  double width = kOpenWidth;
};

TEST_F(GripTest, ResetKeepsTheGripAfterThePermitHasExpired) {
  cluster.permit_duration = 2s;
  lift_item();
  cluster.get_core().reset_motion();
  expect_constant_grip(2s);
}

TEST_F(GripTest, ResetDoesNotCloseAGripperThatWasForcedOpen) {
  cluster.permit_duration = 2s;
  lift_item();
  item_width = kOpenWidth;
  cluster.run_for(1s);
  cluster.get_core().reset_motion();
  EXPECT_EQ(move_gripper(kClosedWidth), kOpenWidth);
}

TEST_F(GripTest, RestartsKeepTheGripAndBlockTasksUntilTheAttemptIsSettled) {
  lift_item();
  EXPECT_FALSE(cluster.get_core().settle_attempt(PickOutcome::kPicked));
  cluster.assign_task("t2");
  for (int restart = 0; restart < 2; ++restart) {
    cluster.reboot_robot();
    expect_constant_grip(3s);
    ASSERT_EQ(get_state(), PickState::kInterrupted);
  }
  const proto::TaskContext task =
      cluster.find_messages(kRequestCase).back().message.chunk_request().task();
  EXPECT_EQ(task.task_id(), "t1");
  EXPECT_EQ(task.payload(), R"({"bin":3})");
  EXPECT_FALSE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  EXPECT_NEAR(move_gripper(0.07), 0.07, kTolerance);
  EXPECT_NEAR(move_gripper(kClosedWidth), 0.07, kTolerance);

  EXPECT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kPicked));
  ASSERT_TRUE(cluster.run_until(PickState::kAssigned));
  EXPECT_EQ(cluster.saved_outcomes.at(0).key().task_id(), "t1");
  EXPECT_EQ(cluster.saved_outcomes.at(0).kind(), proto::Outcome::KIND_PICKED);
}

TEST_F(GripTest, RestartWithAnOpenGripperTakesNewTasks) {
  lift_item();
  item_width = kOpenWidth;
  cluster.reboot_robot();
  cluster.assign_task("t2");
  EXPECT_TRUE(cluster.run_until(PickState::kAssigned));
  EXPECT_EQ(cluster.ticks.back().gripper_width, kOpenWidth);
  EXPECT_TRUE(cluster.saved_outcomes.empty());
}

TEST_F(GripTest, RestartAtTheMomentOfContactInterruptsTheAttempt) {
  obtain_permit();
  cluster.gripper_goal = kClosedWidth;
  ASSERT_TRUE(cluster.run_until([&] { return width == kItemWidth; }));
  cluster.reboot_robot();
  EXPECT_TRUE(cluster.run_until(PickState::kInterrupted));
}

TEST_F(GripTest, RestartShortlyAfterTheContactKeepsTheGrip) {
  obtain_permit();
  cluster.gripper_goal = kClosedWidth;
  ASSERT_TRUE(cluster.run_until([&] { return width == kItemWidth; }));
  cluster.run_for(20ms);
  cluster.reboot_robot();
  EXPECT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
}

TEST_F(GripTest, RestartBeforeTheContactGraspsNothing) {
  obtain_permit();
  cluster.gripper_goal = kClosedWidth;
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width < 0.045; }));
  cluster.reboot_robot();
  EXPECT_GT(move_gripper(kClosedWidth), kItemWidth);
}

TEST_F(GripTest, RestartKeepsTheGripOfAReportedAttempt) {
  lift_item();
  cluster.get_core().report_outcome(PickOutcome::kUnknown);
  cluster.run_for(1s);
  cluster.reboot_robot();
  expect_constant_grip(2s);
  EXPECT_EQ(get_state(), PickState::kIdle);
}

TEST_F(GripTest, RestartKeepsTheGripUnlessTheFingersAreWider) {
  lift_item();
  cluster.reboot_robot();
  expect_constant_grip(1s);
  cluster.get_core().settle_attempt(PickOutcome::kUnknown);
  cluster.run_for(1s);
  cluster.reboot_robot();
  expect_constant_grip(1s);
  item_width = kItemWidth + 0.001;
  cluster.reboot_robot();
  EXPECT_NEAR(move_gripper(kClosedWidth), item_width, kTolerance);
}

TEST_F(GripTest, RestartInterruptsTheAttemptOfASuctionCup) {
  obtain_permit();
  ASSERT_TRUE(cluster.get_core().use_permit(cluster.get_time()));
  cluster.run_for(10ms);
  cluster.reboot_robot();
  EXPECT_TRUE(cluster.run_until(PickState::kInterrupted));
  EXPECT_FALSE(cluster.get_core().use_permit(cluster.get_time()));
  EXPECT_TRUE(cluster.get_core().settle_attempt(PickOutcome::kFailed));
  cluster.run_for(10ms);
  cluster.reboot_robot();
  EXPECT_FALSE(cluster.run_until(PickState::kInterrupted));
}

TEST_F(GripTest, BriefOpeningsDoNotRatchetTheFingersApart) {
  cluster.permit_duration = 2s;
  lift_item();
  ASSERT_EQ(get_state(), PickState::kPermitSpent);
  for (const Duration duration : {100ms, 100ms, 200ms, 100ms, 200ms}) {
    cluster.gripper_goal = kOpenWidth;
    cluster.run_for(duration);
    EXPECT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
  }
}

TEST_F(GripTest, FingersCannotTightenAfterAFailureIsReported) {
  obtain_permit();
  const double touching_width = move_gripper(kItemWidth - 0.002);
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  EXPECT_NEAR(move_gripper(kClosedWidth), touching_width, 1e-6);
}

TEST_F(GripTest, FailureDuringTighteningIsReportedAsUnknown) {
  obtain_permit();
  const double touching_width = move_gripper(kItemWidth - 0.002);
  cluster.gripper_goal = kClosedWidth;
  ASSERT_TRUE(cluster.run_until(
      [&] { return cluster.ticks.back().gripper_width < touching_width - 1e-5; }));
  ASSERT_TRUE(cluster.get_core().report_outcome(PickOutcome::kFailed));
  cluster.run_for(1s);
  EXPECT_EQ(cluster.saved_outcomes.at(0).kind(), proto::Outcome::KIND_UNKNOWN);
}

TEST_F(GripTest, ReleaseWaitsForAnArmThatIsBehindItsChunk) {
  lift_item();
  for (ScriptedBrain& brain : cluster.brains) {
    brain.modify_reply = [](const auto&, proto::DownlinkMessage& reply) {
      proto::Trajectory& trajectory = *reply.mutable_chunk()->mutable_trajectory();
      for (int index = 0; index < trajectory.positions_size(); ++index) {
        trajectory.set_positions(index, index % 2 == kArmJoint ? 2 : 0.07F);
        trajectory.set_velocities(index, 0);
      }
    };
  }
  ASSERT_TRUE(cluster.run_until([&] { return cluster.ticks.back().gripper_width > kItemWidth; }));
  EXPECT_NEAR(cluster.ticks.back().arm_position, 2, 0.1);
}

TEST_F(GripTest, ChunksThatStartOpenAndOnlyCloseKeepTheGrip) {
  lift_item();
  for (ScriptedBrain& brain : cluster.brains) {
    brain.modify_reply = [](const auto&, proto::DownlinkMessage& reply) {
      proto::Trajectory& trajectory = *reply.mutable_chunk()->mutable_trajectory();
      for (int index = kGripperJoint; index < trajectory.positions_size() / 2; index += 2) {
        trajectory.set_positions(index, 0.07F);
      }
    };
  }
  expect_constant_grip(2s);
}

TEST_F(GripTest, NoiseOnAnOpenGripperDoesNotUseThePermit) {
  obtain_permit();
  Random random(1);
  for (int chunk = 0; chunk < 50; ++chunk) {
    cluster.gripper_goal = kOpenWidth - random.draw_uniform(0, 0.006);
    cluster.run_for(100ms);
  }
  EXPECT_EQ(get_state(), PickState::kPermitted);
  EXPECT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
}

TEST_F(GripTest, FingersNarrowWithoutAPermit) {
  EXPECT_NEAR(move_gripper(0.055), 0.055, kTolerance);
  EXPECT_NEAR(move_gripper(kClosedWidth), 0.055, kTolerance);
}

TEST_F(GripTest, FingersThatTouchAnItemWithoutAPermitRetreat) {
  item_width = 0.065;
  EXPECT_GT(move_gripper(0.05), item_width);
  EXPECT_GT(move_gripper(0.05), item_width);
  obtain_permit();
  EXPECT_NEAR(move_gripper(0.05), 0.05, kTolerance);
}

TEST_F(GripTest, GraspsThatMovedNothingMayBeRepeated) {
  obtain_permit();
  item_width = 0;
  EXPECT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
  move_arm(0.5);
  move_gripper(0.07);
  item_width = kItemWidth;
  for (int grasp = 0; grasp < 2; ++grasp) {
    EXPECT_NEAR(move_gripper(kClosedWidth), kClosedWidth, kTolerance);
    move_gripper(0.07);
  }
}

TEST_F(GripTest, ContactWithANarrowerItemSpendsThePermit) {
  lift_item();
  item_width = 0.025;
  EXPECT_TRUE(cluster.run_until(PickState::kPermitSpent));
}

TEST_F(GripTest, ItemThatSlipsOutSpendsThePermit) {
  lift_item();
  item_width = 0;
  EXPECT_TRUE(cluster.run_until(PickState::kPermitSpent));
  const double open_width = move_gripper(0.07);
  EXPECT_EQ(move_gripper(kClosedWidth), open_width);
}

TEST_F(GripTest, PermitIsSpentOnlyOnceTheLaggingFingersHaveStopped) {
  item_width = 0;
  cluster.permit_duration = 600ms;
  cluster.gripper_goal = 0;
  obtain_permit();
  ASSERT_TRUE(cluster.run_until(PickState::kPermitSpent));
  EXPECT_LE(width - move_gripper(0), 0.02 * kOpenWidth);
}

// A caller that feels no item at kPermitSpent reports kFailed, so the grip must be firm by then.
TEST_F(GripTest, TouchAtTheExpiryIsTightenedBeforeThePermitIsSpent) {
  cluster.permit_duration = 500ms;
  cluster.measure_joints = [this](const JointTarget& state) {
    // The item is 3% wider than the command at which the expiry stops the fingers.
    const double command = state.positions[kGripperJoint];
    if (item_width == 0) {
      width = std::min(kOpenWidth, command + 0.03 * kOpenWidth);
      item_width = command < 0.07 && state.velocities[kGripperJoint] == 0 ? width : 0;
    }
    state.positions[kGripperJoint] = width;
  };
  item_width = 0;
  cluster.gripper_goal = 0;
  obtain_permit();
  ASSERT_TRUE(cluster.run_until(PickState::kPermitSpent));
  EXPECT_GT(item_width, 0.005);
  EXPECT_LT(cluster.ticks.back().gripper_width, kTolerance);
}

// The permit can expire at any width, also one just below an item's.
TEST_F(GripTest, FingersAreAtRestWhenAnExpiredPermitEnds) {
  item_width = 0;
  for (Duration duration = 150ms; duration < 700ms; duration += 10ms) {
    cluster.permit_duration = duration;
    cluster.gripper_goal = 0;
    obtain_permit();
    ASSERT_TRUE(cluster.run_until(
        [&] { return get_state() == PickState::kPermitSpent || get_state() == PickState::kIdle; }));
    const double end_width = width;
    cluster.get_core().report_outcome(PickOutcome::kFailed);
    cluster.assign_task("task-" + std::to_string(duration / 1ms));
    move_gripper(0);
    ASSERT_NEAR(width, end_width, 1e-7) << duration / 1ms;
    move_gripper(kOpenWidth);
  }
}

}  // namespace
}  // namespace fleetbrain
