#pragma once

#include <span>
#include <vector>

#include "brain/robot_limits.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

void convert_to_policy_time(double time_scale, PolicyInput& input);

// Slows one robot's chunks along their path. The policy plans in its own time, which advances by
// the time scale for each second of the robot's: velocities shrink by that factor, and
// accelerations by its square. See journal/pools.md.
class ChunkRetimer {
 public:
  using Joints = std::span<const JointSpecification>;

  // False if the other methods would change nothing.
  [[nodiscard]] bool is_needed(const RobotLimits& limits) const {
    return limits.time_scale < 1 || limits.ranges || !scales_.empty();
  }
  // Returns the time scale for `input`, whose chunk starts at `splice_time`. With `is_new_lease`,
  // another brain has planned the committed motion.
  float choose_scale(Joints joints, const RobotLimits& limits, RobotTime splice_time,
                     bool is_new_lease, const PolicyInput& input);
  // Converts that input's chunk, which must have velocities, to the robot's time. Fails if it
  // leaves the robot's position ranges.
  Result<> retime_chunk(Joints joints, const RobotLimits& limits, PolicyChunk& chunk);

 private:
  void ramp_chunk(Joints joints, const RobotLimits& limits, PolicyChunk& chunk);

  // The time scale at intervals of step_ from origin_. The last one persists; empty means 1.
  std::vector<double> scales_;
  RobotTime origin_;
  Duration step_ = 1s;
};

}  // namespace fleetbrain
