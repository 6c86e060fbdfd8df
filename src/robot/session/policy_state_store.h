#pragma once

#include "proto/robot_control.pb.h"
#include "robot/control/chunk_pool.h"

namespace fleetbrain {

// Keeps the policy state of the newest accepted chunk, and sends it to a brain that lacks it.
class PolicyStateStore {
 public:
  void handle_accepted_chunk(const ChunkHeader& header, const proto::Chunk& message);
  void handle_go_local(RobotTime now, proto::GoLocal::Reason reason);
  // Discards the state if the request of `header` belongs to another attempt.
  void encode_state(const ChunkHeader& header, proto::ChunkRequest& request);

 private:
  proto::PolicyState state_;
  AttemptNumber attempt_;
  RobotTime expiry_time_;  // Of the chunk.
  Lease sender_lease_;     // Its brain has a copy. Empty if that is in doubt.
};

}  // namespace fleetbrain
