#pragma once

#include "fleetbrain/motion.h"
#include "fleetbrain/robot_types.h"

namespace fleetbrain {

// Fills in the velocities of a trajectory that has none, so that the interpolated motion stays
// between neighbouring waypoints.
void estimate_missing_velocities(Trajectory& trajectory);

// The time for which the trajectory defines a motion: up to its last waypoint, or Duration::max()
// if it ends at rest. Requires velocities.
Duration get_valid_duration(const Trajectory& trajectory);

// Cubic Hermite interpolation at `offset` from a waypoint, whose successor is `duration` later. The
// last waypoint is held. Requires velocities.
void sample_segment(const Trajectory& trajectory, std::size_t waypoint_index, Duration duration,
                    Duration offset, const JointTarget& output) noexcept;

// The same at `offset` >= 0 from the first waypoint.
inline void sample_trajectory(const Trajectory& trajectory, Duration offset,
                              const JointTarget& output) noexcept {
  sample_segment(trajectory, static_cast<std::size_t>(offset / trajectory.step), trajectory.step,
                 offset % trajectory.step, output);
}

}  // namespace fleetbrain
