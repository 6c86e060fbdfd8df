#pragma once

#include <optional>

#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// A recent input for which the policy computed a chunk in time. An idle brain replays it to measure
// the policy.
class CalibrationInput {
 public:
  // nullptr if there is none.
  [[nodiscard]] const PolicyInput* get_input() const { return input_ ? &*input_ : nullptr; }

  // Copies `first_input`, of a batch of robots, if the current input is due for replacement.
  void handle_batch_start(BrainTime now, std::size_t worker_index, const PolicyInput& first_input);
  // `has_chunk` refers to the batch's first input.
  void handle_finished_batch(BrainTime now, const WorkerBatch& batch, bool has_chunk);

 private:
  std::optional<PolicyInput> input_;
  BrainTime adoption_time_;
  bool was_too_slow_ = false;  // The newest calibration ran input_, and was too slow.
  std::optional<PolicyInput> candidate_;
  std::size_t candidate_worker_index_ = 0;
};

}  // namespace fleetbrain
