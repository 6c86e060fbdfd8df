#include "robot/session/policy_state_store.h"

#include "protocol/refusal.h"

namespace fleetbrain {

void PolicyStateStore::handle_accepted_chunk(const ChunkHeader& header,
                                             const proto::Chunk& message) {
  state_ = message.policy_state();
  attempt_ = header.attempt;
  expiry_time_ = header.expiry_time;
  sender_lease_ = header.lease;
}

void PolicyStateStore::handle_go_local(RobotTime now, proto::GoLocal::Reason reason) {
  // This is also the reply of an owner that has lost its copy.
  if (reason == proto::GoLocal::REASON_DEADLINE) {
    sender_lease_ = {};
  }
  // The state may be what the policy fails on, and only a chunk would replace it.
  if (is_input_fault(reason) && now >= expiry_time_) {
    state_.Clear();
  }
}

void PolicyStateStore::encode_state(const ChunkHeader& header, proto::ChunkRequest& request) {
  request.clear_policy_state();
  if (header.attempt != attempt_) {
    state_.Clear();
  }
  if (!state_.data().empty()) {
    *request.mutable_policy_state() =
        header.lease == sender_lease_ ? proto::PolicyState::default_instance() : state_;
  }
}

}  // namespace fleetbrain
