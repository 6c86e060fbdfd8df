#include "openpi_policy/action_resampler.h"

#include <algorithm>
#include <cmath>

#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

// The robot's limiter lengthens the stop if the joints need more time.
constexpr Duration kStoppingTime = 200ms;

std::span<const float> get_last_waypoint(const std::vector<float>& values,
                                         std::size_t joint_count) {
  return std::span(values).last(joint_count);
}

// Element i is the joint's position i action steps after the observation.
std::vector<double> compute_positions(const OpenpiSettings& settings, const PolicyInput& input,
                                      const ActionMatrix& actions, std::size_t column) {
  const OpenpiJoint& joint = settings.action_joints[column];
  std::vector<double> positions{input.joint_positions[joint.joint_index]};
  positions.reserve(actions.row_count + 1);
  for (std::size_t row = 0; row < actions.row_count; ++row) {
    const double value = actions.values[row * actions.column_count + column];
    switch (joint.action_kind) {
      case ActionKind::kPosition:
        positions.push_back((value - joint.offset) / joint.scale);
        break;
      case ActionKind::kDelta:
        positions.push_back(positions.front() + value / joint.scale);
        break;
      case ActionKind::kVelocity:
        positions.push_back(positions.back() +
                            value / joint.scale * to_seconds(settings.action_step));
        break;
    }
  }
  return positions;
}

}  // namespace

void resample_actions(const OpenpiSettings& settings, const PolicyInput& input,
                      const ActionMatrix& actions, Trajectory& chunk) {
  const std::size_t joint_count = input.joint_positions.size();
  const Duration action_span = settings.action_step * static_cast<std::int64_t>(actions.row_count);
  const Duration span = std::min(action_span, input.horizon) - input.delay;
  chunk = {.joint_count = joint_count};
  if (span < settings.action_step) {
    return;
  }
  // The step is stretched so that the last waypoint is at the end of the span.
  const std::int64_t step_count =
      std::min<std::int64_t>(span / settings.action_step, kMaxWaypointCount - 1);
  chunk.step = span / step_count;
  const auto start_positions = get_last_waypoint(input.committed_motion.positions, joint_count);
  for (std::int64_t waypoint = 0; waypoint <= step_count; ++waypoint) {
    chunk.positions.insert(chunk.positions.end(), start_positions.begin(), start_positions.end());
  }
  for (std::size_t column = 0; column < settings.action_joints.size(); ++column) {
    const std::vector<double> positions = compute_positions(settings, input, actions, column);
    for (std::int64_t waypoint = 1; waypoint <= step_count; ++waypoint) {
      const double row =
          to_seconds(input.delay + waypoint * chunk.step) / to_seconds(settings.action_step);
      const std::size_t index = std::min(static_cast<std::size_t>(row), actions.row_count - 1);
      chunk.positions[waypoint * joint_count + settings.action_joints[column].joint_index] =
          static_cast<float>(
              std::lerp(positions[index], positions[index + 1], row - static_cast<double>(index)));
    }
  }
}

void plan_hold(const PolicyInput& input, Trajectory& chunk) {
  const std::size_t joint_count = input.joint_positions.size();
  const auto positions = get_last_waypoint(input.committed_motion.positions, joint_count);
  const auto velocities = get_last_waypoint(input.committed_motion.velocities, joint_count);
  chunk = {joint_count,
           kStoppingTime,
           {positions.begin(), positions.end()},
           {velocities.begin(), velocities.end()}};
  for (std::size_t joint = 0; joint < joint_count; ++joint) {
    chunk.positions.push_back(
        static_cast<float>(positions[joint] + velocities[joint] * to_seconds(kStoppingTime) / 2));
    chunk.velocities.push_back(0);
  }
}

}  // namespace fleetbrain
