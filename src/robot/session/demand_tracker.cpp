#include "robot/session/demand_tracker.h"

#include <cmath>

namespace fleetbrain {
namespace {

// Of a joint's max_velocity. A learned policy that holds a pose still commands some noise.
constexpr double kRestVelocityFraction = 0.01;

}  // namespace

void DemandTracker::observe_motion(const MotionSnapshot& snapshot) {
  const std::span<const double> velocities = snapshot.get_command().velocities;
  is_moving_ = false;
  for (std::size_t index = 0; index < velocities.size(); ++index) {
    is_moving_ |=
        std::abs(velocities[index]) > kRestVelocityFraction * options_.joints[index].max_velocity;
  }
}

Activity DemandTracker::get_activity() const {
  const ActivityMode mode = shared_.activity_mode.load(std::memory_order_relaxed);
  const bool has_work =
      attempts_.has_attempt() ||
      (attempts_.has_waiting_task() && shared_.is_accepting_tasks.load(std::memory_order_relaxed));
  const bool is_active = mode == ActivityMode::kAutomatic ? has_work || is_moving_
                                                          : mode == ActivityMode::kForceActive;
  return is_active ? Activity::kActive : Activity::kIdle;
}

}  // namespace fleetbrain
