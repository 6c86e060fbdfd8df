#pragma once

#include "brain/attachment_chain.h"
#include "brain/plan_chain.h"
#include "brain/scheduler/request_queue.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The values are part of the output of `fleetbrain decode-requests`.
enum class InputFidelity : std::uint8_t {
  kNone = 0,  // The policy did not run, or the request continues a chunk that was not recorded.
  kExact = 1,
  // The motion or the state differs from the brain's, as after a lost chunk, or the speed changes.
  kApproximate = 2,
};

// Rebuilds the inputs that brains gave their policies, from one robot's requests and chunks.
class InputReplayer {
 public:
  InputReplayer(SiteId site_id, RobotId robot_id, std::vector<JointSpecification> joints);

  // Call it once for each answered request, in the order of their sequences.
  Result<InputFidelity> rebuild_input(proto::ChunkRequest request, const proto::Chunk& chunk);
  // Of the newest call, unless it returned kNone.
  [[nodiscard]] const PolicyInput& get_input() const { return request_.input; }

 private:
  std::vector<JointSpecification> joints_;
  PlanChain plan_;
  AttachmentChain attachments_;
  std::uint64_t model_fingerprint_ = 0;
  QueuedRequest request_;
};

}  // namespace fleetbrain
