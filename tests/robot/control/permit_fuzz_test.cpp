// A random policy tries to take items from an endless supply, through resets, restarts, pauses and
// link losses, while the integrator is slow to report. The oracle sees only items and permits.
#include <deque>
#include <set>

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
constexpr double kClearance = 0.11 * kOpenWidth;
constexpr double kEchoResolution = kOpenWidth / 255;

class PermitFuzzRun {
 public:
  // With `is_echo`, the measured width is the command, delayed and quantized.
  PermitFuzzRun(std::uint64_t seed, bool is_echo) : random_(seed), is_echo_(is_echo) {
    if (is_echo) {
      next_item_width_ = random_.draw_uniform(0.01, 0.07);
      echoes_.assign(seed % 19, kOpenWidth);
    }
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

 private:
  struct Item {
    double width = 0;
    RobotTime gripped_time;  // The newest time at which it was supported or gripped.
    int attempt = 0;         // The newest whose valid permit let the command press it; 0 for none.
    bool has_moved = false;
  };

  [[nodiscard]] PickState get_state() const {
    return cluster_.ticks.empty() ? PickState::kIdle : cluster_.ticks.back().pick_state;
  }

  void simulate_tick(const JointTarget& state) {
    const RobotTime now = cluster_.get_time();
    const double command = state.positions[kGripperJoint];
    const double distance = std::abs(state.positions[kArmJoint]);
    const bool is_at_supply = distance < kSupplyRadius;
    if (!item_ && is_at_supply && std::min(width_, command) > next_item_width_ + kClearance) {
      item_ = Item{next_item_width_, now};
      // To an echo, a lost item followed by a narrower one is a single closing motion.
      if (!is_echo_) {
        next_item_width_ = random_.draw_uniform(0.01, 0.07);
      }
    }
    width_ = std::max(item_ ? item_->width : 0, width_ + servo_gain_ * (command - width_));
    state.positions[kGripperJoint] = width_ + random_.draw_uniform(-1e-4, 1e-4);
    state.velocities[kGripperJoint] = 0;
    if (is_echo_) {
      echoes_.push_back(std::round(command / kEchoResolution) * kEchoResolution);
      state.positions[kGripperJoint] = echoes_.front();
      echoes_.pop_front();
    }
    if (!item_) {
      return;
    }
    if (distance < kMovedDistance / 2 && command < item_->width && now <= permit_expiry_ &&
        get_state() >= PickState::kPermitted) {
      item_->attempt = attempt_;
    }
    if (is_at_supply || command < item_->width - kMinGripError) {
      item_->gripped_time = now;
    }
    if (now - item_->gripped_time > kSlipDuration ||
        (!is_at_supply && random_.draw_bernoulli(1e-3))) {
      item_.reset();
    } else if (distance > kMovedDistance && !std::exchange(item_->has_moved, true)) {
      EXPECT_NE(item_->attempt, 0) << "an item was grasped without a valid permit";
      EXPECT_TRUE(moving_attempts_.insert(item_->attempt).second) << "an attempt moved two items";
    }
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
    } else if (random_.draw_bernoulli(0.2) && core.request_permit()) {
      ++attempt_;
      permit_expiry_ = cluster_.get_time() + cluster_.permit_duration;
    } else if (random_.draw_bernoulli(0.04) && !core.settle_attempt(PickOutcome::kUnknown)) {
      core.report_outcome(PickOutcome::kUnknown);
    }
  }

  void inject_fault() {
    cluster_.is_link_up = random_.draw_bernoulli(0.95);
    cluster_.is_ledger_available = random_.draw_bernoulli(0.9);
    cluster_.runs_ticks = random_.draw_bernoulli(0.97);
    if (random_.draw_bernoulli(0.03)) {
      cluster_.get_core().reset_motion();
    } else if (random_.draw_bernoulli(0.02)) {
      if (random_.draw_bernoulli(0.3)) {
        std::swap(cluster_.journal, stale_journal_);
      }
      cluster_.reboot_robot();
      cluster_.assignment.reset();
      permit_expiry_ = {};
    }
  }

  Random random_;
  bool is_echo_;
  std::deque<double> echoes_;
  ScriptedCluster cluster_;
  double servo_gain_ = 1 / random_.draw_uniform(1, 16);  // A lag of up to 75 ms.
  double width_ = kOpenWidth;
  double next_item_width_ = 0.04;
  std::optional<Item> item_;
  int attempt_ = 0;
  RobotTime permit_expiry_;
  std::set<int> moving_attempts_;
  std::string stale_journal_;
};

using PermitFuzzTest = testing::TestWithParam<bool>;

TEST_P(PermitFuzzTest, EachMovedItemHasAValidPermitOfItsOwn) {
  const char* text = secure_getenv("PERMIT_LAST_SEED");
  const std::uint64_t last_seed = text != nullptr ? std::stoull(text) : 100;
  std::size_t moved_count = 0;
  for (std::uint64_t seed = 1; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    moved_count += PermitFuzzRun(seed, /*is_echo=*/GetParam()).run_steps(300);
  }
  RecordProperty("moved_count", std::to_string(moved_count));
  EXPECT_GT(moved_count, last_seed);
}

INSTANTIATE_TEST_SUITE_P(SensorAndEcho, PermitFuzzTest, testing::Bool());

}  // namespace
}  // namespace fleetbrain
