#include "robot/control/jerk_limit.h"

#include "motion/joint_limits.h"
#include "robot/control/error_correction.h"

namespace fleetbrain {
namespace {

// Fraction of the jerk limit that a ramp is planned with. Its last steps need up to 9/8 of that.
constexpr double kRampFraction = 0.85;
constexpr double kPositionTolerance = 1e-11;

// The furthest that a joint still travels in the positive direction if it brakes from now on.
double get_stopping_distance(double velocity, double acceleration, double max_acceleration,
                             double jerk) {
  acceleration = std::max(acceleration, -max_acceleration);
  const auto get_distance = [&](double time, double signed_jerk) {
    return time * (velocity + time * (acceleration / 2 + time * signed_jerk / 6));
  };
  const double ramp_change = acceleration * acceleration / (2 * jerk);
  if (velocity + std::copysign(ramp_change, acceleration) <= 0) {
    // The joint reverses while its deceleration returns to 0, or never moves forward.
    return velocity <= 0
               ? 0
               : get_distance(
                     (-acceleration - std::sqrt(2 * jerk * (ramp_change - velocity))) / jerk, jerk);
  }
  // The deceleration ramps up to `peak`, stays there, and ramps down.
  const double peak = std::min(max_acceleration, std::sqrt(jerk * (velocity + ramp_change)));
  const double final_speed = peak * peak / (2 * jerk);
  const double initial_speed = velocity + ramp_change - final_speed;
  return get_distance((acceleration + peak) / jerk, -jerk) +
         (initial_speed * initial_speed - final_speed * final_speed) / (2 * peak) +
         final_speed * peak / (3 * jerk);
}

// A position loop around a velocity loop, with the target's acceleration as feedforward.
double get_tracking_acceleration(const JointSpecification& joint, double max_jerk,
                                 const JointMotion& command, const JointMotion& target,
                                 double step) {
  const double error =
      target.position - (command.position + (command.velocity + target.velocity) * (step / 2));
  if (std::abs(error) < kPositionTolerance) {  // The target continues the command, as braking does.
    return (target.velocity - command.velocity) / step;
  }
  // The position loop must be slower than the velocity loop's ramps.
  const double response_time = 1.5 * joint.max_acceleration / max_jerk + 2 * step;
  // A joint that ramps up to a target's speed falls behind it. To remove that error at once it
  // would have to exceed the plan's speed, so the error stays until the target slows down.
  const double speed = std::abs(target.velocity);
  const double ramp_time =
      std::max(2 * std::sqrt(speed / (kRampFraction * max_jerk)), speed / joint.max_acceleration);
  const double ramp_distance = target.velocity * ramp_time;
  const double deferred_error =
      std::clamp(error, std::min(ramp_distance, 0.0), std::max(ramp_distance, 0.0));
  const double correction =
      get_correction(error - deferred_error, kCorrectionFraction * joint.max_acceleration,
                     response_time, 1 / response_time);
  // A joint that caught up with the target's velocity at full acceleration would overshoot it when
  // that acceleration ends, which it can as abruptly as it began.
  const double velocity_deficit = target.velocity - target.acceleration * step - command.velocity;
  const bool is_catching_up =
      target.acceleration * target.velocity > 0 &&
      velocity_deficit * std::copysign(1.0, target.velocity) > max_jerk * step * step;
  const double feedforward =
      is_catching_up
          ? 0
          : std::clamp(target.acceleration, -joint.max_acceleration, joint.max_acceleration);
  return feedforward +
         get_ramp_acceleration(target.velocity + correction - command.velocity - feedforward * step,
                               max_jerk, step);
}

// True if the joint can stop within its range after a step with `acceleration`.
bool can_stop_in_range(const JointSpecification& joint, double max_jerk, const JointMotion& command,
                       double acceleration, double step) {
  const PositionRange range = get_position_range(joint);
  const double velocity = command.velocity + acceleration * step;
  const double position = command.position + (command.velocity + velocity) * (step / 2);
  const auto get_travel = [&](double direction) {
    return std::max(0.0, get_stopping_distance(direction * velocity, direction * acceleration,
                                               kStoppingFraction * joint.max_acceleration,
                                               kStoppingFraction * kRampFraction * max_jerk));
  };
  return position + get_travel(1) <= std::max(range.max_position, command.position) &&
         position - get_travel(-1) >= std::min(range.min_position, command.position);
}

}  // namespace

double get_ramp_acceleration(double velocity_change, double max_jerk, double step) noexcept {
  return get_correction(velocity_change, kRampFraction * max_jerk, step, 1 / step);
}

double choose_acceleration(const JointSpecification& joint, double max_jerk,
                           const JointMotion& command, const JointMotion& target,
                           double step) noexcept {
  // The ramp after this step is planned in continuous time, because its steps can be any shorter.
  const auto get_max_acceleration = [&](double velocity) {
    return std::min(joint.max_acceleration, get_stopping_speed(joint.max_velocity - velocity,
                                                               kRampFraction * max_jerk, 2 * step));
  };
  const auto limit_acceleration = [&](double acceleration) {
    return std::clamp(std::clamp(acceleration, -get_max_acceleration(-command.velocity),
                                 get_max_acceleration(command.velocity)),
                      command.acceleration - max_jerk * step,
                      command.acceleration + max_jerk * step);
  };
  // A target beyond the range becomes one at rest on the limit, which is approached smoothly.
  const PositionRange range = get_position_range(joint);
  const double reachable_position =
      std::clamp(target.position, std::min(range.min_position, command.position),
                 std::max(range.max_position, command.position));
  const double tracking_acceleration = get_tracking_acceleration(
      joint, max_jerk, command,
      reachable_position == target.position ? target : JointMotion{reachable_position}, step);
  const double acceleration = limit_acceleration(tracking_acceleration);
  return can_stop_in_range(joint, max_jerk, command, acceleration, step)
             ? acceleration
             : limit_acceleration(get_ramp_acceleration(-command.velocity, max_jerk, step));
}

}  // namespace fleetbrain
