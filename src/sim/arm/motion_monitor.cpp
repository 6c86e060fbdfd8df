#include "sim/arm/motion_monitor.h"

#include <algorithm>
#include <cmath>

#include "policy/simulated/toy_arm.h"

namespace fleetbrain::sim {
namespace {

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

}  // namespace fleetbrain::sim
