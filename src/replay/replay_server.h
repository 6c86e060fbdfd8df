#pragma once

#include "fleetbrain/result.h"

namespace fleetbrain {

// Serves python/fleetbrain/recording/replay.py on stdin and stdout, so that a replay runs the
// brain's own code. Each Protobuf message follows its size as u32, and an absent one is empty.
//
//   Input                                          Output
//   RecordedRobot                                  A worker's warm-up message
//   Then for each request:
//   RecordedPicture, ChunkRequest and its Chunk    InputFidelity as u8. Unless that is kNone,
//                                                  a worker's batch message
//   The worker's reply to that batch               The Chunk that a brain would make of it
Result<> serve_replay();

}  // namespace fleetbrain
