#pragma once

#include <span>
#include <vector>

#include "fleetbrain/motion.h"
#include "fleetbrain/robot_types.h"
#include "proto/robot_control.pb.h"

// When the turnaround exceeds the period, a request's committed motion lacks the chunks that are
// still being computed. Running every chunk from its start would alternate between independent
// plans.
namespace fleetbrain {

// The positions and then the velocities of the last waypoint of `motion`.
std::vector<float> copy_final_state(const proto::Trajectory& motion);

// True if `trajectory` continues `requested_state`, a result of copy_final_state, and not `state`.
bool is_superseded(std::span<const JointSpecification> joints, const Trajectory& trajectory,
                   std::span<const float> requested_state, const JointState& state);

// True if `trajectory` starts neither at `requested_state` nor at `positions`.
bool starts_elsewhere(std::span<const JointSpecification> joints, const Trajectory& trajectory,
                      std::span<const float> requested_state, std::span<const double> positions);

// True if a gripper of `trajectory` does not start at its element of `positions`.
bool has_gripper_discontinuity(std::span<const JointSpecification> joints,
                               const Trajectory& trajectory, std::span<const double> positions);

// Replaces the waypoints of each gripper by its element of `positions`.
void hold_grippers(std::span<const JointSpecification> joints, std::span<const double> positions,
                   Trajectory& trajectory);

}  // namespace fleetbrain
