// One pick, through random restarts, resets, sensor faults, jitter and an item that yields. The
// grip must last until the release, and the fingers must stay open after it.
#include "robot/control/gripper_model.h"
#include "robot/robot_fixture.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

using enum GripSensorType;

constexpr double kMaxJitter = 3e-4;
constexpr double kTolerance = 2e-4;

class RestartFuzzRun {
 public:
  RestartFuzzRun(std::uint64_t seed, const GripSensor& sensor)
      : random_(seed), sensor_(sensor), cluster_(make_gripper_options(sensor)) {
    if (sensor.type != kUndeclared && sensor.resolution == 0) {
      model_.feedback = GripperModel::Feedback::kEcho;
    }
    cluster_.arm_goal = 0;
    cluster_.permit_duration = random_.draw_duration(2s, 8s);
    cluster_.measure_joints = [this](const JointTarget& state) { measure_joints(state); };
  }

  void run_pick() {
    cluster_.assign_task("task");
    ASSERT_TRUE(cluster_.run_until([&] { return cluster_.get_core().request_permit(); }));
    const double item_width = random_.draw_uniform(0.02, 0.076);
    model_.item = {.width = item_width};
    const double closed_width = std::max(0.0, random_.draw_uniform(-0.02, item_width - 0.015));
    move_gripper(closed_width);
    for (int step = 0; step < 12; ++step) {
      cluster_.gripper_goal = closed_width + random_.draw_uniform(0, kMaxJitter);
      model_.item->width -= random_.draw_uniform(0, 7e-4);
      inject_fault();
    }
    ASSERT_LT(std::ranges::max(cluster_.ticks, {}, &TickRecord::gripper_width).gripper_width,
              closed_width + kMaxJitter + kTolerance);
    const double open_width = std::min(item_width + random_.draw_uniform(0.004, 0.06), kOpenWidth);
    move_gripper(open_width);
    for (int step = 0; step < 4; ++step) {
      inject_fault();
    }
    ASSERT_GT(std::ranges::min(cluster_.ticks, {}, &TickRecord::gripper_width).gripper_width,
              open_width - kTolerance);
  }

 private:
  void move_gripper(double width) {
    cluster_.gripper_goal = width;
    cluster_.run_for(3s);
    cluster_.ticks.clear();
  }

  void measure_joints(const JointTarget& state) {
    model_.measure_joints(state, cluster_.get_core());
    if (cluster_.get_time() < width_fault_end_time_) {
      state.positions[kGripperJoint] = faulty_width_;
    }
    if (cluster_.get_time() < signal_fault_end_time_) {
      cluster_.get_core().set_holding_signal(kGripperJoint, false);
    }
  }

  void inject_fault() {
    const RobotTime now = cluster_.get_time();
    if (random_.draw_bernoulli(0.3)) {
      signal_fault_end_time_ = now + random_.draw_duration(5ms, 400ms);
    }
    const bool restarts_motion = random_.draw_bernoulli(0.5);
    // For kUndeclared, a first width of 0 means closed fingers.
    if (random_.draw_bernoulli(0.4) && !(restarts_motion && sensor_.type == kUndeclared)) {
      const bool is_dropout = restarts_motion || random_.draw_bernoulli(0.5);
      faulty_width_ = is_dropout ? 0 : random_.draw_uniform(0, kOpenWidth);
      width_fault_end_time_ = now + (is_dropout ? random_.draw_duration(5ms, 400ms) : 6ms);
    }
    if (restarts_motion && random_.draw_bernoulli(0.3)) {
      cluster_.get_core().reset_motion();
    } else if (restarts_motion) {
      cluster_.reboot_robot();
      cluster_.assignment.reset();
    } else if (random_.draw_bernoulli(0.1)) {
      cluster_.get_core().report_outcome(PickOutcome::kUnknown);
    }
    cluster_.run_for(random_.draw_duration(450ms, 1500ms));
  }

  Random random_;
  GripSensor sensor_;
  GripperModel model_;
  ScriptedCluster cluster_;
  double faulty_width_ = 0;
  RobotTime width_fault_end_time_;
  RobotTime signal_fault_end_time_;
};

using RestartFuzzTest = testing::TestWithParam<GripSensor>;

TEST_P(RestartFuzzTest, RestartsAndResetsContinueTheCommand) {
  for (std::uint64_t seed = 1; seed <= get_last_permit_seed() && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    RestartFuzzRun(seed, GetParam()).run_pick();
  }
}

INSTANTIATE_TEST_SUITE_P(Sensors, RestartFuzzTest,
                         testing::Values(GripSensor{}, GripSensor{kNone},
                                         GripSensor{kWidth, 2e-4, 20ms},
                                         GripSensor{kHoldingSignal, 2e-4, 50ms},
                                         GripSensor{kHoldingSignal, 0, 50ms}));

}  // namespace
}  // namespace fleetbrain
