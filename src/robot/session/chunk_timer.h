#pragma once

#include "protocol/chunk_timing.h"
#include "robot/control/chunk_pool.h"
#include "robot/platform/robot_environment.h"

namespace fleetbrain {

// Splits a chunk's time into its parts. The time on the link is a difference of one duration on the
// robot's clock and one on the brain's. No protocol can measure how its constant part divides
// between the directions, so the fastest recent exchange counts as symmetric. Any further delay
// goes to the direction that had it.
class ChunkTimer {
 public:
  // `header` has the chunk's start time. Requires a schedule with arrival_time_us.
  ChunkTiming measure_chunk(RobotTime now, const ChunkHeader& header, const CaptureTime& capture,
                            const proto::Chunk& chunk);

 private:
  struct Reference {
    Epoch epoch;
    RobotTime time;
    Duration round_trip{};
    // The arrival on the brain's clock - the transmission on the robot's, modulo 2^32.
    std::uint32_t transit_us = 0;
  };

  Duration estimate_uplink_delay(const Reference& exchange);

  Reference reference_;
};

}  // namespace fleetbrain
