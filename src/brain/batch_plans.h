#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "brain/robot_entry.h"

namespace fleetbrain {

// Fails for a chunk that is missing, empty or not finite, or whose attachments are invalid.
Result<> validate_chunk(std::span<const PolicyChunk> chunks, std::size_t index);

// The work on the PlanChains of one batch, which is a third of the core's time. It touches only
// what RobotEntry::plan_mutex guards, so a worker's thread can do it while the core runs.
class BatchPlans {
 public:
  using Joints = std::shared_ptr<const std::vector<JointSpecification>>;

  // Only the core calls these. add_request follows PlanChain::adopt_plan, and keeps the robot's
  // entry until finish_batch.
  void start_batch(Joints joints) { joints_ = std::move(joints); }
  void add_request(RobotEntry& robot, const RequestContext& request, Duration splice_delay);
  // Moves out the result of stamp_chunks for each of `requests`, which now have the batch's times.
  void finish_batch(std::span<const RequestContext> requests,
                    std::vector<std::optional<ChunkStamp>>& stamps);

  // See PlanChain::fill_input. Each input is filled once.
  void fill_input(std::size_t index, PolicyInput& input);
  void fill_inputs(std::span<PolicyInput> inputs);
  // See PlanChain::stamp_chunk. Skips invalid chunks, and does nothing when it is called again.
  void stamp_chunks(BrainTime now, std::span<const PolicyChunk> chunks);
  // After stamp_chunks: whether validate_chunk has accepted the chunk. It validates a
  // calibration's.
  [[nodiscard]] bool is_valid_chunk(std::span<const PolicyChunk> chunks, std::size_t index) const {
    return index < jobs_.size() ? jobs_[index].is_valid
                                : static_cast<bool>(validate_chunk(chunks, index));
  }

 private:
  struct Job {
    RobotEntry* robot;
    const RobotService* service;  // Only for prefetching.
    RequestContext request;
    Duration splice_delay;
    bool is_filled = false;
    bool is_valid = false;
    std::optional<ChunkStamp> stamp;
  };

  Joints joints_;
  std::vector<Job> jobs_;
  bool is_stamped_ = false;
};

}  // namespace fleetbrain
