#pragma once

#include "brain/scheduler/calibration_input.h"
#include "brain/scheduler/reply_sender.h"

namespace fleetbrain {

// Starts batches of queued requests on idle workers, and replies with their results.
class BatchDispatcher {
 public:
  BatchDispatcher(BrainTime now, SchedulerState& state, ReplySender& replies,
                  BrainEnvironment& environment)
      : state_(state), replies_(replies), environment_(environment), last_batch_time_(now) {}

  void start_batches(BrainTime now);
  // Refuses the requests whose deadline is before the end of a batch that starts at `now`.
  void refuse_expired_requests(BrainTime now);
  void calibrate_if_idle(BrainTime now);
  void handle_batch_completion(BrainTime now, std::size_t worker_index,
                               const Result<std::vector<PolicyChunk>>& chunks,
                               Duration delivery_delay, std::span<const InputFault> faults);

 private:
  void stamp_chunk(BrainTime now, std::size_t index, const RequestContext& request,
                   const PolicyChunk& chunk);
  // Chooses batch_robots_ from the queue. Returns true if the batch is a trial.
  bool select_batch(BrainTime now);
  // Whether the selected batch is worth a calibration before it.
  [[nodiscard]] bool may_be_trial(BrainTime now) const;
  void start_batch(BrainTime now, std::size_t worker_index, bool is_trial);
  // A canary's failure says nothing about an input. So an input that may have failed before first
  // runs the stable version, on a copy of its request. Returns false if the request needs no test.
  bool start_input_test(BrainTime now, std::size_t worker_index, RobotKey robot_key);
  void reply_to_batch(BrainTime now, const WorkerBatch& batch,
                      const Result<std::vector<PolicyChunk>>& chunks,
                      std::span<const InputFault> faults);
  void attribute_results(BrainTime now, const WorkerBatch& batch, BatchOutcome outcome,
                         const Result<>& result, std::span<const InputFault> faults);
  void start_calibration(BrainTime now);
  // Without a calibration input, the batch is empty.
  void start_calibration_batch(BrainTime now, std::size_t worker_index);

  SchedulerState& state_;
  ReplySender& replies_;
  BrainEnvironment& environment_;
  // Of the newest start or completion, so that calibration cannot keep a slow worker busy.
  BrainTime last_batch_time_;
  CalibrationInput calibration_;
  bool should_use_example_ = false;
  std::vector<RobotKey> batch_robots_;
  // For each input of the newest finished batch.
  std::vector<bool> has_valid_chunk_;
  std::vector<std::optional<Result<PolicyChunk>>> limited_chunks_;  // See PlanChain::limit_chunk.
  std::vector<std::optional<ChunkStamp>> stamps_;
};

}  // namespace fleetbrain
