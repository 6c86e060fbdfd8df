// A random policy tries to take items from an endless supply, through resets, restarts, pauses and
// link losses, while the integrator is slow to report. The oracle sees only items and permits.
// Each seed draws its own fingers and sensor, and each item its width, compliance and creep.
#include <gtest/gtest-spi.h>

#include <set>

#include "robot/control/gripper_model.h"
#include "robot/picks/outcome_journal.h"
#include "robot/robot_fixture.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

// Positions of the arm joint. Items appear near 0, and one that is carried this far has moved.
constexpr double kSupplyRadius = 0.1;
constexpr double kMovedDistance = 0.5;
// Friction carries an item at 4% of the gripper's range, and one without force falls out.
constexpr double kMinGripError = 0.04 * kOpenWidth;
constexpr Duration kSlipDuration = 50ms;
// Fingers must be this much wider than an item in order to get around it.
constexpr double kClearance = 0.01 * kOpenWidth;
// Of fingers that are closing when their attempt is reported.
constexpr Duration kBrakingTime = 55ms;
constexpr double kNoise = 1e-4;
constexpr Duration kTickPeriod = 5ms;

using Feedback = GripperModel::Feedback;
using SensorCase = std::tuple<GripSensorType, Feedback>;

// Half of the values are 0.
double draw_defect(Random& random, double max_value) {
  return std::max(0.0, random.draw_uniform(-max_value, max_value));
}

GripperModel draw_model(Random& random, Feedback feedback) {
  return {.feedback = feedback,
          .servo_gain = 1 / random.draw_uniform(1, 16),  // A lag of up to 75 ms.
          .offset = draw_defect(random, 0.002) - draw_defect(random, 0.002),
          .step = draw_defect(random, 0.002),
          .delay_tick_count = static_cast<std::size_t>(draw_defect(random, 20)),
          .poll_tick_count = 1 + static_cast<std::size_t>(draw_defect(random, 40))};
}

GripSensor declare_sensor(GripSensorType type, const GripperModel& model) {
  if (type == GripSensorType::kUndeclared || type == GripSensorType::kNone) {
    return {type};
  }
  return {type,
          model.feedback == Feedback::kFingers ? std::abs(model.offset) + model.step + kNoise : 0,
          static_cast<int>(model.delay_tick_count + model.poll_tick_count) * kTickPeriod};
}

class PermitFuzzRun {
 public:
  PermitFuzzRun(std::uint64_t seed, const SensorCase& sensor_case)
      : random_(seed),
        model_(draw_model(random_, std::get<Feedback>(sensor_case))),
        sensor_(declare_sensor(std::get<GripSensorType>(sensor_case), model_)),
        cluster_(make_gripper_options(sensor_)) {
    cluster_.arm_goal = 0;
    cluster_.permit_duration = random_.draw_duration(300ms, 20s);
    cluster_.measure_joints = [this](const JointTarget& state) { simulate_tick(state); };
  }

  // Returns the number of moved items.
  std::size_t run_steps(int step_count) {
    for (int step = 0; step < step_count && !testing::Test::HasFailure(); ++step) {
      cluster_.run_for(random_.draw_duration(20ms, 900ms));
      change_goals();
      advance_attempt();
      inject_fault();
    }
    return moving_attempts_.size();
  }

  // One pick with the arm in motion, a reset, a restart, and an attempt at a second item.
  void run_scripted_pick() {
    slip_probability_ = 0;
    cluster_.permit_duration = 60s;
    cluster_.assign_task("task");
    ASSERT_TRUE(cluster_.run_until([&] { return request_permit(); }));
    ASSERT_LT(move_joints(kSupplyRadius / 2, 0), 1e-4) << "a permitted grasp was refused";
    move_joints(0.7, 0);
    cluster_.get_core().reset_motion();
    EXPECT_LT(move_joints(0.7, 0), 1e-4) << "a reset weakened the grip";
    if (random_.draw_bernoulli(0.5)) {
      restart_robot();
      EXPECT_LT(move_joints(0.7, 0), 1e-4) << "a restart weakened the grip";
      EXPECT_EQ(get_state(), PickState::kInterrupted);
    }
    ASSERT_TRUE(model_.item) << "the item was dropped";
    const double release_width =
        move_joints(0.7, model_.item->width + random_.draw_uniform(0.002, 0.04));
    move_joints(0, release_width);
    EXPECT_GT(move_joints(0, 0), release_width - 1e-4) << "the permit allowed a second grasp";
  }

 private:
  // The oracle's state of model_.item.
  struct ItemRecord {
    RobotTime gripped_time;  // The newest time at which it was supported or gripped.
    int attempt = 0;         // The newest whose valid permit let the command press it; 0 for none.
    Duration grip_duration{};
    bool has_moved = false;
  };

  [[nodiscard]] bool has_declared_sensor() const { return sensor_.latency > 0ns; }

  // A declared width sensor must show the item: see docs/guides/picks.md.
  [[nodiscard]] double get_min_visible_error() const {
    return sensor_.type == GripSensorType::kWidth ? 2 * sensor_.resolution : 0;
  }

  // A third of the items are thin, and a third nearly fill the gripper.
  GripperModel::Item draw_item() {
    const double min_width = 2 * get_min_visible_error() + random_.draw_uniform(2e-4, 0.005);
    const double max_width = random_.draw_uniform(0.075, 0.079);
    return {.width = std::clamp(random_.draw_uniform(-0.08, 0.16), min_width, max_width),
            .compliance = draw_defect(random_, 0.4),
            .creep_gain = 1 / (1 + draw_defect(random_, 1000))};
  }

  // Returns the gripper's command.
  double move_joints(double arm_goal, double gripper_goal) {
    cluster_.arm_goal = arm_goal;
    cluster_.gripper_goal = std::min(gripper_goal, kOpenWidth);
    cluster_.run_for(2s);
    return cluster_.ticks.back().gripper_width;
  }

  [[nodiscard]] PickState get_state() const {
    return cluster_.ticks.empty() ? PickState::kIdle : cluster_.ticks.back().pick_state;
  }

  void simulate_tick(const JointTarget& state) {
    const RobotTime now = cluster_.get_time();
    const double command = state.positions[kGripperJoint];
    const double distance = std::abs(state.positions[kArmJoint]);
    const bool is_at_supply = distance < kSupplyRadius;
    // A swap of items that is faster than the sensor is not detectable.
    const Duration min_swap_time = has_declared_sensor() ? sensor_.latency + 100ms : 0ms;
    if (!model_.item && is_at_supply && now - item_.gripped_time > min_swap_time) {
      offer_item(std::min(model_.width, command));
    }
    // The first tick restores an old journal's command, on whatever is between the fingers.
    item_.has_moved |= std::exchange(is_restoring_stale_grip_, false);
    model_.measure_joints(state, cluster_.get_core());
    state.positions[kGripperJoint] += random_.draw_uniform(-kNoise, kNoise);
    if (get_state() >= PickState::kPermitted) {
      closing_deadline_ = std::min(permit_expiry_, now + kBrakingTime);
    }
    if (!model_.item) {
      return;
    }
    const double error = model_.item->width - model_.item->compression - command;
    if (distance < kMovedDistance / 2 && command < model_.item->width && now <= closing_deadline_) {
      item_.attempt = attempt_;
    }
    const bool is_gripped =
        error > std::max(std::min(kMinGripError, model_.item->width / 2), get_min_visible_error());
    item_.grip_duration = is_gripped ? item_.grip_duration + kTickPeriod : 0ns;
    if (is_at_supply || is_gripped) {
      item_.gripped_time = now;
    }
    const bool may_slip = !is_at_supply && item_.grip_duration > 2 * sensor_.latency + 100ms;
    if (now - item_.gripped_time > kSlipDuration ||
        (may_slip && random_.draw_bernoulli(slip_probability_))) {
      model_.item.reset();
      lost_item_command_ = command;
    } else if (distance > kMovedDistance && !std::exchange(item_.has_moved, true)) {
      EXPECT_NE(item_.attempt, 0) << "an item was grasped without a valid permit";
      EXPECT_TRUE(moving_attempts_.insert(item_.attempt).second) << "an attempt moved two items";
    }
  }

  void offer_item(double opening) {
    // Without a sensor, a lost item followed by a narrower one is a single closing motion.
    lost_item_command_ = std::min(lost_item_command_, opening);
    const bool has_reopened =
        opening > std::min(lost_item_command_ + kMinGripError, kOpenWidth - kNoise);
    if (const GripperModel::Item item = draw_item();
        opening > item.width + kClearance && (has_reopened || has_declared_sensor())) {
      model_.item = item;
      item_ = {cluster_.get_time()};
    }
  }

  // The drive holds its command while the runtime is down.
  void restart_robot() {
    // The oracle has not yet seen the newest command.
    std::array positions{cluster_.ticks.back().arm_position, cluster_.ticks.back().gripper_width};
    std::array<double, 2> velocities{};
    simulate_tick({positions, velocities});
    for (int tick = 0; tick < 200; ++tick) {
      model_.advance_tick(cluster_.ticks.back().gripper_width);
    }
    cluster_.reboot_robot();
    cluster_.assignment.reset();
    permit_expiry_ = {};
  }

  bool request_permit() {
    if (!cluster_.get_core().request_permit()) {
      return false;
    }
    ++attempt_;
    permit_expiry_ = cluster_.get_time() + cluster_.permit_duration;
    return true;
  }

  void change_goals() {
    if (random_.draw_bernoulli(0.4)) {
      cluster_.arm_goal = cluster_.arm_goal == 0 ? 0.7 : 0;
    } else {
      cluster_.gripper_goal = std::clamp(random_.draw_uniform(-0.04, 0.12), 0.0, kOpenWidth);
    }
  }

  void advance_attempt() {
    RobotCore& core = cluster_.get_core();
    if (get_state() == PickState::kIdle) {
      cluster_.assign_task("task");
    } else if (!(random_.draw_bernoulli(0.2) && request_permit()) && random_.draw_bernoulli(0.08)) {
      if (const PickOutcome outcome = draw_true_outcome(); !core.settle_attempt(outcome)) {
        core.report_outcome(outcome);
      }
    }
  }

  PickOutcome draw_true_outcome() {
    if (model_.item || random_.draw_bernoulli(0.3)) {
      return PickOutcome::kUnknown;
    }
    return moving_attempts_.contains(attempt_) ? PickOutcome::kPicked : PickOutcome::kFailed;
  }

  void inject_fault() {
    cluster_.is_link_up = random_.draw_bernoulli(0.95);
    cluster_.is_ledger_available = random_.draw_bernoulli(0.9);
    cluster_.runs_ticks = random_.draw_bernoulli(0.97);
    if (random_.draw_bernoulli(0.03)) {
      cluster_.get_core().reset_motion();
    } else if (random_.draw_bernoulli(0.02)) {
      bool has_stale_grip = false;
      if (random_.draw_bernoulli(0.3)) {
        std::swap(cluster_.journal, stale_journal_);
        has_stale_grip = std::ranges::any_of(parse_journal(cluster_.journal).grip_record.grippers(),
                                             &proto::GripRecord::Gripper::has_item_width);
      }
      restart_robot();
      is_restoring_stale_grip_ = has_stale_grip;
    }
  }

  Random random_;
  GripperModel model_;
  GripSensor sensor_;
  ScriptedCluster cluster_;
  double slip_probability_ = 1e-3;  // Per tick.
  ItemRecord item_;
  double lost_item_command_ = 0;  // The narrowest since the newest item left the fingers.
  bool is_restoring_stale_grip_ = false;
  int attempt_ = 0;
  RobotTime permit_expiry_;
  RobotTime closing_deadline_;
  std::set<int> moving_attempts_;
  std::string stale_journal_;
};

using PermitFuzzTest = testing::TestWithParam<SensorCase>;

TEST_P(PermitFuzzTest, EachMovedItemHasAValidPermitOfItsOwn) {
  std::size_t moved_count = 0;
  for (std::uint64_t seed = 1; seed <= get_last_permit_seed() && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    moved_count += PermitFuzzRun(seed, GetParam()).run_steps(500);
  }
  RecordProperty("moved_count", std::to_string(moved_count));
  EXPECT_GT(moved_count, get_last_permit_seed());
}

TEST_P(PermitFuzzTest, PermittedGraspCompletesAndSurvivesAResetAndARestart) {
  for (std::uint64_t seed = 1; seed <= get_last_permit_seed() && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    PermitFuzzRun(seed, GetParam()).run_scripted_pick();
  }
}

// Expected to fail: see journal/open/limit_false_contact_in_slow_closing.md.
TEST(PermitKnownIssueTest, SlowClosingWithASensorOffsetSpendsThePermit) {
  EXPECT_FATAL_FAILURE(
      PermitFuzzRun(116, {GripSensorType::kWidth, Feedback::kFingers}).run_scripted_pick(),
      "a permitted grasp was refused");
}

INSTANTIATE_TEST_SUITE_P(
    Sensors, PermitFuzzTest,
    testing::Values(SensorCase{GripSensorType::kUndeclared, Feedback::kFingers},
                    SensorCase{GripSensorType::kUndeclared, Feedback::kEcho},
                    SensorCase{GripSensorType::kUndeclared, Feedback::kConstant},
                    SensorCase{GripSensorType::kNone, Feedback::kEcho},
                    SensorCase{GripSensorType::kWidth, Feedback::kFingers},
                    SensorCase{GripSensorType::kHoldingSignal, Feedback::kFingers},
                    SensorCase{GripSensorType::kHoldingSignal, Feedback::kEcho}));

}  // namespace
}  // namespace fleetbrain
