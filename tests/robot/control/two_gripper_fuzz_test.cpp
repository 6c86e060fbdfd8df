// A random policy drives two grippers of the tick half, whatever the state. Items can be wider than
// the opening, measurements invalid or constant, and kFailed is reported during closings.
#include <gtest/gtest.h>

#include "robot/control/gripper_model.h"
#include "robot/control/tick_executor.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

using Stage = AttemptProgress::Stage;
using enum GripSensorType;

constexpr Duration kTickPeriod = 5ms;
constexpr Duration kMaxLatency = 150ms;
// After this time without a permit, the fingers rest and every sensor shows their state.
constexpr Duration kSettlingTime = 1s;
// A smaller compression holds no item.
constexpr double kMinGripError = 0.04 * kOpenWidth;
constexpr double kResolution = 3e-4;

struct DriverCase {
  GripSensorType type;
  std::optional<double> constant_width = std::nullopt;
};

const std::array<DriverCase, 9> kDriverCases{{{kUndeclared},
                                              {kUndeclared, kOpenWidth},
                                              {kNone, 0},
                                              {kNone, kOpenWidth},
                                              {kWidth},
                                              {kWidth},
                                              {kHoldingSignal},
                                              {kHoldingSignal, 0},
                                              {kHoldingSignal, kOpenWidth}}};

// How often each property was put to the test.
struct CheckCounts {
  int refused_tick_count = 0;
  int closing_failure_count = 0;
  int kept_grip_count = 0;
  int excluded_tick_count = 0;
};

// kStep plans random widths at full speed. kGradual plans widths near the items, at random speeds
// and with noise, and its holding signals need a compression of 2 to 4%. kRelaxing is kGradual
// with width sensors and soft items, which it compresses to random widths.
enum class PolicyType : std::uint8_t { kStep, kGradual, kRelaxing };

class TwoGripperRun {
 public:
  TwoGripperRun(std::uint64_t seed, bool grippers_share_item, CheckCounts& counts,
                PolicyType policy_type = PolicyType::kStep)
      : random_(seed), counts_(counts), policy_type_(policy_type) {
    options_.grippers_share_item = grippers_share_item;
    options_.joints = {{"arm", JointType::kRevolute, -3, 3, 2, 10}};
    for (Gripper& gripper : grippers_) {
      gripper.joint = options_.joints.size();
      gripper.driver = kDriverCases[random_() % kDriverCases.size()];
      if (policy_type_ == PolicyType::kRelaxing) {
        gripper.driver = {kWidth};
      }
      gripper.model = {.servo_gain = random_.draw_uniform(0.3, 1),
                       .delay_tick_count = random_() % (kMaxLatency / kTickPeriod)};
      if (policy_type_ != PolicyType::kStep) {
        gripper.model.min_holding_error = random_.draw_uniform(0.0201, 0.04) * kOpenWidth;
        gripper.noise = random_.draw_bernoulli(0.3) ? 1e-4 : 0;
      }
      GripSensor sensor{gripper.driver.type};
      if (sensor.type == kWidth || sensor.type == kHoldingSignal) {
        sensor = {sensor.type, gripper.driver.constant_width ? 0 : kResolution, kMaxLatency};
      }
      options_.joints.push_back(make_gripper_options(sensor).joints[kGripperJoint]);
    }
    restart_robot();
  }

  void run_for(Duration duration) {
    for (const RobotTime end_time = now_ + duration;
         now_ < end_time && !testing::Test::HasFailure();) {
      publish_chunk();
      for (int tick = 0; tick < 20; ++tick) {
        run_tick();
        advance_attempt();
        run_session();
        inject_fault();
      }
    }
  }

 private:
  // The oracle's state of one item.
  struct ItemRecord {
    RobotTime arrival_time;
    bool has_seen_permit = false;
    bool is_grasped = false;  // A permitted command has closed onto it, and has not opened since.
    double min_command = kOpenWidth;  // That is allowed without a permit.
    bool was_free_at_failure = false;
    AttemptNumber free_attempt{};  // The newest in which the command was wider than the item.
    AttemptNumber grip_attempt{};  // In which the command has closed onto it, while it is held.
  };

  struct Gripper {
    std::size_t joint = 0;
    DriverCase driver{};
    GripperModel model;
    ItemRecord item;
    RobotTime item_time;         // The newest with an item.
    RobotTime motion_time;       // The newest at which the command has changed.
    double time_constant_s = 1;  // Of a gradual approach to the goal.
    double noise = 0;            // Of a gradual chunk's goal.
  };

  void restart_robot() {
    executor_.reset();
    shared_.emplace(options_.joints.size(), 4);
    shared_->restored_grips = journal_;
    if (journal_.attempt != offer_.number || !offer_.permit_expiry) {
      shared_->restored_grips.attempt = offer_.number = {};
    }
    executor_.emplace(options_, *shared_, nullptr);
    has_restarted_ = true;
    invalid_end_time_ = now_;
  }

  void publish_chunk() {
    Chunk& chunk = *shared_->chunks.find_free_chunk();
    chunk.header = {.sequence = PlanSequence{++chunk_count_},
                    .start_time = now_ + 1ns,
                    .expiry_time = now_ + 500ms,
                    .scene_version = shared_->scene_version,
                    .permitted_attempt = offer_.permit_expiry ? offer_.number : AttemptNumber{}};
    chunk.trajectory = policy_type_ == PolicyType::kStep ? plan_step() : plan_gradual_motion();
    shared_->chunks.publish_chunk(chunk);
  }

  Trajectory plan_step() {
    if (random_.draw_bernoulli(0.4)) {
      goals_[random_() % goals_.size()] =
          static_cast<float>(std::clamp(random_.draw_uniform(-0.04, 0.12), 0.0, kOpenWidth));
    }
    Trajectory trajectory{.joint_count = goals_.size(), .step = 500ms};
    for (int waypoint = 0; waypoint < 2; ++waypoint) {
      std::ranges::copy(goals_, std::back_inserter(trajectory.positions));
    }
    trajectory.velocities.resize(trajectory.positions.size());
    return trajectory;
  }

  Trajectory plan_gradual_motion() {
    constexpr std::size_t kWaypointCount = 26;
    Trajectory trajectory{.joint_count = goals_.size(), .step = 20ms};
    trajectory.positions.resize(kWaypointCount * goals_.size());
    trajectory.velocities.resize(trajectory.positions.size());
    for (Gripper& gripper : grippers_) {
      if (random_.draw_bernoulli(0.08)) {
        const double width = gripper.model.item ? gripper.model.item->width : kOpenWidth / 2;
        goals_[gripper.joint] = static_cast<float>(width + random_.draw_uniform(-0.005, 0.005));
        if (policy_type_ == PolicyType::kRelaxing) {
          goals_[gripper.joint] =
              static_cast<float>(std::clamp(random_.draw_uniform(-0.02, 0.1), 0.0, kOpenWidth));
        }
        gripper.time_constant_s = std::exp(random_.draw_uniform(-4, 0));
      }
      const double goal = goals_[gripper.joint] + gripper.noise * random_.draw_uniform(-1, 1);
      for (std::size_t waypoint = 0; waypoint < kWaypointCount; ++waypoint) {
        const double time_s = static_cast<double>(waypoint) * to_seconds(trajectory.step);
        const double error =
            (commands_[gripper.joint] - goal) * std::exp(-time_s / gripper.time_constant_s);
        const std::size_t index = waypoint * goals_.size() + gripper.joint;
        trajectory.positions[index] = static_cast<float>(goal + error);
        trajectory.velocities[index] = static_cast<float>(-error / gripper.time_constant_s);
      }
    }
    return trajectory;
  }

  void run_tick() {
    now_ += kTickPeriod;
    std::array positions = commands_;
    for (Gripper& gripper : grippers_) {
      exchange_item(gripper);
      gripper.model.advance_tick(commands_[gripper.joint]);
      positions[gripper.joint] = gripper.driver.constant_width.value_or(gripper.model.sample.width);
      executor_->get_permit_gate().set_holding_signal(gripper.joint,
                                                      gripper.model.sample.is_holding);
    }
    if (now_ < invalid_end_time_) {
      positions[invalid_joint_] = std::nan("");
    }
    const TickOutput output = executor_->compute_command(now_, {positions, std::array<double, 3>{}},
                                                         now_.time_since_epoch());
    state_ = output.pick_state;
    if (state_ == PickState::kPermitted || state_ == PickState::kGrasping) {
      permit_end_time_ = std::min(now_, offer_.permit_expiry.value());
    }
    for (Gripper& gripper : grippers_) {
      check_command(gripper, output.command.positions[gripper.joint]);
      update_grip_attempt(gripper, output.command.positions[gripper.joint]);
    }
    if (!options_.grippers_share_item) {
      check_exclusion();
    }
    has_restarted_ = false;
    std::ranges::copy(output.command.positions, commands_.begin());
  }

  // An item that is wider than the opening spreads the fingers.
  void exchange_item(Gripper& gripper) {
    GripperModel& model = gripper.model;
    if (model.item) {
      gripper.item_time = now_;
      if (model.width > model.item->width + kMinGripError && random_.draw_bernoulli(0.01)) {
        model.item.reset();
      }
    } else if (now_ - gripper.item_time > kSettlingTime && random_.draw_bernoulli(0.01)) {
      model.item = {.width = random_.draw_uniform(0.01, 0.07)};
      if (policy_type_ == PolicyType::kRelaxing) {
        model.item = {.width = random_.draw_uniform(0.05, 0.075),
                      .compliance = random_.draw_uniform(0.5, 0.93)};
      }
      gripper.item = {.arrival_time = now_};
    }
  }

  void check_command(Gripper& gripper, double command) {
    const double change = command - commands_[gripper.joint];
    const bool was_at_rest = now_ - gripper.motion_time > 30ms;
    gripper.motion_time = std::abs(change) > 1e-6 ? now_ : gripper.motion_time;
    // These checks derive the grip from the command, which requires a rigid item.
    if (!gripper.model.item || gripper.model.item->compliance > 0) {
      return;
    }
    ItemRecord& item = gripper.item;
    const double gripping_command = gripper.model.item->width - kMinGripError;
    if (item.is_grasped && has_restarted_ && was_at_rest) {
      ++counts_.kept_grip_count;
      // The journal rounds to 0.08 mm, and a planned opening covers 0.05 mm in its first tick.
      EXPECT_LT(change, 1.5e-4) << "a reset or a restart weakened the grip"
                                << describe_state(gripper);
    }
    item.is_grasped =
        change < 1e-4 && command < gripping_command &&
        (item.is_grasped || (now_ == permit_end_time_ &&
                             commands_[gripper.joint] >= gripping_command && change < -5e-4));
    item.has_seen_permit |= now_ - permit_end_time_ < kSettlingTime;
    if (now_ - item.arrival_time < kSettlingTime) {
      item.min_command = std::min({item.min_command, command - kMinGripError, gripping_command});
    } else if (!item.has_seen_permit) {
      counts_.refused_tick_count += goals_[gripper.joint] < item.min_command ? 1 : 0;
      EXPECT_GE(command, item.min_command)
          << "the fingers closed without a permit" << describe_state(gripper);
    }
    item.was_free_at_failure &= now_ != permit_end_time_;
    EXPECT_FALSE(item.was_free_at_failure && stage_ == Stage::kFailed && command < gripping_command)
        << "the fingers took an item after kFailed" << describe_state(gripper);
  }

  void update_grip_attempt(Gripper& gripper, double command) const {
    ItemRecord& item = gripper.item;
    const GripperModel& model = gripper.model;
    if (!model.item) {
      item.grip_attempt = {};
      return;
    }
    if (command >= model.item->width) {
      item.free_attempt = offer_.number;
    }
    const double min_error = model.min_holding_error > 0 ? model.min_holding_error : kMinGripError;
    const double gripping_command = model.item->width - min_error / (1 - model.item->compliance);
    // Without a sensor, only a closing by over 2% under one permit counts as a grasp.
    const bool is_observable = gripper.driver.type == kWidth ||
                               gripper.driver.type == kHoldingSignal ||
                               item.free_attempt == offer_.number;
    // The journal rounds a command to 0.08 mm.
    const double rounding_error = has_restarted_ ? 8e-5 : 0;
    if (command >= gripping_command) {
      item.grip_attempt = {};
    } else if (commands_[gripper.joint] >= gripping_command + rounding_error && is_observable) {
      item.grip_attempt = offer_.number;
    }
  }

  void check_exclusion() {
    for (std::size_t index = 0; index < grippers_.size(); ++index) {
      const Gripper& other = grippers_[1 - index];
      const AttemptNumber attempt = grippers_[index].item.grip_attempt;
      if (attempt != AttemptNumber{} && attempt == offer_.number) {
        ASSERT_NE(other.item.grip_attempt, attempt)
            << "two grippers hold items under one permit" << describe_state(grippers_[index])
            << describe_state(other);
        const bool is_refused = now_ == permit_end_time_ && other.model.item &&
                                goals_[other.joint] < other.model.item->width - kMinGripError;
        counts_.excluded_tick_count += is_refused ? 1 : 0;
      }
    }
  }

  [[nodiscard]] std::string describe_state(const Gripper& gripper) const {
    return (testing::Message() << ": time_ms=" << now_.time_since_epoch() / 1ms
                               << " joint=" << gripper.joint << " sensor="
                               << options_.joints[gripper.joint].grip_sensor << " constant_width="
                               << testing::PrintToString(gripper.driver.constant_width)
                               << " previous_command=" << commands_[gripper.joint]
                               << " has_restarted=" << has_restarted_)
        .GetString();
  }

  void advance_attempt() {
    PermitGate& gate = executor_->get_permit_gate();
    const bool is_gradual = policy_type_ != PolicyType::kStep;
    if (state_ == PickState::kAssigned && random_.draw_bernoulli(is_gradual ? 0.02 : 0.002)) {
      gate.request_permit();
    } else if (is_gradual && now_ == permit_end_time_ && random_.draw_bernoulli(0.9)) {
      return;  // A slow grasp needs most of its permit.
    } else if (state_ >= PickState::kPermitted && random_.draw_bernoulli(0.003)) {
      gate.report_outcome(random_.draw_bernoulli(0.5) ? PickOutcome::kPicked
                                                      : PickOutcome::kUnknown);
    } else if (state_ >= PickState::kPermitted && random_.draw_bernoulli(0.004) &&
               gate.report_outcome(PickOutcome::kFailed)) {
      stage_ = Stage::kNone;
      for (Gripper& gripper : grippers_) {
        gripper.item.was_free_at_failure =
            gripper.model.item && gripper.model.width > gripper.model.item->width;
        counts_.closing_failure_count +=
            gripper.item.was_free_at_failure &&
                    gripper.model.width > commands_[gripper.joint] + 1e-4
                ? 1
                : 0;
      }
    }
  }

  // The ledger and the journal respond within the tick.
  void run_session() {
    if (shared_->grips.fetch_value()) {
      journal_ = shared_->grips.get_read_buffer();
      shared_->journaled_attempt = journal_.attempt;
    }
    const AttemptProgress progress = shared_->attempt_progress;
    if (offer_.number == AttemptNumber{} ||
        (progress.number == offer_.number && progress.stage > Stage::kPermitRequested)) {
      stage_ = progress.stage;
      for (Gripper& gripper : grippers_) {
        gripper.item.is_grasped &= stage_ != Stage::kFailed;  // The integrator denies the grip.
        gripper.item.was_free_at_failure &= stage_ == Stage::kFailed;
      }
      offer_ = {.number = AttemptNumber{++attempt_count_}};
    } else if (progress.number == offer_.number && !offer_.permit_expiry) {
      offer_.permit_expiry = now_ + random_.draw_duration(200ms, 5s);
    } else {
      return;
    }
    shared_->offers.get_write_buffer() = offer_;
    shared_->offers.publish_value();
  }

  void inject_fault() {
    if (random_.draw_bernoulli(0.002)) {
      invalid_joint_ = random_() % commands_.size();
      invalid_end_time_ = now_ + random_.draw_duration(5ms, 500ms);
    } else if (random_.draw_bernoulli(0.002)) {
      executor_->reset_motion();
      has_restarted_ = true;
    } else if (random_.draw_bernoulli(0.0005)) {
      // The drive holds its command while the runtime is down.
      for (Gripper& gripper : grippers_) {
        for (Duration time{}; time < kSettlingTime; time += kTickPeriod) {
          gripper.model.advance_tick(commands_[gripper.joint]);
        }
      }
      restart_robot();
    }
  }

  Random random_;
  CheckCounts& counts_;
  PolicyType policy_type_;
  RobotOptions options_;
  std::array<Gripper, 2> grippers_;
  std::optional<SharedState> shared_;
  std::optional<TickExecutor> executor_;
  GripSnapshot journal_{.grippers = std::vector<GripSnapshot::Gripper>(3)};
  AttemptOffer offer_;
  Stage stage_ = Stage::kNone;  // With which the newest attempt has ended.
  PickState state_ = PickState::kIdle;
  std::array<double, 3> commands_{0, kOpenWidth, kOpenWidth};
  std::array<float, 3> goals_{};
  RobotTime now_;
  RobotTime permit_end_time_;  // The newest with a valid permit.
  RobotTime invalid_end_time_;
  std::size_t invalid_joint_ = 0;
  std::uint64_t chunk_count_ = 0;
  std::uint32_t attempt_count_ = 0;
  bool has_restarted_ = false;  // Or was reset, since the newest tick.
};

// The parameter is RobotOptions::grippers_share_item.
using TwoGripperFuzzTest = testing::TestWithParam<bool>;

TEST_P(TwoGripperFuzzTest, NoItemIsTakenWithoutAPermitOrAfterAFailureAndNoGripIsLost) {
  CheckCounts counts;
  const std::uint64_t last_seed = get_last_permit_seed();
  for (std::uint64_t seed = 1; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    TwoGripperRun(seed, GetParam(), counts).run_for(600s);
  }
  EXPECT_GT(counts.refused_tick_count, last_seed);
  EXPECT_GT(counts.closing_failure_count, last_seed);
  EXPECT_GT(counts.kept_grip_count, last_seed);
}

INSTANTIATE_TEST_SUITE_P(ItemSharing, TwoGripperFuzzTest, testing::Bool());

TEST(GradualTwoGripperFuzzTest, OnlyOneGripperHoldsAnItemOfAPermit) {
  CheckCounts counts;
  const std::uint64_t last_seed = get_last_permit_seed();
  for (std::uint64_t seed = 1; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    TwoGripperRun(seed, /*grippers_share_item=*/false, counts, PolicyType::kGradual).run_for(600s);
  }
  EXPECT_GT(counts.excluded_tick_count, last_seed);
}

TEST(GradualTwoGripperFuzzTest, OnlyOneGripperHoldsASoftItemOfAPermit) {
  CheckCounts counts;
  const std::uint64_t last_seed = get_last_permit_seed();
  for (std::uint64_t seed = 1; seed <= last_seed && !HasFailure(); ++seed) {
    SCOPED_TRACE("seed=" + std::to_string(seed));
    TwoGripperRun(seed, /*grippers_share_item=*/false, counts, PolicyType::kRelaxing).run_for(600s);
  }
  EXPECT_GT(counts.excluded_tick_count, last_seed);
}

}  // namespace
}  // namespace fleetbrain
