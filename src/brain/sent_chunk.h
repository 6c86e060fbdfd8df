#pragma once

#include "fleetbrain/identifiers.h"
#include "fleetbrain/policy.h"

namespace fleetbrain {

// The newest chunk that a brain has sent to a robot. When the turnaround exceeds the period, the
// robot writes its next request before this chunk arrives, although the chunk starts first.
struct SentChunk {
  PlanSequence sequence;
  std::uint64_t scene_version = 0;
  RobotTime start_time;
  BrainTime send_time;
  Trajectory trajectory;
};

// Replaces input.committed_motion by the chunk's motion from the chunk's start on. Without this,
// consecutive chunks would form two independent plans that take turns.
void splice_chunk(SentChunk& chunk, RobotTime observation_time, PolicyInput& input);

}  // namespace fleetbrain
