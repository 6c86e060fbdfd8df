#pragma once

#include <optional>
#include <span>
#include <vector>

#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// A recent input for which the policy computed a chunk in time. An idle brain replays it to measure
// the policy.
class CalibrationInput {
 public:
  // With `requires_task`, it keeps only inputs with a task.
  explicit CalibrationInput(bool requires_task) : requires_task_(requires_task) {}

  // nullptr if there is none.
  [[nodiscard]] const PolicyInput* get_input() const { return input_ ? &*input_ : nullptr; }
  void drop_input() { input_.reset(); }

  // Copies one of `inputs`, of a batch of robots, if the current input is due for replacement.
  void handle_batch_start(BrainTime now, std::size_t worker_index,
                          std::span<const PolicyInput> inputs);
  // `has_chunk` has an element for each input of the batch.
  void handle_finished_batch(BrainTime now, const FinishedBatch& batch,
                             const std::vector<bool>& has_chunk);

 private:
  bool requires_task_;
  std::optional<PolicyInput> input_;
  BrainTime adoption_time_;
  bool was_too_slow_ = false;  // The newest calibration ran input_, and was too slow.
  std::optional<PolicyInput> candidate_;
  std::size_t candidate_worker_index_ = 0;
  std::size_t candidate_input_index_ = 0;
};

}  // namespace fleetbrain
