#include "brain/chunk_retimer.h"

#include "motion/interpolation.h"
#include "motion/motion_plan.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Changes of the time scale per second, as fractions of max_time_scale. The lower one applies while
// the policy leaves no acceleration for the change.
constexpr double kMinScaleRate = 0.1;
constexpr double kMaxScaleRate = 2;

void multiply_values(std::vector<float>& values, double factor) {
  for (float& value : values) {
    value = static_cast<float>(value * factor);
  }
}

void scale_speed(Trajectory& trajectory, double factor) {
  trajectory.step = std::max(scale_duration(trajectory.step, 1 / factor), 1ns);
  multiply_values(trajectory.velocities, factor);
}

// The robot's limiter bounds a gripper, and a range's end that is the pool's own.
Result<> check_ranges(std::span<const JointSpecification> joints,
                      const std::vector<PositionRange>& ranges, const Trajectory& chunk) {
  for (std::size_t index = 0; index < chunk.positions.size(); ++index) {
    const std::size_t joint = index % joints.size();
    const auto [low, high] = ranges[joint];
    const PositionRange pool_range = get_position_range(joints[joint]);
    const double position = chunk.positions[index];
    const double start = chunk.positions[joint];
    const bool is_below =
        low > static_cast<float>(pool_range.min_position) && position < std::min(low, start);
    const bool is_above =
        high < static_cast<float>(pool_range.max_position) && position > std::max(high, start);
    if (joints[joint].type != JointType::kGripper && (is_below || is_above)) {
      return Error{"the policy moves joint \"" + joints[joint].name + "\" to " +
                   std::to_string(position) + ", outside the robot's range from " +
                   std::to_string(low) + " to " + std::to_string(high)};
    }
  }
  return {};
}

// The highest rate of change of `scale` between two consecutive states of the policy's plan, which
// are `interval` apart. A joint accelerates by scale^2 * acceleration + rate * velocity.
double compute_scale_rate(std::span<const JointSpecification> joints, const RobotLimits& limits,
                          double scale, const JointSample& state, const JointSample& next_state,
                          Duration interval) {
  const double max_scale = limits.max_time_scale;
  double rate = kMaxScaleRate * max_scale;
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    const double velocity = state.velocities[joint];
    const double acceleration = (next_state.velocities[joint] - velocity) / to_seconds(interval);
    const double direction = std::copysign(1.0, (limits.time_scale - scale) * velocity);
    const double headroom = max_scale * max_scale * joints[joint].max_acceleration -
                            direction * scale * scale * acceleration;
    if (const double speed = std::max(std::abs(velocity), std::abs(next_state.velocities[joint]));
        speed > 0) {
      rate = std::min(rate, headroom / speed);
    }
  }
  return std::max(rate, kMinScaleRate * max_scale);
}

}  // namespace

float ChunkRetimer::choose_scale(Joints joints, const RobotLimits& limits, RobotTime splice_time,
                                 bool is_new_lease, const PolicyInput& input) {
  double speed_ratio = 0;
  const auto velocities = std::span(input.committed_motion.velocities).last(joints.size());
  for (std::size_t joint = 0; joint < joints.size(); ++joint) {
    speed_ratio = std::max(speed_ratio, std::abs(velocities[joint]) / joints[joint].max_velocity);
  }
  double scale = 1;
  if (is_new_lease || speed_ratio == 0) {
    scale = std::max<double>(limits.time_scale, speed_ratio);
  } else if (!scales_.empty()) {
    const double position = std::clamp(to_seconds(splice_time - origin_) / to_seconds(step_), 0.0,
                                       static_cast<double>(scales_.size() - 1));
    scale = std::lerp(scales_[static_cast<std::size_t>(position)],
                      scales_[static_cast<std::size_t>(std::ceil(position))],
                      position - std::floor(position));
  }
  const float time_scale = std::min(static_cast<float>(scale), limits.max_time_scale);
  scales_.assign(time_scale < 1 || limits.time_scale < 1 ? 1 : 0, time_scale);
  origin_ = splice_time;
  return time_scale;
}

void convert_to_policy_time(double time_scale, PolicyInput& input) {
  multiply_values(input.joint_velocities, 1 / time_scale);
  scale_speed(input.committed_motion, 1 / time_scale);
  scale_speed(input.previous_plan, 1 / time_scale);
  // The chunk keeps its span, because the time scale can rise along it.
  const Duration delay = std::max(scale_duration(input.delay, time_scale), 1ns);
  input.horizon -= input.delay - delay;
  input.delay = delay;
}

Result<> ChunkRetimer::retime_chunk(Joints joints, const RobotLimits& limits, PolicyChunk& chunk) {
  if (limits.ranges) {
    RETURN_IF_ERROR(check_ranges(joints, *limits.ranges, chunk));
  }
  if (!scales_.empty() && scales_.front() != limits.time_scale) {
    ramp_chunk(joints, limits, chunk);
    return {};
  }
  scale_speed(chunk, limits.time_scale);
  for (OutputSeries& output : chunk.outputs) {
    for (OutputSample& sample : output.samples) {
      sample.offset = scale_duration(sample.offset, 1.0 / limits.time_scale);
    }
  }
  return {};
}

void ChunkRetimer::ramp_chunk(Joints joints, const RobotLimits& limits, PolicyChunk& chunk) {
  const Trajectory plan = static_cast<const Trajectory&>(chunk);
  const Duration end_offset = plan.step * (std::ssize(plan.positions) / std::ssize(joints) - 1);
  step_ = plan.step;
  chunk.positions.clear();
  chunk.velocities.clear();
  std::vector<Duration> offsets{0ns};  // Of each new waypoint in `plan`.
  JointSample state(joints.size());
  JointSample next_state(joints.size());
  while (true) {
    const double scale = scales_.back();
    sample_trajectory(plan, offsets.back(), state.get_target());
    for (std::size_t joint = 0; joint < joints.size(); ++joint) {
      chunk.positions.push_back(static_cast<float>(state.positions[joint]));
      chunk.velocities.push_back(static_cast<float>(state.velocities[joint] * scale));
    }
    if (step_ * (std::ssize(offsets) - 1) >= end_offset) {
      break;
    }
    const Duration interval = std::max(scale_duration(step_, scale), 1ns);
    sample_trajectory(plan, offsets.back() + interval, next_state.get_target());
    const double max_change =
        compute_scale_rate(joints, limits, scale, state, next_state, interval) * to_seconds(step_);
    scales_.push_back(
        std::clamp<double>(limits.time_scale, scale - max_change, scale + max_change));
    offsets.push_back(offsets.back() + scale_duration(step_, (scale + scales_.back()) / 2));
  }
  for (OutputSeries& output : chunk.outputs) {
    for (OutputSample& sample : output.samples) {
      const auto index = std::ranges::upper_bound(offsets, sample.offset) - offsets.begin() - 1;
      const double scale =
          (scales_[index] + scales_[std::min(index + 1, std::ssize(scales_) - 1)]) / 2;
      sample.offset = step_ * index + scale_duration(sample.offset - offsets[index], 1 / scale);
    }
  }
}

}  // namespace fleetbrain
