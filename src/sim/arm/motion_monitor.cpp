#include "sim/arm/motion_monitor.h"

#include <algorithm>
#include <cmath>

#include "policy/simulated/toy_arm.h"

namespace fleetbrain::sim {
namespace {

constexpr double kMinMovingVelocity = 1e-3;
// The distance from the chunk, as a time at the joint's max_velocity.
constexpr double kMaxPlanErrorSeconds = 0.01;

struct InverseLimits {
  toy_arm::JointVector velocity{};
  toy_arm::JointVector acceleration{};
};

InverseLimits compute_inverse_limits() {
  InverseLimits limits;
  for (std::size_t index = 0; index < toy_arm::kJointCount; ++index) {
    limits.velocity[index] = 1 / toy_arm::get_joints()[index].max_velocity;
    limits.acceleration[index] = 1 / toy_arm::get_joints()[index].max_acceleration;
  }
  return limits;
}

}  // namespace

void MotionMonitor::add_tick(Transition transition, const JointState& previous,
                             const JointState& command, Duration time_step) {
  static const InverseLimits inverse_limits = compute_inverse_limits();
  double position_step = 0;
  double velocity_step = 0;
  for (std::size_t index = 0; index < toy_arm::kJointCount; ++index) {
    position_step =
        std::max(position_step, std::abs(command.positions[index] - previous.positions[index]) *
                                    inverse_limits.velocity[index]);
    velocity_step =
        std::max(velocity_step, std::abs(command.velocities[index] - previous.velocities[index]) *
                                    inverse_limits.acceleration[index]);
  }
  const double rate = 1e9 / static_cast<double>(time_step.count());
  Maxima& maxima = maxima_[static_cast<std::size_t>(transition)];
  maxima.position_jump_ratio =
      std::max(maxima.position_jump_ratio, static_cast<float>(position_step * rate));
  maxima.acceleration_ratio =
      std::max(maxima.acceleration_ratio, static_cast<float>(velocity_step * rate));
}

void MotionMonitor::flush_events(Duration now, std::uint32_t robot, HistoryWriter& history) {
  for (std::size_t index = 0; index < maxima_.size(); ++index) {
    const Maxima maxima = std::exchange(maxima_[index], {});
    if (maxima.position_jump_ratio > 0 || maxima.acceleration_ratio > 0) {
      history.record_event(MotionEvent{now, robot, static_cast<Transition>(index),
                                       maxima.position_jump_ratio, maxima.acceleration_ratio});
    }
  }
}

void MotionMonitor::compare_with_plan(const TickOutput& output) {
  static const InverseLimits inverse_limits = compute_inverse_limits();
  bool is_moving = false;
  bool is_off_plan = false;
  for (std::size_t index = 0; index < output.planned_positions.size(); ++index) {
    // The permit gate overrides the gripper's plan by design.
    if (index != toy_arm::kGripper) {
      const double error = output.command.positions[index] - output.planned_positions[index];
      is_moving |= std::abs(output.command.velocities[index]) > kMinMovingVelocity;
      is_off_plan |= std::abs(error) * inverse_limits.velocity[index] > kMaxPlanErrorSeconds;
    }
  }
  moving_tick_count_ += is_moving ? 1 : 0;
  off_plan_tick_count_ += is_moving && is_off_plan ? 1 : 0;
}

void MotionMonitor::flush_tracking(Duration start_time, Duration now, std::uint32_t robot,
                                   HistoryWriter& history) {
  if (moving_tick_count_ > 0) {
    history.record_event(TrackingEvent{start_time, robot, now - start_time,
                                       std::exchange(moving_tick_count_, 0),
                                       std::exchange(off_plan_tick_count_, 0)});
  }
}

}  // namespace fleetbrain::sim
