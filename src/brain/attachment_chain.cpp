#include "brain/attachment_chain.h"

#include "protocol/attachments.h"

namespace fleetbrain {

bool AttachmentChain::resolve_state(const RequestContext& request, PlanSequence parent_sequence,
                                    std::uint32_t model_version_hash, PolicyInput& input) {
  if (std::exchange(model_version_hash_, model_version_hash) != model_version_hash) {
    entries_.clear();
  }
  if (request.state_version_hash != model_version_hash) {
    input.state.clear();
  }
  const bool is_parent_in_flight = parent_sequence != request.plan_sequence;
  if (!is_parent_in_flight && request.state_source == StateSource::kRequest) {
    return true;
  }
  input.state.clear();
  const auto parent = std::ranges::find(entries_, parent_sequence, &Entry::sequence);
  if (parent == entries_.end()) {
    return is_parent_in_flight || request.state_source == StateSource::kUnstated;
  }
  if (parent->task_hash == request.task_hash && parent->attempt == request.attempt) {
    input.state = parent->state;
  }
  return true;
}

void AttachmentChain::record_chunk(const RequestContext& request, const PolicyChunk& chunk) {
  // Not in resolve_state: the next computation can start before the previous chunk is sent.
  std::erase_if(entries_,
                [&](const Entry& entry) { return entry.sequence < request.plan_sequence; });
  if (chunk.outputs.empty() && chunk.state.empty()) {
    return;
  }
  // A robot that has acknowledged none of the later chunks probably still has the first.
  if (entries_.size() == kMaxEntryCount) {
    entries_.erase(entries_.begin() + 1);
  }
  entries_.push_back(
      {request.sequence, request.task_hash, request.attempt, chunk.outputs, chunk.state});
}

void AttachmentChain::encode_attachments(PlanSequence sequence, proto::Chunk& message) const {
  const auto entry = std::ranges::find(entries_, sequence, &Entry::sequence);
  if (entry == entries_.end()) {
    return;
  }
  encode_outputs(entry->outputs, message);
  if (!entry->state.empty()) {
    message.mutable_policy_state()->set_data(entry->state);
    message.mutable_policy_state()->set_model_version_hash(model_version_hash_);
  }
}

}  // namespace fleetbrain
