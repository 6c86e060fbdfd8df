#pragma once

#include "proto/robot_control.pb.h"
#include "robot/control/chunk_pool.h"

namespace fleetbrain {

// Keeps the policy state of the newest accepted chunk, and sends it to a brain that lacks it.
class PolicyStateStore {
 public:
  void handle_accepted_chunk(const ChunkHeader& header, const proto::Chunk& message);
  void handle_go_local(RobotTime now, const proto::GoLocal& message);
  // Discards the state if the request of `header` belongs to another attempt.
  void encode_state(const ChunkHeader& header, proto::ChunkRequest& request);
  // Call it for each request that is sent. Returns how long the next one must wait without a reply.
  // Link control cannot shrink a state, so its repetitions could keep a narrow uplink full for
  // good.
  Duration record_request(const proto::ChunkRequest& request, Duration period);

 private:
  void discard_state();

  // Absent if the chunk had none. Empty once it is discarded, which a brain with a copy must learn.
  std::optional<proto::PolicyState> state_;
  AttemptNumber attempt_;
  int unanswered_count_ = 0;  // Of the requests that are mostly a large state.
  RobotTime expiry_time_;     // Of the chunk.
  Lease sender_lease_;        // Its brain has a copy of state_. Empty if no brain has.
};

}  // namespace fleetbrain
