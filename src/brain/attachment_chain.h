#pragma once

#include <vector>

#include "brain/request_context.h"
#include "fleetbrain/policy.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// The outputs and states of the chunks that a brain has sent to one robot. A computation calls
// resolve_state after PlanChain::adopt_plan, and record_chunk after PlanChain::stamp_chunk.
class AttachmentChain {
 public:
  static constexpr std::size_t kMaxEntryCount = 8;

  // Turns input.state, as the request carried it, into the state of the chunk `parent_sequence`,
  // or clears it if that belongs to another attempt or model. Returns false if the request has
  // omitted a state that this brain does not have.
  bool resolve_state(const RequestContext& request, PlanSequence parent_sequence,
                     std::uint64_t model_fingerprint, PolicyInput& input);
  void record_chunk(const RequestContext& request, const PolicyChunk& chunk);
  // Replaces the attachments of `message` by those of the chunk `sequence`.
  void encode_attachments(PlanSequence sequence, proto::Chunk& message) const;

 private:
  // A state is valid only within the scope that wrote it.
  struct Scope {
    std::uint64_t model_fingerprint = 0;
    std::uint64_t task_hash = 0;
    std::uint64_t attempt = 0;
    friend bool operator==(const Scope&, const Scope&) = default;
  };
  struct Entry {
    PlanSequence sequence;
    Scope scope;
    std::vector<OutputSeries> outputs;
    std::string state;
  };

  // The chunks with an attachment, from the one that the robot accepted last.
  std::vector<Entry> entries_;
  Scope scope_;  // Of the newest computation.
};

}  // namespace fleetbrain
