#pragma once

#include "brain/scheduler/decoding_stage.h"
#include "brain/transport/inbox.h"
#include "protocol/grant.h"

namespace fleetbrain {

// Validates each chunk request, and queues or refuses it.
class RequestIntake {
 public:
  RequestIntake(const ClusterSecrets& cluster_secrets, SchedulerState& state, ReplySender& replies,
                DecodingStage& decoding)
      : grant_authority_(cluster_secrets), state_(state), replies_(replies), decoding_(decoding) {}
  void update_config(const ClusterConfig& config);

  // Call it after InputPool::decode_requests. It can take received.request.
  void handle_request(BrainTime now, ReceivedMessage& received, RobotEntry& robot);
  // `request` has only the fields that precede its tensors, because the brain is at its packet
  // limit.
  void refuse_dropped_request(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                              RobotEntry& robot, const proto::ChunkRequest& request);

 private:
  // Returns std::nullopt for an old request, and after it has refused an invalid grant.
  std::optional<RequestContext> authorize_request(BrainTime now, BrainTime arrival_time,
                                                  const Endpoint& source, RobotEntry& robot,
                                                  const proto::ChunkRequest& request);
  bool verify_grant(RobotEntry& robot, const proto::ChunkRequest& request) const;
  void admit_request(BrainTime now, const RequestContext& request_context, RobotEntry& robot,
                     ReceivedMessage& received);
  // Answers an idle arm at rest without the policy.
  bool request_input_check(BrainTime now, const proto::ChunkRequest& request,
                           RobotEntry& robot) const;
  [[nodiscard]] bool is_input_refused(const RobotEntry& robot) const;
  void hold_position(BrainTime now, QueuedRequest& request, RobotEntry& robot);

  GrantAuthority grant_authority_;
  SchedulerState& state_;
  ReplySender& replies_;
  DecodingStage& decoding_;
  PolicyChunk held_chunk_;
  std::uint64_t joint_fingerprint_ = 0;
};

}  // namespace fleetbrain
