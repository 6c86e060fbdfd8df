#include "robot/motion_limiter.h"

#include <algorithm>
#include <cmath>

#include "common/tick_code.h"

// Each step has constant acceleration, so position' = position + (velocity + velocity') * step / 2.
// Choosing velocity' within its bounds therefore also bounds the differences of the positions.
namespace fleetbrain {
namespace {

// Share of the acceleration limit that is planned for removing a position error; the rest is left
// for the target's own acceleration.
constexpr double kCorrectionShare = 0.5;
// Share that is planned for stopping before a position limit; the rest absorbs discretization.
constexpr double kStoppingShare = 0.9;

// The highest speed at the end of a step from which `acceleration` stops within `distance`, where
// `distance` is what remains if the step ends at speed 0.
double get_stopping_speed(double distance, double acceleration, double step) {
  const double half_change = acceleration * step / 2;
  return std::sqrt(half_change * half_change + 2 * acceleration * std::max(distance, 0.0)) -
         half_change;
}

// Returns the velocity, relative to the target's, that removes `error` without overshoot.
double get_correction(double error, double acceleration, double step, double inverse_step) {
  const double distance = std::abs(error);
  if (distance <= acceleration * step * step) {
    return error * inverse_step;
  }
  return std::copysign(get_stopping_speed(distance, acceleration, step), error);
}

// `coasted_position` is the position after a step that ends at velocity 0.
double limit_near_bounds(const JointSpecification& joint, double velocity, double coasted_position,
                         double step) {
  const double acceleration = kStoppingShare * joint.max_acceleration;
  const double speed = std::abs(velocity);
  const double distance =
      velocity > 0 ? joint.max_position - coasted_position : coasted_position - joint.min_position;
  if (speed * (speed + acceleration * step) <= 2 * acceleration * distance) {
    return velocity;
  }
  return std::copysign(get_stopping_speed(distance, acceleration, step), velocity);
}

}  // namespace

MotionLimiter::MotionLimiter(std::span<const JointSpecification> joints)
    : joints_(joints), values_(kBlockCount * joints.size()) {}

void MotionLimiter::reset_command(const JointState& state) noexcept {
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    const double max_velocity = joints_[joint].max_velocity;
    get_block(kPositions)[joint] = state.positions[joint];
    get_block(kVelocities)[joint] =
        std::clamp(state.velocities[joint], -max_velocity, max_velocity);
  }
}

void MotionLimiter::brake_joint(std::size_t joint, double step) noexcept {
  const double velocity = get_block(kVelocities)[joint];
  const double max_change = joints_[joint].max_acceleration * step;
  const double next_velocity = velocity - std::clamp(velocity, -max_change, max_change);
  get_block(kTargetVelocities)[joint] = next_velocity;
  get_block(kTargetPositions)[joint] =
      get_block(kPositions)[joint] + (velocity + next_velocity) * (step / 2);
}

void MotionLimiter::set_braking_target(Duration step) noexcept {
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    brake_joint(joint, to_seconds(step));
  }
}

void MotionLimiter::sanitize_fallback_target(Duration step) noexcept {
  const JointTarget target = get_target();
  for (std::size_t joint = 0; joint < joints_.size(); ++joint) {
    // The sum's square overflows for values that would overflow in advance_command.
    const double magnitude = std::abs(target.positions[joint]) + std::abs(target.velocities[joint]);
    if (joints_[joint].type == JointType::kGripper || !std::isfinite(magnitude * magnitude)) {
      brake_joint(joint, to_seconds(step));
    }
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

TICK_CODE bool MotionLimiter::advance_command(Duration step_duration,
                                              bool may_close_gripper) noexcept {
  const double step = to_seconds(step_duration);
  const double half_step = step / 2;
  const double inverse_step = 1 / step;
  const JointTarget target = get_target();
  bool has_reached_target = true;
  for (std::size_t index = 0; index < joints_.size(); ++index) {
    const JointSpecification& joint = joints_[index];
    double& position = get_block(kPositions)[index];
    double& velocity = get_block(kVelocities)[index];
    const double max_change = joint.max_acceleration * step;
    const double error =
        target.positions[index] - (position + (velocity + target.velocities[index]) * half_step);
    const bool is_gated = joint.type == JointType::kGripper && !may_close_gripper;

    double next_velocity =
        target.velocities[index] +
        get_correction(error, kCorrectionShare * joint.max_acceleration, step, inverse_step);
    next_velocity =
        std::clamp(next_velocity, is_gated ? 0 : -joint.max_velocity, joint.max_velocity);
    next_velocity = limit_near_bounds(joint, next_velocity, position + velocity * half_step, step);
    next_velocity = std::clamp(next_velocity, velocity - max_change, velocity + max_change);

    // A joint that starts outside its range moves only toward it.
    position =
        std::clamp(position + (velocity + next_velocity) * half_step,
                   std::min(joint.min_position, position), std::max(joint.max_position, position));
    velocity = next_velocity;
    has_reached_target &= std::abs(position - target.positions[index]) <= max_change * step &&
                          std::abs(velocity - target.velocities[index]) <= max_change;
  }
  return has_reached_target;
}

}  // namespace fleetbrain
