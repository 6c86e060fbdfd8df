#include "policy/actions/reference_tracker.h"

#include <algorithm>
#include <cmath>

#include "motion/joint_limits.h"
#include "motion/motion_plan.h"

namespace fleetbrain {
namespace {

// Fraction of the acceleration limit that is planned; the robot's limiter keeps the rest.
constexpr double kAccelerationFraction = 0.8;
// Fraction by which rounding may put a reference's speed above a limit that it only equals.
constexpr double kSpeedTolerance = 1e-3;

// Element i is the largest `direction * position` that waypoint i may approach: that of the joint's
// range, or of the reference from i on, including the stop after its last waypoint.
std::vector<double> compute_bounds(const JointSpecification& joint, const JointReference& reference,
                                   double direction) {
  const PositionRange range = get_position_range(joint);
  std::vector<double> bounds(reference.waypoints.size(),
                             direction > 0 ? range.max_position : -range.min_position);
  const JointWaypoint& last = reference.waypoints.back();
  const double last_speed = std::max(0.0, direction * last.velocity);
  double extreme = direction * last.position +
                   last_speed * last_speed / (2 * kAccelerationFraction * joint.max_acceleration);
  for (std::size_t index = bounds.size(); index-- > 0;) {
    extreme = std::max(extreme, direction * reference.waypoints[index].position);
    bounds[index] = std::min(bounds[index], extreme);
  }
  return bounds;
}

// Returns the index of the waypoint that ends the segment with the fractional index `phase`.
std::size_t get_segment_end(double phase) {
  return static_cast<std::size_t>(std::max(std::ceil(phase), 1.0));
}

JointWaypoint sample_reference(const JointReference& reference, double phase) {
  const std::size_t index = get_segment_end(phase);
  const JointWaypoint next = reference.waypoints[index];
  const JointWaypoint previous = reference.waypoints[index - 1];
  const double weight = static_cast<double>(index) - phase;
  return {std::lerp(next.position, previous.position, weight),
          std::lerp(next.velocity, previous.velocity, weight)};
}

// Returns the increment of `phase`, at most 1, that the arm's velocity limits allow in one step.
double compute_phase_increment(std::span<const JointSpecification> joints,
                               std::span<const JointReference> references, double phase) {
  // The number of steps that the segment before waypoint `index` takes.
  const auto compute_step_count = [&](std::size_t index) {
    double step_count = 1;
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      if (joints[joint].type != JointType::kGripper) {
        const auto& waypoints = references[joint].waypoints;
        const double distance = std::abs(waypoints[index].position - waypoints[index - 1].position);
        step_count = std::max(step_count, distance / (joints[joint].max_velocity *
                                                      to_seconds(references[joint].step)));
      }
    }
    return step_count;
  };
  const std::size_t index = get_segment_end(phase);
  const double remainder = static_cast<double>(index) - phase;
  const double step_count = compute_step_count(index);
  if (remainder * step_count >= 1) {
    return 1 / step_count;
  }
  return std::min(1.0, remainder + (1 - remainder * step_count) / compute_step_count(index + 1));
}

// Each step has constant acceleration, which the robot's cubic interpolation reproduces exactly.
class JointTracker {
 public:
  JointTracker(const JointSpecification& joint, const JointReference& reference,
               JointWaypoint start)
      : joint_(joint),
        reference_(reference),
        step_(to_seconds(reference.step)),
        acceleration_(kAccelerationFraction * joint.max_acceleration),
        upper_bounds_(compute_bounds(joint, reference, 1)),
        lower_bounds_(compute_bounds(joint, reference, -1)),
        state_(start) {}

  // Chooses the velocity at the fractional waypoint index `phase`, which this step has advanced by
  // `phase_increment`. Returns the multiple of the acceleration limit that it needs.
  double plan_step(double phase, double phase_increment) {
    const std::size_t index = get_segment_end(phase);
    const double coasted_position = state_.position + state_.velocity * step_ / 2;
    const double max_speed =
        reference_.max_speed * (joint_.type == JointType::kGripper ? 1 : phase_increment);
    min_velocity_ = -std::min(max_speed, get_max_speed(lower_bounds_[index] + coasted_position));
    max_velocity_ = std::min(max_speed, get_max_speed(upper_bounds_[index] - coasted_position));
    target_ = sample_reference(reference_, phase);
    if (phase_increment < 1) {
      target_.velocity =
          (target_.position - sample_reference(reference_, phase - phase_increment).position) /
          step_;
    }
    // Solves velocity = target_.velocity + error / correction_time for the error after this step.
    const double correction_time = to_seconds(reference_.correction_time);
    const double velocity =
        (target_.velocity * correction_time + target_.position - coasted_position) /
        (correction_time + step_ / 2);
    velocity_change_ = std::clamp(velocity, min_velocity_, max_velocity_) - state_.velocity;
    const double required_velocity = (1 - kSpeedTolerance) * target_.velocity;
    is_speed_limited_ = (required_velocity < min_velocity_ || required_velocity > max_velocity_) &&
                        std::abs(state_.velocity) > kRestVelocityFraction * joint_.max_velocity;
    return std::abs(velocity_change_) / (acceleration_ * step_);
  }

  // Applies `fraction` of the planned change of velocity, or more if the joint has to brake.
  void advance_state(double fraction) {
    const double velocity = std::clamp(
        std::clamp(state_.velocity + fraction * velocity_change_, min_velocity_, max_velocity_),
        state_.velocity - acceleration_ * step_, state_.velocity + acceleration_ * step_);
    state_ = {state_.position + (state_.velocity + velocity) * step_ / 2, velocity};
  }

  [[nodiscard]] JointWaypoint get_state() const { return state_; }
  [[nodiscard]] JointWaypoint get_target() const { return target_; }
  // False at rest, so that a joint at the end of its range does not stop the others.
  [[nodiscard]] bool is_speed_limited() const { return is_speed_limited_; }

 private:
  [[nodiscard]] double get_max_speed(double distance) const {
    return std::min(joint_.max_velocity, get_stopping_speed(distance, acceleration_, step_));
  }

  const JointSpecification& joint_;
  const JointReference& reference_;
  double step_;
  double acceleration_;
  std::vector<double> upper_bounds_;
  std::vector<double> lower_bounds_;
  JointWaypoint state_;
  // Of the planned step.
  JointWaypoint target_;
  double min_velocity_ = 0;
  double max_velocity_ = 0;
  double velocity_change_ = 0;
  bool is_speed_limited_ = false;
};

}  // namespace

TrackedMotion track_references(std::span<const JointSpecification> joints,
                               const Trajectory& committed_motion,
                               std::span<const JointReference> references) {
  const std::size_t start_index = committed_motion.positions.size() - joints.size();
  std::vector<JointTracker> trackers;
  trackers.reserve(joints.size());
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    trackers.emplace_back(joints[joint], references[joint],
                          JointWaypoint{committed_motion.positions[start_index + joint],
                                        committed_motion.velocities[start_index + joint]});
  }
  const auto is_arm_joint = [&](std::size_t joint) {
    return joints[joint].type != JointType::kGripper;
  };
  Trajectory chunk{.joint_count = joints.size(), .step = references.front().step};
  std::vector<Duration> reference_times;
  double phase = 0;
  const auto append_waypoint = [&] {
    reference_times.push_back(from_seconds(phase * to_seconds(chunk.step)));
    for (const JointTracker& tracker : trackers) {
      chunk.positions.push_back(static_cast<float>(tracker.get_state().position));
      chunk.velocities.push_back(static_cast<float>(tracker.get_state().velocity));
    }
  };
  append_waypoint();
  for (std::size_t index = 1; index < references.front().waypoints.size(); ++index) {
    const double phase_increment = compute_phase_increment(joints, references, phase);
    phase += phase_increment;
    bool is_speed_limited = phase_increment < 1;
    double arm_ratio = 1;
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      const double ratio = trackers[joint].plan_step(phase, phase_increment);
      is_speed_limited |= is_arm_joint(joint) && trackers[joint].is_speed_limited();
      arm_ratio = std::max(arm_ratio, is_arm_joint(joint) ? ratio : 1);
    }
    double projected_error = 0;
    double squared_distance = 0;
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      JointTracker& tracker = trackers[joint];
      tracker.advance_state(is_arm_joint(joint) ? 1 / arm_ratio : 1);
      const double distance =
          is_arm_joint(joint) ? tracker.get_target().velocity * to_seconds(chunk.step) : 0;
      projected_error += distance * (tracker.get_target().position - tracker.get_state().position);
      squared_distance += distance * distance;
    }
    if ((arm_ratio > 1 || is_speed_limited) && projected_error > 0) {
      phase -= phase_increment * std::min(projected_error / squared_distance, 1.0);
    }
    append_waypoint();
  }
  return {std::move(chunk), std::move(reference_times)};
}

}  // namespace fleetbrain
