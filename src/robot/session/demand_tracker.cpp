#include "robot/session/demand_tracker.h"

#include "motion/motion_plan.h"

namespace fleetbrain {

void DemandTracker::observe_motion(const MotionSnapshot& snapshot) {
  is_moving_ = !is_at_rest(options_.joints, snapshot.get_command().velocities);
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
