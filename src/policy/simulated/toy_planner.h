#pragma once

#include "fleetbrain/policy.h"
#include "policy/simulated/toy_arm.h"

namespace fleetbrain::toy_arm {

// Plans one chunk that continues the input's committed motion. With a task the arm moves to the
// item, closes the gripper there once the task has its permit, carries a held item to the bin and
// releases it. Without a task, or without a scene (see toy_scene.h), it brakes to a hold.
// Stateless and deterministic. Leaves `chunk` empty if the input is not the toy arm's, or if the
// target is out of reach. Reuses the memory of `chunk`.
void plan_chunk(const PolicyInput& input, Trajectory& chunk);

// The Scene::speed_fraction at which the planner moves from `start` to `goal` in about `duration`,
// or the highest one if it cannot.
double compute_speed_fraction(const JointVector& start, const JointVector& goal, Duration duration);

}  // namespace fleetbrain::toy_arm
