#include "robot/control/motion_limiter.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "motion/joint_limits.h"
#include "motion/tick_code.h"
#include "robot/control/chunk_pool.h"
#include "robot/control/contact_detector.h"
#include "robot/control/error_correction.h"
#include "robot/control/jerk_limit.h"

// Each step has constant acceleration, so position' = position + (velocity + velocity') * step / 2.
// Choosing velocity' within its bounds therefore also bounds the differences of the positions.
namespace fleetbrain {
namespace {

// A lower speed is rounding error.
constexpr double kRestSpeed = 1e-14;
// A gripper's target is opening above this fraction of its max_velocity.
constexpr double kMinOpeningVelocityFraction = 0.002;

// `coasted_position` is the position after a step that ends at velocity 0.
double limit_near_bounds(const JointSpecification& joint, const PositionRange& range,
                         double velocity, double coasted_position, double step) {
  const double acceleration = kStoppingFraction * joint.max_acceleration;
  const double speed = std::abs(velocity);
  const double distance =
      velocity > 0 ? range.max_position - coasted_position : coasted_position - range.min_position;
  // A stop takes at least one step, so even a low speed covers speed * step.
  if (speed * (speed + acceleration * step) <= 2 * acceleration * distance &&
      speed * step <= distance) {
    return velocity;
  }
  return std::copysign(
      std::min(get_stopping_speed(distance, acceleration, step), std::max(distance, 0.0) / step),
      velocity);
}

// Returns the narrowest width of `joint` between `offset`, where it has `start_width`, and its next
// opening. A motion of `min_travel` or less is neither an opening nor a closing.
double find_closing_end(const Trajectory& plan, std::size_t joint, Duration offset,
                        double start_width, double min_travel) {
  const auto next_waypoint = static_cast<std::size_t>(std::max(offset, 0ns) / plan.step) + 1;
  double min_width = start_width;
  for (std::size_t index = next_waypoint * plan.joint_count + joint;
       index < plan.positions.size() && plan.positions[index] <= min_width + min_travel;
       index += plan.joint_count) {
    min_width = std::min<double>(min_width, plan.positions[index]);
  }
  return min_width < start_width - min_travel ? min_width : start_width;
}

}  // namespace

MotionLimiter::MotionLimiter(std::span<const JointSpecification> joints)
    : joints_(joints),
      has_jerk_limit_(std::ranges::any_of(
          joints, [](const JointSpecification& joint) { return joint.max_jerk.has_value(); })),
      values_((has_jerk_limit_ ? kBlockCount : kAccelerations) * joints.size()) {}

void MotionLimiter::reset_command(const JointState& state) noexcept {
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    reset_joint(joint, state.positions[joint], state.velocities[joint]);
  }
}

void MotionLimiter::reset_joint(std::size_t joint, double position, double velocity,
                                double acceleration) noexcept {
  const double max_velocity = joints_[joint].max_velocity;
  get_block(kPositions)[joint] = position;
  get_block(kVelocities)[joint] = std::clamp(velocity, -max_velocity, max_velocity);
  if (has_jerk_limit_) {
    get_block(kAccelerations)[joint] = acceleration;
    get_block(kPreviousTargetVelocities)[joint] = get_block(kVelocities)[joint];
  }
}

bool MotionLimiter::is_arm_moving(Duration step) const noexcept {
  return get_braking_fraction(to_seconds(step)) < 1;
}

double MotionLimiter::get_braking_fraction(double step) const noexcept {
  double fraction = 1;
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    const JointSpecification& joint = joints_[index];
    const double velocity = get_block(kVelocities)[index];
    if (joint.type == JointType::kGripper || std::abs(velocity) < kRestSpeed) {
      continue;
    }
    double deceleration = joint.max_acceleration;
    if (joint.max_jerk) {
      const double previous_deceleration =
          get_block(kAccelerations)[index] * (velocity > 0 ? -1 : 1);
      deceleration = std::min({deceleration, previous_deceleration + *joint.max_jerk * step,
                               get_ramp_acceleration(std::abs(velocity), *joint.max_jerk, step)});
    }
    fraction = std::min(fraction, deceleration * step / std::abs(velocity));
  }
  return fraction;
}

void MotionLimiter::brake_joint(std::size_t joint, double step, double fraction) noexcept {
  const double velocity = get_block(kVelocities)[joint];
  double change = -fraction * velocity;
  if (joints_[joint].type == JointType::kGripper) {
    const double max_change = joints_[joint].max_acceleration * step;
    change = -std::clamp(velocity, -max_change, max_change);
  } else if (fraction <
             0) {  // A joint is still ramping its acceleration down. None raises its own.
    const double previous_change = get_block(kAccelerations)[joint] * step;
    change = std::clamp(change, std::min(previous_change, 0.0), std::max(previous_change, 0.0));
  }
  const double next_velocity = velocity + change;
  get_block(kTargetVelocities)[joint] = next_velocity;
  get_block(kTargetPositions)[joint] =
      get_block(kPositions)[joint] + (velocity + next_velocity) * (step / 2);
}

void MotionLimiter::set_braking_target(Duration step) noexcept {
  const double fraction = get_braking_fraction(to_seconds(step));
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    brake_joint(joint, to_seconds(step), fraction);
  }
}

double MotionLimiter::apply_jerk_limit(std::size_t index, double unlimited_velocity,
                                       double step) noexcept {
  const double velocity = get_block(kVelocities)[index];
  const double target_velocity = get_block(kTargetVelocities)[index];
  const double target_change =
      target_velocity - std::exchange(get_block(kPreviousTargetVelocities)[index], target_velocity);
  double& acceleration = get_block(kAccelerations)[index];
  const std::optional<double> max_jerk = joints_[index].max_jerk;
  if (!max_jerk) {
    acceleration = (unlimited_velocity - velocity) / step;
    return unlimited_velocity;
  }
  acceleration = choose_acceleration(
      joints_[index], *max_jerk, {get_block(kPositions)[index], velocity, acceleration},
      {get_block(kTargetPositions)[index], target_velocity, target_change / step}, step);
  const double next_velocity = velocity + acceleration * step;
  return std::abs(next_velocity) < kRestSpeed ? 0 : next_velocity;
}

void MotionLimiter::sanitize_fallback_target(Duration step) noexcept {
  const JointTarget target = get_target();
  const double fraction = get_braking_fraction(to_seconds(step));
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    // The sum's square overflows for values that would overflow in advance_command.
    const double magnitude = std::abs(target.positions[joint]) + std::abs(target.velocities[joint]);
    if (joints_[joint].type == JointType::kGripper || !std::isfinite(magnitude * magnitude)) {
      brake_joint(joint, to_seconds(step), fraction);
    }
  }
}

void MotionLimiter::ignore_unplanned_opening(std::size_t joint, const Chunk& chunk,
                                             Duration offset) noexcept {
  const JointTarget target = get_target();
  const double width = get_block(kPositions)[joint];
  double planned_width = target.positions[joint];
  if (planned_width <= width) {
    return;
  }
  const Trajectory& plan = chunk.trajectory;
  const JointSpecification& gripper = joints_[joint];
  const double min_travel = kMinGripTravel * (gripper.max_position - gripper.min_position);
  planned_width = find_closing_end(plan, joint, offset, planned_width, min_travel);
  if (target.velocities[joint] < kMinOpeningVelocityFraction * gripper.max_velocity) {
    planned_width =
        std::min<double>(planned_width, std::span(plan.positions).last(plan.joint_count)[joint]);
  }
  if (planned_width < target.positions[joint]) {
    target.positions[joint] = std::max(width, planned_width);
    target.velocities[joint] = 0;
  }
}

void MotionLimiter::brake_grippers(Duration duration) noexcept {
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    double& velocity = get_block(kVelocities)[joint];
    if (joints_[joint].type == JointType::kGripper && velocity < 0) {
      velocity = std::min(0.0, velocity + joints_[joint].max_acceleration * to_seconds(duration));
    }
  }
}

TICK_CODE bool MotionLimiter::advance_command(Duration step_duration) noexcept {
  const double step = to_seconds(step_duration);
  const double half_step = step / 2;
  const double inverse_step = 1 / step;
  const JointTarget target = get_target();
  bool has_reached_target = true;
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    const JointSpecification& joint = joints_[index];
    const PositionRange range = get_position_range(joint);
    double& position = get_block(kPositions)[index];
    double& velocity = get_block(kVelocities)[index];
    const double max_change = joint.max_acceleration * step;
    const double error =
        target.positions[index] - (position + (velocity + target.velocities[index]) * half_step);
    PositionRange permitted_range = range;
    if (joint.type == JointType::kGripper) {
      permitted_range.min_position = std::max(range.min_position, get_block(kClosingLimits)[index]);
    }

    double next_velocity =
        target.velocities[index] +
        get_correction(error, kCorrectionFraction * joint.max_acceleration, step, inverse_step);
    next_velocity = std::clamp(next_velocity, -joint.max_velocity, joint.max_velocity);
    next_velocity = limit_near_bounds(joint, permitted_range, next_velocity,
                                      position + velocity * half_step, step);
    next_velocity = std::clamp(next_velocity, velocity - max_change, velocity + max_change);
    if (has_jerk_limit_) [[unlikely]] {
      next_velocity = apply_jerk_limit(index, next_velocity, step);
    }

    // A joint that starts outside its range moves only toward it. A gripper that can stop at its
    // closing limit does so, also within a step that is longer than the previous one.
    const bool can_stop = velocity * velocity <=
                          2 * joint.max_acceleration * (position - permitted_range.min_position);
    position =
        std::clamp(position + (velocity + next_velocity) * half_step,
                   can_stop ? permitted_range.min_position : std::min(range.min_position, position),
                   std::max(range.max_position, position));
    velocity = next_velocity;
    has_reached_target &= std::abs(position - target.positions[index]) <= max_change * step &&
                          std::abs(velocity - target.velocities[index]) <= max_change;
  }
  return has_reached_target;
}

}  // namespace fleetbrain
