#include "robot/session/policy_state_store.h"

#include "protocol/recovery_limit.h"
#include "protocol/refusal.h"
#include "support/common/datagram.h"

namespace fleetbrain {

void PolicyStateStore::handle_accepted_chunk(const ChunkHeader& header,
                                             const proto::Chunk& message) {
  unanswered_count_ = 0;
  if (!message.has_policy_state()) {
    state_.reset();
    return;
  }
  state_ = message.policy_state();
  attempt_ = header.attempt;
  expiry_time_ = header.expiry_time;
  sender_lease_ = header.lease;
}

void PolicyStateStore::handle_go_local(RobotTime now, const proto::GoLocal& message) {
  unanswered_count_ = 0;
  if (message.needs_policy_state()) {
    sender_lease_ = {};
  }
  // The state may be what the policy fails on, and only a chunk would replace it.
  if (is_input_fault(message.reason()) && now >= expiry_time_) {
    discard_state();
  }
}

void PolicyStateStore::discard_state() {
  if (state_) {
    state_->Clear();
    sender_lease_ = {};
  }
}

void PolicyStateStore::encode_state(const ChunkHeader& header, proto::ChunkRequest& request) {
  request.clear_policy_state();
  if (header.attempt != attempt_) {
    discard_state();
  }
  if (state_ && header.lease == sender_lease_) {
    request.mutable_policy_state()->set_is_omitted(true);
  } else if (state_) {
    *request.mutable_policy_state() = *state_;
  }
}

Duration PolicyStateStore::record_request(const proto::ChunkRequest& request, Duration period) {
  const std::size_t state_bytes = request.policy_state().data().size();
  if (state_bytes < kMinMtuPacketBytes ||
      2 * state_bytes < static_cast<std::size_t>(request.GetCachedSize())) {
    return 0ns;
  }
  return std::min<Duration>(period * unanswered_count_++, kMaxRecoveryStep);
}

}  // namespace fleetbrain
