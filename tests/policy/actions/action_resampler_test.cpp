#include "policy/actions/action_resampler.h"

#include <gmock/gmock.h>

#include <cmath>
#include <functional>
#include <map>
#include <numbers>

#include "motion/interpolation.h"
#include "motion/motion_plan.h"
#include "policy/actions/reference_tracker.h"

namespace fleetbrain {
namespace {

using testing::HasSubstr;

const JointSpecification kWrist{"wrist", JointType::kRevolute, -3, 3, 2, 3.75};
const JointSpecification kGripper{"gripper", JointType::kGripper, 0, 0.08, 0.2, 2};
constexpr Duration kActionStep = Duration(1s) / 15;
constexpr Duration kTickPeriod = 5ms;

// Returns the position that the model plans for `time_s` after it observed `position`.
using Model = std::function<double(double position, double time_s)>;

struct Servo {
  double lag_s = 0;
  double steady_error = 0;
};

// One joint under chunks at 10 Hz. The parameters are the action kind, the delay and the servo.
class ActionLoopTest : public testing::TestWithParam<std::tuple<ActionKind, Duration, Servo>> {
 protected:
  // Returns the command of each tick of 8 s.
  std::vector<JointWaypoint> run_model(const Model& model) {
    std::vector<JointWaypoint> commands;
    JointWaypoint measured{-servo.steady_error, 0};
    for (Duration now{}; now < 8s; now += kTickPeriod) {
      commands.push_back(get_command(now));
      measured.velocity = (commands.back().position - servo.steady_error - measured.position) /
                          (servo.lag_s + to_seconds(kTickPeriod));
      measured.position += measured.velocity * to_seconds(kTickPeriod);
      if (now % 100ms == 0ns) {
        chunks[now + delay] = *resample_actions(
            {.action_step = kActionStep, .action_joints = {{0, kind}}, .joints = {kWrist}},
            make_input(now, measured), compute_actions(model, measured.position));
      }
    }
    return commands;
  }

  [[nodiscard]] JointWaypoint get_command(Duration time) const {
    JointWaypoint command;
    if (auto chunk = chunks.upper_bound(time); chunk != chunks.begin()) {
      --chunk;
      sample_trajectory(chunk->second, time - chunk->first,
                        {{&command.position, 1}, {&command.velocity, 1}});
    }
    return command;
  }

  [[nodiscard]] PolicyInput make_input(Duration now, JointWaypoint measured) const {
    PolicyInput input{.joint_positions = {static_cast<float>(measured.position)},
                      .joint_velocities = {static_cast<float>(measured.velocity)},
                      .delay = delay,
                      .horizon = 750ms,
                      .committed_motion = {1, delay}};
    for (const JointWaypoint command : {get_command(now), get_command(now + delay)}) {
      input.committed_motion.positions.push_back(static_cast<float>(command.position));
      input.committed_motion.velocities.push_back(static_cast<float>(command.velocity));
    }
    return input;
  }

  [[nodiscard]] ActionMatrix compute_actions(const Model& model, double position) const {
    const double step_s = to_seconds(kActionStep);
    ActionMatrix actions{15, 1, {}};
    double previous = position;
    for (int row = 1; row <= 15; ++row) {
      const double planned = model(position, row * step_s);
      const std::array values{planned, planned - position, (planned - previous) / step_s};
      actions.values.push_back(values.at(static_cast<std::size_t>(kind)));
      previous = planned;
    }
    return actions;
  }

  const ActionKind kind = std::get<0>(GetParam());
  const Duration delay = std::get<1>(GetParam());
  const Servo servo = std::get<2>(GetParam());
  std::map<Duration, Trajectory> chunks;  // By start time.
};

TEST_P(ActionLoopTest, ConstantSpeedIsSteady) {
  const auto commands =
      run_model([](double position, double time_s) { return position + 0.3 * time_s; });
  const auto [slowest, fastest] =
      std::ranges::minmax(std::span(commands).last(1200), {}, &JointWaypoint::velocity);
  EXPECT_NEAR(slowest.velocity, 0.3, 0.015);
  EXPECT_NEAR(fastest.velocity, 0.3, 0.015);
}

TEST_P(ActionLoopTest, GoalIsReachedWithoutOvershoot) {
  const Model approach_goal = [](double position, double time_s) {
    return 0.5 + (position - 0.5) * std::exp(-1.5 * time_s);
  };
  const Model move_to_goal = [](double position, double time_s) {
    return position + std::clamp(0.5 - position, -0.6 * time_s, 0.6 * time_s);
  };
  const Model jump_to_goal = [](double, double) { return 0.5; };
  for (const Model& model : {approach_goal, move_to_goal, jump_to_goal}) {
    chunks.clear();
    const auto commands = run_model(model);
    EXPECT_NEAR(commands.back().position, 0.5, servo.steady_error + 0.001);
    EXPECT_NEAR(commands.end()[-200].position, commands.back().position, 0.001);
    EXPECT_LT(std::ranges::max(commands, {}, &JointWaypoint::position).position,
              commands.back().position + 0.01);
  }
}

TEST_P(ActionLoopTest, SteadyErrorDoesNotAccumulate) {
  const auto commands = run_model([](double position, double) { return position; });
  EXPECT_NEAR(commands.back().position, 0, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(AllKinds, ActionLoopTest,
                         testing::Combine(testing::Values(ActionKind::kPosition, ActionKind::kDelta,
                                                          ActionKind::kVelocity),
                                          testing::Values<Duration>(30ms, 120ms, 250ms),
                                          testing::Values(Servo{}, Servo{0.05, 0},
                                                          Servo{0.05, 0.005})));

// Plans from rest at position 0.04 for 15 equal rows.
Result<PolicyChunk> resample_row(std::vector<JointSpecification> joints,
                                 std::vector<OpenpiJoint> mappings,
                                 const std::vector<double>& row) {
  const std::vector<float> positions(joints.size(), 0.04F);
  const std::vector<float> velocities(joints.size());
  ActionMatrix actions{15, row.size(), {}};
  for (std::size_t index = 0; index < actions.row_count; ++index) {
    actions.values.insert(actions.values.end(), row.begin(), row.end());
  }
  return resample_actions({.action_step = kActionStep,
                           .action_joints = std::move(mappings),
                           .joints = std::move(joints)},
                          {.joint_positions = positions,
                           .joint_velocities = velocities,
                           .delay = 100ms,
                           .horizon = 1s,
                           .committed_motion = {positions.size(), 100ms, positions, velocities}},
                          actions);
}

TEST(ActionResamplerTest, WrappedPositionOfAContinuousJointIsReachedTheShorterWay) {
  const auto chunk = resample_row({{"wrist", JointType::kContinuous, 0, 0, 2, 10}},
                                  {{0, ActionKind::kPosition}}, {2 * std::numbers::pi - 0.1});
  EXPECT_NEAR(chunk->positions.back(), -0.1, 0.01);
}

// The actions ask for twice the joint's max_velocity, so they take at least twice their time.
TEST(ActionResamplerTest, OutputWaitsUntilTheArmHasReachedItsAction) {
  ActionMatrix actions{15, 1, {}};
  for (std::size_t row = 1; row <= actions.row_count; ++row) {
    actions.values.push_back(2 * to_seconds(kActionStep) * static_cast<double>(row));
  }
  const std::vector<OutputSeries> outputs{{"near", {{0ms, 0}, {300ms, 1}, {800ms, 2}}},
                                          {"done", {{800ms, 1}}}};
  const Result<PolicyChunk> chunk =
      resample_actions({kActionStep, {{0}}, {{"wrist", JointType::kRevolute, -3, 3, 1, 20}}},
                       {.joint_positions = {0},
                        .joint_velocities = {0},
                        .delay = 100ms,
                        .horizon = 1s,
                        .committed_motion = {1, 100ms, {0}, {0}}},
                       actions, outputs);
  ASSERT_TRUE(chunk);
  ASSERT_EQ(chunk->outputs.size(), 1);
  const std::vector<OutputSample>& samples = chunk->outputs[0].samples;
  ASSERT_EQ(samples.size(), 2);
  EXPECT_EQ(samples[0], (OutputSample{0ms, 0}));
  EXPECT_NEAR(chunk->positions.at(samples[1].offset / chunk->step), 0.6, 0.05);
}

TEST(ActionResamplerTest, VelocitiesAreClippedScaledAndLimitedTogether) {
  OpenpiJoint first{.action_kind = ActionKind::kVelocity,
                    .action_scale = 1.0 / 3,
                    .action_min = -1,
                    .action_max = 1};
  OpenpiJoint second = first;
  second.joint_index = 1;
  const Trajectory slow = *resample_row({kWrist, kWrist}, {first, second}, {0.1, -0.2});
  EXPECT_NEAR(slow.velocities.end()[-2], 0.3, 1e-6);
  EXPECT_NEAR(slow.velocities.end()[-1], -0.6, 1e-6);
  const Trajectory fast = *resample_row({kWrist, kWrist}, {first, second}, {4, -0.5});
  EXPECT_NEAR(fast.velocities.end()[-2], 2, 1e-6);
  EXPECT_NEAR(fast.velocities.end()[-1], -1, 1e-6);
  for (std::size_t index = 0; index < fast.velocities.size(); index += 2) {
    EXPECT_NEAR(fast.velocities[index], -2 * fast.velocities[index + 1], 1e-6) << index;
  }
}

TEST(ActionResamplerTest, ThresholdSelectsAnEndOfTheRange) {
  const OpenpiJoint mapping{.scale = -12.5, .offset = 1, .threshold = 0.5};
  EXPECT_NEAR(resample_row({kGripper}, {mapping}, {0.51})->positions.back(), 0, 1e-6);
  EXPECT_NEAR(resample_row({kGripper}, {mapping}, {0.5})->positions.back(), 0.08, 1e-6);
}

// The model moves the wrist from 0 at 0.1 rad/s, and closes the gripper from `closing_row` on. The
// arm rests for the whole delay, with a measured width of 0.04.
Trajectory resample_grasp(std::size_t closing_row, float commanded_width) {
  ActionMatrix actions{15, 2, {}};
  for (std::size_t row = 0; row < actions.row_count; ++row) {
    actions.values.push_back(0.1 * to_seconds(kActionStep) * static_cast<double>(row + 1));
    actions.values.push_back(row < closing_row ? 0.04 : 0);
  }
  return *resample_actions(
      {.action_step = kActionStep, .action_joints = {{0}, {1}}, .joints = {kWrist, kGripper}},
      {.joint_positions = {0, 0.04F},
       .joint_velocities = {0, 0},
       .delay = 400ms,
       .horizon = 1s,
       .committed_motion = {2, 400ms, {0, commanded_width}, {0, 0}}},
      actions);
}

TEST(ActionResamplerTest, GripperWaitsForAnArmThatIsBehindTheActions) {
  JointSample sample(2);
  const Trajectory chunk = resample_grasp(5, 0.04F);
  sample_trajectory(chunk, 300ms, sample.get_target());
  EXPECT_THAT(sample.positions, testing::Pointwise(testing::DoubleNear(0.002), {0.03, 0.04}));
  EXPECT_LT(chunk.positions.back(), 0.01);
}

TEST(ReferenceTrackerTest, AccelerationDelaysTheReferenceAndKeepsItsPath) {
  // The first joint starts at 1 rad/s, and the second accelerates once the first is at 0.3 rad.
  std::vector<JointReference> references(2, {25ms, {}, 700ms, 2});
  for (int index = 0; index <= 40; ++index) {
    const double time_s = index * 0.025;
    const double speed = std::max(time_s - 0.3, 0.0);
    references[0].waypoints.push_back({time_s, 1});
    references[1].waypoints.push_back({speed * speed / 2, speed});
  }
  const Trajectory chunk =
      track_references(std::array{kWrist, kWrist}, {2, 25ms, {0, 0}, {0, 0}}, references)
          .trajectory;
  for (std::size_t index = 0; index < chunk.positions.size(); index += 2) {
    EXPECT_LT(chunk.velocities[index], 1.01);
    EXPECT_NEAR(chunk.positions[index + 1],
                std::pow(std::max(chunk.positions[index] - 0.3, 0.0), 2) / 2, 0.002);
  }
}

// The model moves two joints from 0 to (0.24, 0.12) in `move_row_count` rows, which exceeds the
// first joint's max_velocity, and closes the gripper from `closing_row` on.
Trajectory resample_fast_grasp(ActionKind kind, int move_row_count, int closing_row) {
  ActionMatrix actions{15, 3, {}};
  for (int row = 0; row < 15; ++row) {
    const double distance = 0.24 / move_row_count;
    const double velocity = row < move_row_count ? distance / to_seconds(kActionStep) : 0;
    const double value =
        kind == ActionKind::kVelocity ? velocity : distance * std::min(row + 1, move_row_count);
    actions.values.insert(actions.values.end(), {value, value / 2, row < closing_row ? 0.08 : 0});
  }
  return *resample_actions(
      {.action_step = kActionStep,
       .action_joints = {{0, kind}, {1, kind}, {2}},
       .joints = {{"shoulder", JointType::kRevolute, -3, 3, 0.5, 3.75}, kWrist, kGripper}},
      {.joint_positions = {0, 0, 0.08F},
       .joint_velocities = {0, 0, 0},
       .delay = 30ms,
       .horizon = 1s,
       .committed_motion = {3, 30ms, {0, 0, 0.08F}, {0, 0, 0}}},
      actions);
}

TEST(ActionResamplerTest, VelocityLimitDelaysTheGripperAndTheOtherJoints) {
  for (const ActionKind kind : {ActionKind::kPosition, ActionKind::kDelta, ActionKind::kVelocity}) {
    for (const auto& [move_row_count, closing_row] : {std::pair{3, 3}, {1, 1}, {1, 0}}) {
      SCOPED_TRACE(testing::Message()
                   << "kind=" << static_cast<int>(kind) << " closing_row=" << closing_row);
      const Trajectory chunk = resample_fast_grasp(kind, move_row_count, closing_row);
      double max_path_error = 0;
      double max_grasp_distance = 0;
      for (std::size_t index = 0; index < chunk.positions.size(); index += 3) {
        const double position = chunk.positions[index];
        max_path_error =
            std::max(max_path_error, std::abs(chunk.positions[index + 1] - position / 2));
        if (chunk.positions[index + 2] < 0.075) {
          max_grasp_distance = std::max(max_grasp_distance, std::abs(0.24 - position));
        }
      }
      EXPECT_LT(max_path_error, 0.01);
      EXPECT_LT(max_grasp_distance, 0.005);
      EXPECT_LT(chunk.positions.back(), 0.05);
    }
  }
}

TEST(ActionResamplerTest, WrappedPositionIsAcceptedAfterSeveralTurns) {
  for (const float position : {-20.0F, 9.4F, 100.0F}) {
    const double wrapped = std::remainder(position + 0.1, 2 * std::numbers::pi);
    const Result<PolicyChunk> chunk =
        resample_actions({.action_step = kActionStep,
                          .action_joints = {{0}},
                          .joints = {{"wrist", JointType::kContinuous, 0, 0, 2, 10}}},
                         {.joint_positions = {position},
                          .joint_velocities = {0},
                          .delay = 100ms,
                          .horizon = 1s,
                          .committed_motion = {1, 100ms, {position}, {0}}},
                         {15, 1, std::vector(15, wrapped)});
    ASSERT_TRUE(chunk) << chunk.error().message;
    EXPECT_NEAR(chunk->positions.back(), position + 0.1, 0.01);
  }
}

TEST(ActionResamplerTest, ArmThatStartsFromRestKeepsItsGrip) {
  const Trajectory chunk = resample_grasp(0, 0);
  for (std::size_t index = 1; index < chunk.positions.size(); index += 2) {
    EXPECT_EQ(chunk.positions[index], 0);
  }
}

TEST(ActionResamplerTest, RefusesActionsInOtherUnits) {
  for (const ActionKind kind : {ActionKind::kPosition, ActionKind::kDelta, ActionKind::kVelocity}) {
    for (const double value : {45.0, std::nan("")}) {
      const Result<PolicyChunk> chunk = resample_row({kWrist}, {{0, kind}}, {value});
      ASSERT_FALSE(chunk);
      EXPECT_THAT(chunk.error().message, HasSubstr("joint \"wrist\""));
    }
  }
}

// A slow shoulder rests at `position` under `command`, with a gripper at a width of 0.04. Row i has
// the shoulder at `first_target` + i * `row_distance`, and the gripper at `width`.
Trajectory resample_stroke(float position, float command, double first_target, double row_distance,
                           double width, double max_velocity = 0.25) {
  ActionMatrix actions{15, 2, {}};
  for (int row = 0; row < 15; ++row) {
    actions.values.insert(actions.values.end(), {first_target + row * row_distance, width});
  }
  return *resample_actions(
      {.action_step = kActionStep,
       .action_joints = {{0}, {1}},
       .joints = {{"shoulder", JointType::kRevolute, -3, 3, max_velocity, 15}, kGripper}},
      {.joint_positions = {position, 0.04F},
       .joint_velocities = {0, 0},
       .delay = 20ms,
       .horizon = 1s,
       .committed_motion = {2, 20ms, {command, 0.04F}, {0, 0}}},
      actions);
}

TEST(ActionResamplerTest, GripperNeitherOpensNorClosesBeforeASlowedArmArrives) {
  for (const double width : {0.0, 0.08}) {
    const Trajectory chunk = resample_stroke(0, 0, 0.1, 0, width);
    for (std::size_t index = 0; chunk.positions.at(index) < 0.09; index += 2) {
      EXPECT_NEAR(chunk.positions[index + 1], 0.04, 1e-3) << "width=" << width;
    }
    EXPECT_NEAR(chunk.positions.back(), width, 1e-3);
  }
}

TEST(ActionResamplerTest, GripperWaitsForAnArmThatOnlyItsAccelerationLimitSlows) {
  for (const double width : {0.0, 0.08}) {
    const Trajectory chunk = resample_stroke(0, 0, 0.14, 0, width, /*max_velocity=*/2.5);
    for (std::size_t index = 0; chunk.positions.at(index) < 0.1; index += 2) {
      EXPECT_NEAR(chunk.positions[index + 1], 0.04, 1e-3) << "width=" << width;
    }
    EXPECT_NEAR(chunk.positions.back(), width, 1e-3);
  }
}

// A fast shoulder rests at 0, and row i has it at `positions[i]`, cyclically, with an open gripper.
// Returns the width after 75 ms of a gripper that starts at 0.04 with `gripper_velocity`.
double compute_opening(const std::vector<double>& positions, float gripper_velocity) {
  ActionMatrix actions{15, 2, {}};
  for (std::size_t row = 0; row < 15; ++row) {
    actions.values.insert(actions.values.end(), {positions[row % positions.size()], 0.08});
  }
  const Result<PolicyChunk> chunk =
      resample_actions({.action_step = kActionStep,
                        .action_joints = {{0}, {1}},
                        .joints = {{"shoulder", JointType::kRevolute, -3, 3, 2.5, 15}, kGripper}},
                       {.joint_positions = {0, 0.04F},
                        .joint_velocities = {0, gripper_velocity},
                        .delay = 20ms,
                        .horizon = 1s,
                        .committed_motion = {2, 20ms, {0, 0.04F}, {0, gripper_velocity}}},
                       actions);
  JointSample sample(2);
  sample_trajectory(*chunk, 75ms, sample.get_target());
  return sample.positions[1];
}

TEST(ActionResamplerTest, NoiseOfSingleRowsDoesNotHoldTheGripper) {
  EXPECT_NEAR(compute_opening({0.06, -0.02, 0.01}, 0), compute_opening({0}, 0), 1e-4);
  EXPECT_NEAR(compute_opening({0.06, 0.06, -0.01}, 0), compute_opening({0}, 0), 1e-4);
}

TEST(ActionResamplerTest, SmallOffsetOfAChunkDoesNotInterruptAStroke) {
  const auto velocity = static_cast<float>(kGripper.max_velocity / 2);
  EXPECT_NEAR(compute_opening({0.06}, velocity), compute_opening({0}, velocity), 1e-4);
  EXPECT_LT(compute_opening({0.5}, velocity), compute_opening({0}, velocity) - 1e-3);
}

TEST(ActionResamplerTest, GripperDoesNotWaitForAFirstRowThatTheArmNeverReaches) {
  for (const double width : {0.0, 0.08}) {
    for (const auto& [name, chunk] :
         {std::pair{"end of the range", resample_stroke(3, 3, 3.05, 0, width)},
          std::pair{"contact", resample_stroke(0, 0.05F, 0.05, 0, width)},
          std::pair{"steady motion", resample_stroke(0, 0, 0.08, 0.08, width)}}) {
      JointSample sample(2);
      sample_trajectory(chunk, 100ms, sample.get_target());
      EXPECT_LT(std::abs(sample.positions[1] - width), 0.035) << name << ", width=" << width;
    }
  }
}

}  // namespace
}  // namespace fleetbrain
