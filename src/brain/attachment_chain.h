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
  // or clears it if that belongs to another attempt or model version. Returns false if the request
  // has omitted a state that this brain does not have.
  bool resolve_state(const RequestContext& request, PlanSequence parent_sequence,
                     std::uint32_t model_version_hash, PolicyInput& input);
  void record_chunk(const RequestContext& request, const PolicyChunk& chunk);
  // Adds the attachments of the chunk `sequence` to `message`.
  void encode_attachments(PlanSequence sequence, proto::Chunk& message) const;

 private:
  struct Entry {
    PlanSequence sequence;
    // A state is valid only within the attempt that wrote it.
    std::uint64_t task_hash = 0;
    std::uint64_t attempt = 0;
    std::vector<OutputSeries> outputs;
    std::string state;
  };

  // The chunks with an attachment, from the one that the robot accepted last.
  std::vector<Entry> entries_;
  std::uint32_t model_version_hash_ = 0;  // Of the model that wrote them.
};

}  // namespace fleetbrain
