#include "policy/simulated/toy_planner.h"

#include <algorithm>
#include <cmath>

#include "policy/simulated/toy_scene.h"

namespace fleetbrain::toy_arm {
namespace {

constexpr Duration kPreferredStep = 100ms;
// Twelve waypoints with velocities take 576 bytes, so a chunk always fits one packet.
constexpr std::int64_t kMaxStepCount = 11;

// Fractions of a joint's limits. Plans brake more gently than they may accelerate, which leaves
// a margin for a correction when the next chunk starts between two waypoints.
constexpr double kBrakingFraction = 0.5;
constexpr double kAccelerationFraction = 0.7;
constexpr double kMinSpeedFraction = 1e-4;
constexpr double kMaxSpeedFraction = 0.9;

// The gripper moves once every other joint is this near its goal, in metres or radians.
constexpr double kArrivalTolerance = 0.003;

struct ArmState {
  JointVector positions{};
  JointVector velocities{};
};

struct Goal {
  JointVector pose{};  // Its gripper width applies until the arm has arrived.
  double final_gripper_width = kOpenWidth;
  double speed_fraction = kMaxSpeedFraction;
};

// Copies the last waypoint of `values`, or zeros if there is none.
bool read_last_waypoint(const std::vector<float>& values, JointVector& output) {
  if (values.size() % kJointCount != 0) {
    return false;
  }
  if (!values.empty()) {
    std::copy(values.end() - kJointCount, values.end(), output.begin());
  }
  return std::ranges::all_of(output, [](double value) { return std::isfinite(value); });
}

std::optional<ArmState> read_start_state(const PolicyInput& input) {
  const Trajectory& committed = input.committed_motion;
  const bool has_motion = !committed.positions.empty();
  ArmState state;
  const bool is_valid =
      input.joint_positions.size() == kJointCount &&
      read_last_waypoint(has_motion ? committed.positions : input.joint_positions,
                         state.positions) &&
      read_last_waypoint(has_motion ? committed.velocities : input.joint_velocities,
                         state.velocities);
  return is_valid ? std::optional(state) : std::nullopt;
}

Goal make_braking_goal(const ArmState& state, double step_seconds) {
  Goal goal;
  for (std::size_t index = 0; index < kGripper; ++index) {
    const JointSpecification& joint = get_joints()[index];
    const double velocity = state.velocities[index];
    const double braking_seconds =
        std::max(step_seconds, std::abs(velocity) / (kBrakingFraction * joint.max_acceleration));
    goal.pose[index] = std::clamp(state.positions[index] + velocity * braking_seconds / 2,
                                  joint.min_position, joint.max_position);
  }
  goal.pose[kGripper] = kOpenWidth;
  return goal;
}

std::optional<Goal> choose_goal(const PolicyInput& input, const ArmState& state,
                                double step_seconds) {
  const std::optional<Scene> scene = decode_scene(input.get_tensors());
  if (!scene || (!input.task && !scene->is_holding)) {
    return make_braking_goal(state, step_seconds);
  }
  const std::optional<JointVector> pose = solve_pose(scene->is_holding ? scene->bin : scene->item);
  if (!pose) {
    return std::nullopt;
  }
  Goal goal{
      .pose = *pose,
      .speed_fraction = std::clamp(scene->speed_fraction, kMinSpeedFraction, kMaxSpeedFraction)};
  if (scene->is_holding) {
    goal.pose[kGripper] = kClosedWidth;
  } else if (input.task->has_permit) {
    goal.final_gripper_width = kClosedWidth;
  }
  return goal;
}

// The velocity at the end of a step from which steps of constant deceleration, each removing at
// most `velocity_decrement`, stop after exactly `distance`. `distance` includes the half step that
// this velocity itself contributes to the current step.
double compute_stopping_velocity(double distance, double step_seconds, double velocity_decrement) {
  const double single_step_velocity = std::abs(distance) / step_seconds;
  if (single_step_velocity <= velocity_decrement) {
    return distance / step_seconds;
  }
  const double full_step_count =
      std::floor((std::sqrt(1 + 8 * single_step_velocity / velocity_decrement) - 1) / 2);
  return std::copysign(
      single_step_velocity / (full_step_count + 1) + velocity_decrement * full_step_count / 2,
      distance);
}

bool has_arrived(const ArmState& state, const Goal& goal) {
  for (std::size_t index = 0; index < kGripper; ++index) {
    if (std::abs(state.positions[index] - goal.pose[index]) > kArrivalTolerance) {
      return false;
    }
  }
  return true;
}

// A gripper that has passed `width` stays there: a reversal would use or spend the pick permit.
double get_gripper_target(const ArmState& state, double width, double step_seconds) {
  const double rest_width =
      state.positions[kGripper] + state.velocities[kGripper] * step_seconds / 2;
  return width > kItemWidth ? std::max(width, rest_width) : std::min(width, rest_width);
}

// Acceleration is constant within a step, so cubic Hermite interpolation reproduces it exactly.
void advance_state(const Goal& goal, double step_seconds, ArmState& state) {
  const std::vector<JointSpecification>& joints = get_joints();
  JointVector target = goal.pose;
  // The fingers may already hold the item, so a grasp continues even if the arm overshoots it.
  const bool is_grasping = goal.final_gripper_width == kClosedWidth &&
                           state.positions[kGripper] < kOpenWidth - kArrivalTolerance;
  const double width =
      is_grasping || has_arrived(state, goal) ? goal.final_gripper_width : goal.pose[kGripper];
  target[kGripper] = get_gripper_target(state, width, step_seconds);
  for (std::size_t index = 0; index < kJointCount; ++index) {
    const double velocity = state.velocities[index];
    const double max_change = joints[index].max_acceleration * step_seconds;
    const double max_speed =
        joints[index].max_velocity * (index == kGripper ? kMaxSpeedFraction : goal.speed_fraction);
    const double distance = target[index] - state.positions[index] - velocity * step_seconds / 2;
    const double desired =
        std::clamp(compute_stopping_velocity(distance, step_seconds, kBrakingFraction * max_change),
                   -max_speed, max_speed);
    const double next = std::clamp(desired, velocity - kAccelerationFraction * max_change,
                                   velocity + kAccelerationFraction * max_change);
    state.positions[index] += (velocity + next) * step_seconds / 2;
    state.velocities[index] = next;
  }
}

void write_waypoint(const ArmState& state, std::size_t waypoint_index, Trajectory& chunk) {
  for (std::size_t index = 0; index < kJointCount; ++index) {
    const std::size_t value_index = waypoint_index * kJointCount + index;
    chunk.positions[value_index] = static_cast<float>(state.positions[index]);
    chunk.velocities[value_index] = static_cast<float>(state.velocities[index]);
  }
}

}  // namespace

void plan_chunk(const PolicyInput& input, Trajectory& chunk) {
  chunk.joint_count = kJointCount;
  chunk.positions.clear();
  chunk.velocities.clear();
  const Duration span = input.horizon - input.delay;
  std::optional<ArmState> state = read_start_state(input);
  if (!state || span <= 0ns) {
    return;
  }
  chunk.step = std::max(kPreferredStep, span / kMaxStepCount + 1ns);
  const double step_seconds = to_seconds(chunk.step);
  const std::optional<Goal> goal = choose_goal(input, *state, step_seconds);
  if (!goal) {
    return;
  }
  const auto waypoint_count = static_cast<std::size_t>((span - 1ns) / chunk.step + 2);
  chunk.positions.resize(waypoint_count * kJointCount);
  chunk.velocities.resize(waypoint_count * kJointCount);
  write_waypoint(*state, 0, chunk);
  for (std::size_t waypoint_index = 1; waypoint_index < waypoint_count; ++waypoint_index) {
    advance_state(*goal, step_seconds, *state);
    write_waypoint(*state, waypoint_index, chunk);
  }
}

double compute_speed_fraction(const JointVector& start, const JointVector& goal,
                              Duration duration) {
  // Speeding up and braking take about one step each, and cover half of a step's distance each.
  const double cruise_seconds = to_seconds(std::max(duration - kPreferredStep * 3 / 2, 1ns));
  double fraction = 0;
  for (std::size_t index = 0; index < kGripper; ++index) {
    const double speed = std::abs(goal[index] - start[index]) / cruise_seconds;
    fraction = std::max(fraction, speed / get_joints()[index].max_velocity);
  }
  return std::clamp(fraction, kMinSpeedFraction, kMaxSpeedFraction);
}

}  // namespace fleetbrain::toy_arm
