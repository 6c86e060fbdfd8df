#pragma once

#include "brain/attachment_chain.h"
#include "brain/plan_chain.h"
#include "brain/scheduler/request_queue.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The values are part of the output of serve_replay.
enum class InputFidelity : std::uint8_t {
  // The policy did not run, or the request needs a chunk or a picture that was not recorded.
  kNone = 0,
  kExact = 1,
  // The motion, the state or the cache differs from the brain's, as after a lost chunk.
  kApproximate = 2,
};

// Rebuilds the inputs that brains gave their policies, from one robot's requests and chunks.
class InputReplayer {
 public:
  InputReplayer(SiteId site_id, RobotId robot_id, std::vector<JointSpecification> joints);

  // Call it once for each answered request, in the order of their sequences. It takes the
  // request's tensors.
  Result<InputFidelity> rebuild_input(proto::ChunkRequest& request, const proto::Chunk& chunk);
  // The policy may have run for a request that the replay skips.
  void skip_request() { has_brains_cache_ = false; }
  // Of the newest call, unless it returned kNone.
  [[nodiscard]] PolicyInput& get_input() { return request_.input; }

 private:
  std::vector<JointSpecification> joints_;
  PlanChain plan_;
  AttachmentChain attachments_;
  std::uint32_t model_version_hash_ = 0;  // Of the newest recorded state.
  QueuedRequest request_;
  bool has_brains_cache_ = false;  // The replay has had every input since the cache's last refresh.
};

}  // namespace fleetbrain
