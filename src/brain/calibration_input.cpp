#include "brain/calibration_input.h"

namespace fleetbrain {
namespace {

constexpr Duration kReplacementInterval = 1s;
// An input that has been too slow in every run may itself be the cause.
constexpr Duration kSlowInputLifetime = 4s;

}  // namespace

void CalibrationInput::handle_batch_start(BrainTime now, std::size_t worker_index,
                                          const PolicyInput& first_input) {
  if (!candidate_ &&
      (!input_ || !has_run_in_time_ || now - adoption_time_ >= kReplacementInterval)) {
    candidate_ = first_input;
    candidate_worker_index_ = worker_index;
  }
}

void CalibrationInput::handle_finished_batch(BrainTime now, const WorkerBatch& batch,
                                             bool has_chunk) {
  if (batch.size == 0) {
    return;
  }
  if (batch.tickets.empty()) {
    has_run_in_time_ |= !batch.is_too_slow;
    if (!has_chunk || (!has_run_in_time_ && now - adoption_time_ >= kSlowInputLifetime)) {
      input_.reset();
    }
  } else if (candidate_ && candidate_worker_index_ == batch.worker_index) {
    if (has_chunk && (!input_ || !batch.is_overdue)) {
      input_.swap(candidate_);
      adoption_time_ = now;
      has_run_in_time_ = !batch.is_too_slow;
    }
    candidate_.reset();
  }
}

}  // namespace fleetbrain
