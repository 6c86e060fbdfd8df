#pragma once

#include "fleetbrain/motion.h"

// One step of a joint that has a jerk limit. The acceleration is constant within a step, and
// changes by at most max_jerk * step between steps.
namespace fleetbrain {

struct JointMotion {
  double position = 0;
  double velocity = 0;
  double acceleration = 0;  // During the step that ends at this state.
};

// The acceleration that changes a velocity by `velocity_change` soonest, and is 0 by then.
double get_ramp_acceleration(double velocity_change, double max_jerk, double step) noexcept;

// The acceleration of the step from `command` toward `target`, within all limits of `joint`.
double choose_acceleration(const JointSpecification& joint, double max_jerk,
                           const JointMotion& command, const JointMotion& target,
                           double step) noexcept;

}  // namespace fleetbrain
