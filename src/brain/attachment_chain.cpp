#include "brain/attachment_chain.h"

#include "protocol/attachments.h"

namespace fleetbrain {

bool AttachmentChain::resolve_state(const RequestContext& request, PlanSequence parent_sequence,
                                    std::uint64_t model_fingerprint, PolicyInput& input) {
  scope_ = {model_fingerprint, request.task_hash, input.task ? input.task->attempt : 0};
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.sequence < request.plan_sequence; });
  const bool is_parent_in_flight = parent_sequence != request.plan_sequence;
  if (!is_parent_in_flight && request.state_source != StateSource::kOwner) {
    if (request.state_fingerprint != model_fingerprint) {
      input.state.clear();
    }
    return true;
  }
  input.state.clear();
  const auto parent = std::ranges::find(entries_, parent_sequence, &Entry::sequence);
  if (parent == entries_.end()) {
    return is_parent_in_flight;
  }
  if (parent->scope == scope_) {
    input.state = parent->state;
  }
  return true;
}

void AttachmentChain::record_chunk(const RequestContext& request, const PolicyChunk& chunk) {
  if (request.state_source == StateSource::kUnsupported ||
      (chunk.outputs.empty() && chunk.state.empty())) {
    return;
  }
  // A robot that has acknowledged none of the later chunks probably still has the first.
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(entries_.begin() + 1);
  }
  entries_.push_back({request.sequence, scope_, chunk.outputs, chunk.state});
}

void AttachmentChain::encode_attachments(PlanSequence sequence, proto::Chunk& message) const {
  message.clear_outputs();
  message.clear_policy_state();
  const auto entry = std::ranges::find(entries_, sequence, &Entry::sequence);
  if (entry == entries_.end()) {
    return;
  }
  encode_outputs(entry->outputs, message);
  if (!entry->state.empty()) {
    message.mutable_policy_state()->set_data(entry->state);
    message.mutable_policy_state()->set_model_fingerprint(entry->scope.model_fingerprint);
  }
}

}  // namespace fleetbrain
