#include "brain/scheduler/calibration_input.h"

namespace fleetbrain {
namespace {

constexpr Duration kReplacementInterval = 1s;

}  // namespace

void CalibrationInput::handle_batch_start(BrainTime now, std::size_t worker_index,
                                          std::span<const PolicyInput> inputs) {
  if (candidate_ || (input_ && now - adoption_time_ < kReplacementInterval)) {
    return;
  }
  const auto input = std::ranges::find_if(
      inputs, [&](const PolicyInput& entry) { return entry.task || !requires_task_; });
  if (input != inputs.end()) {
    candidate_ = *input;
    candidate_->is_calibration = true;
    candidate_input_index_ = input - inputs.begin();
    candidate_worker_index_ = worker_index;
  }
}

void CalibrationInput::handle_finished_batch(BrainTime now, const FinishedBatch& batch,
                                             const std::vector<bool>& has_chunk) {
  if (batch.request_contexts.empty()) {
    // An empty batch runs the policy's example. If only input_ is too slow, it is not
    // representative.
    const bool is_input_slow =
        std::exchange(was_too_slow_, batch.size > 0 && batch.is_too_slow()) && batch.size == 0 &&
        !batch.is_too_slow();
    if ((batch.size > 0 && !has_chunk.front()) || is_input_slow) {
      input_.reset();
    }
  } else if (candidate_ && candidate_worker_index_ == batch.worker_index) {
    if (has_chunk[candidate_input_index_] && batch.verdict == BatchVerdict::kTimely &&
        (!input_ || !batch.is_overdue())) {
      input_.swap(candidate_);
      adoption_time_ = now;
    }
    candidate_.reset();
  }
}

}  // namespace fleetbrain
