#pragma once

#include <vector>

#include "fleetbrain/robot_types.h"

namespace fleetbrain {

// The positions and velocities of all joints at one time.
struct JointSample {
  explicit JointSample(std::size_t joint_count) : positions(joint_count), velocities(joint_count) {}
  [[nodiscard]] JointState get_state() const { return {positions, velocities}; }
  JointTarget get_target() { return {positions, velocities}; }

  std::vector<double> positions;
  std::vector<double> velocities;
};

// Of a joint's max_velocity. Allows the noise that a learned policy commands while it holds a pose.
inline constexpr double kRestVelocityFraction = 0.01;

bool is_at_rest(std::span<const JointSpecification> joints, std::span<const double> velocities);

// The motion of an arm if no further chunk arrives: a cubic Hermite spline through unevenly spaced
// knots, which holds its last position. Except for the first three, functions require a knot.
class MotionPlan {
 public:
  void clear_knots(std::size_t joint_count);
  // `time` is not before the previous knot's. An equal time makes a discontinuity.
  void append_knot(RobotTime time, const auto& positions, const auto& velocities) {
    times_.push_back(time);
    knots_.positions.insert(knots_.positions.end(), positions.begin(), positions.end());
    knots_.velocities.insert(knots_.velocities.end(), velocities.begin(), velocities.end());
  }
  [[nodiscard]] const std::vector<RobotTime>& get_times() const { return times_; }
  // Its step has no meaning.
  [[nodiscard]] const Trajectory& get_knots() const { return knots_; }

  void sample_state(RobotTime time, const JointTarget& output) const;
  // Limits each velocity to what its joint can reach from the adjacent knots.
  void sample_trajectory(std::span<const JointSpecification> joints, RobotTime start_time,
                         Duration step, std::int64_t waypoint_count, Trajectory& output) const;
  // From this time on, the arm is at rest.
  [[nodiscard]] RobotTime find_rest_time(std::span<const JointSpecification> joints) const;
  // Whether the arm can change to `chunk`, whose first waypoint is at `origin`, at `start_time`.
  [[nodiscard]] bool is_continued_by(std::span<const JointSpecification> joints,
                                     const Trajectory& chunk, RobotTime origin,
                                     RobotTime start_time) const;

  void shift_times(Duration delay);
  // Keeps the motion from `time` on.
  void erase_before(RobotTime time);
  // Keeps the motion up to `time`, which becomes the last knot.
  void erase_after(RobotTime time);
  // Replaces the motion from `start_time` on by `chunk`, which has velocities.
  void splice_chunk(const Trajectory& chunk, RobotTime origin, RobotTime start_time);
  // Replaces the motion from `time` on by the default fallback, without a jerk limit.
  void splice_braking(std::span<const JointSpecification> joints, RobotTime time);

 private:
  std::vector<RobotTime> times_;
  Trajectory knots_;
};

}  // namespace fleetbrain
