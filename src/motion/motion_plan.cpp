#include "motion/motion_plan.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

#include "motion/interpolation.h"

namespace fleetbrain {
namespace {

// A discontinuity is tolerated if max_velocity and max_acceleration span it in this time.
constexpr double kContinuityToleranceSeconds = 0.01;

// In a shorter segment, a cubic would turn a small position error into a high velocity.
constexpr Duration kMinCubicDuration = 10ms;

struct Segment {
  std::size_t first_knot = 0;
  std::size_t last_knot = 0;  // Equals first_knot after the plan's end.
  Duration duration{};
  Duration offset{};
};

Segment find_segment(const std::vector<RobotTime>& times, RobotTime time) {
  time = std::max(time, times.front());
  const auto next = std::ranges::upper_bound(times, time);
  const auto index = static_cast<std::size_t>(next - times.begin()) - 1;
  return next == times.end() ? Segment{index, index, 1ns, 0ns}
                             : Segment{index, index + 1, *next - times[index], time - times[index]};
}

void sample_knots(const Trajectory& knots, const Segment& segment, const JointTarget& output) {
  if (segment.duration >= kMinCubicDuration) {
    sample_segment(knots, segment.first_knot, segment.duration, segment.offset, output);
    return;
  }
  const double fraction = to_seconds(segment.offset) / to_seconds(segment.duration);
  for (std::size_t joint = 0; joint < knots.joint_count; ++joint) {
    const auto interpolate_values = [&](const std::vector<float>& values) {
      return std::lerp(double{values[segment.first_knot * knots.joint_count + joint]},
                       double{values[segment.last_knot * knots.joint_count + joint]}, fraction);
    };
    output.positions[joint] = interpolate_values(knots.positions);
    output.velocities[joint] = interpolate_values(knots.velocities);
  }
}

// Returns one of two buffers of the calling thread, so that sampling allocates nothing.
JointSample& get_scratch_sample(std::size_t joint_count, std::size_t index = 0) {
  thread_local std::array samples{JointSample(0), JointSample(0)};
  samples[index].positions.resize(joint_count);
  samples[index].velocities.resize(joint_count);
  return samples[index];
}

}  // namespace

bool is_at_rest(std::span<const JointSpecification> joints, std::span<const double> velocities) {
  return std::ranges::equal(joints, velocities, [](const auto& joint, double velocity) {
    return std::abs(velocity) <= kRestVelocityFraction * joint.max_velocity;
  });
}

void MotionPlan::clear_knots(std::size_t joint_count) {
  times_.clear();
  knots_.joint_count = joint_count;
  knots_.positions.clear();
  knots_.velocities.clear();
}

void MotionPlan::sample_state(RobotTime time, const JointTarget& output) const {
  sample_knots(knots_, find_segment(times_, time), output);
}

void MotionPlan::sample_trajectory(std::span<const JointSpecification> joints, RobotTime start_time,
                                   Duration step, std::int64_t waypoint_count,
                                   Trajectory& output) const {
  JointSample& sample = get_scratch_sample(knots_.joint_count);
  output.joint_count = knots_.joint_count;
  output.step = step;
  output.positions.resize(waypoint_count * knots_.joint_count);
  output.velocities.resize(output.positions.size());
  for (std::int64_t index = 0; index < waypoint_count; ++index) {
    const Segment segment = find_segment(times_, start_time + step * index);
    sample_knots(knots_, segment, sample.get_target());
    const double seconds = to_seconds(std::min(segment.offset, segment.duration - segment.offset));
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      const auto [lower, upper] =
          std::minmax(knots_.velocities[segment.first_knot * joints.size() + joint],
                      knots_.velocities[segment.last_knot * joints.size() + joint]);
      const double max_change = joints[joint].max_acceleration * seconds;
      sample.velocities[joint] =
          std::clamp(std::clamp(sample.velocities[joint], lower - max_change, upper + max_change),
                     -joints[joint].max_velocity, joints[joint].max_velocity);
    }
    std::ranges::copy(sample.positions, &output.positions[index * knots_.joint_count]);
    std::ranges::copy(sample.velocities, &output.velocities[index * knots_.joint_count]);
  }
}

RobotTime MotionPlan::find_rest_time(std::span<const JointSpecification> joints) const {
  for (std::size_t knot = times_.size() - 1; knot > 0; --knot) {
    const double seconds = to_seconds(times_[knot] - times_[knot - 1]);
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      const std::size_t index = (knot - 1) * joints.size() + joint;
      const double max_speed = kRestVelocityFraction * joints[joint].max_velocity;
      if (std::abs(knots_.velocities[index]) > max_speed ||
          std::abs(knots_.positions[index + joints.size()] - knots_.positions[index]) >
              max_speed * (seconds + kContinuityToleranceSeconds)) {
        return times_[knot];
      }
    }
  }
  return times_.front();
}

bool MotionPlan::is_continued_by(std::span<const JointSpecification> joints,
                                 const Trajectory& chunk, RobotTime origin,
                                 RobotTime start_time) const {
  JointSample& current = get_scratch_sample(joints.size());
  JointSample& next = get_scratch_sample(joints.size(), 1);
  sample_state(start_time, current.get_target());
  fleetbrain::sample_trajectory(chunk, start_time - origin, next.get_target());
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    if (std::abs(next.positions[joint] - current.positions[joint]) >
            kContinuityToleranceSeconds * joints[joint].max_velocity ||
        std::abs(next.velocities[joint] - current.velocities[joint]) >
            kContinuityToleranceSeconds * joints[joint].max_acceleration) {
      return false;
    }
  }
  return true;
}

void MotionPlan::shift_times(Duration delay) {
  for (RobotTime& time : times_) {
    time += delay;
  }
}

void MotionPlan::erase_before(RobotTime time) {
  const std::ptrdiff_t knot_count =
      std::max<std::ptrdiff_t>(std::ranges::upper_bound(times_, time) - times_.begin() - 1, 0);
  times_.erase(times_.begin(), times_.begin() + knot_count);
  for (std::vector<float>* values : {&knots_.positions, &knots_.velocities}) {
    values->erase(values->begin(),
                  values->begin() + knot_count * static_cast<std::ptrdiff_t>(knots_.joint_count));
  }
}

void MotionPlan::erase_after(RobotTime time) {
  JointSample& sample = get_scratch_sample(knots_.joint_count);
  sample_state(time, sample.get_target());
  times_.erase(std::ranges::lower_bound(times_, time), times_.end());
  knots_.positions.resize(times_.size() * knots_.joint_count);
  knots_.velocities.resize(knots_.positions.size());
  append_knot(time, sample.positions, sample.velocities);
}

void MotionPlan::splice_chunk(const Trajectory& chunk, RobotTime origin, RobotTime start_time) {
  erase_after(start_time);
  JointSample& sample = get_scratch_sample(knots_.joint_count);
  fleetbrain::sample_trajectory(chunk, start_time - origin, sample.get_target());
  append_knot(start_time, sample.positions, sample.velocities);
  const std::size_t first_size = times_.size();
  RobotTime time = origin;
  for (std::size_t index = 0; index < chunk.positions.size();
       index += chunk.joint_count, time += chunk.step) {
    if (time > start_time) {
      times_.push_back(time);
    }
  }
  const auto value_count =
      static_cast<std::ptrdiff_t>((times_.size() - first_size) * chunk.joint_count);
  knots_.positions.insert(knots_.positions.end(), chunk.positions.end() - value_count,
                          chunk.positions.end());
  knots_.velocities.insert(knots_.velocities.end(), chunk.velocities.end() - value_count,
                           chunk.velocities.end());
}

void MotionPlan::splice_braking(std::span<const JointSpecification> joints, RobotTime time) {
  erase_after(time);
  JointSample& sample = get_scratch_sample(joints.size());
  sample_state(time, sample.get_target());
  const auto get_stop_seconds = [&](std::size_t joint) {
    return std::min(std::abs(sample.velocities[joint]), joints[joint].max_velocity) /
           joints[joint].max_acceleration;
  };
  // The arm's joints stop together, and each gripper by itself.
  double arm_seconds = 0;
  double max_seconds = 0;
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    max_seconds = std::max(max_seconds, get_stop_seconds(joint));
    if (joints[joint].type != JointType::kGripper) {
      arm_seconds = std::max(arm_seconds, get_stop_seconds(joint));
    }
  }
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    const double seconds =
        joints[joint].type == JointType::kGripper ? get_stop_seconds(joint) : arm_seconds;
    sample.positions[joint] += std::exchange(sample.velocities[joint], 0) * seconds / 2;
  }
  append_knot(time + from_seconds(max_seconds), sample.positions, sample.velocities);
}

}  // namespace fleetbrain
