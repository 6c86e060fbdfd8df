#pragma once

#include "brain/batch_plans.h"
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
  // They hold the state of the policy that has accepted them.
  void drop_calibration_inputs() {
    calibration_.drop_input();
    task_calibration_.drop_input();
  }

 private:
  // Chooses batch_robots_ from the queue. Returns true if the batch is a trial.
  bool select_batch(BrainTime now, std::size_t worker_index);
  [[nodiscard]] bool can_run_request(const RequestContext& request, BrainTime finish_time) const;
  // The layout of a request that has already waited for a batch of the queue's first robot.
  [[nodiscard]] std::optional<std::size_t> find_overtaken_layout(BrainTime now) const;
  // Makes the selected batch a trial, if it holds only a robot with an unknown result.
  bool require_free_trial(BrainTime now, std::size_t worker_index);
  // Otherwise the request is refused, or left to a copy of this brain.
  bool confirm_trial(BrainTime now, const RequestContext& request);
  void start_batch(BrainTime now, std::size_t worker_index, bool is_trial);
  void reply_to_batch(BrainTime now, const WorkerBatch& batch,
                      const Result<std::vector<PolicyChunk>>& chunks,
                      std::span<const InputFault> faults);
  // The robot sends a fresh request, to its standby if it is evicted.
  void refuse_replaced_request(BrainTime now, const RequestContext& request);
  [[nodiscard]] Duration predict_safe_batch_time(std::size_t size) const;
  void evict_robots(BrainTime now, std::vector<RequestContext>& refused_requests);
  // Call it after the chunks are stamped. It can start a calibration on the batch's worker.
  void check_outputs(BrainTime now, const FinishedBatch& batch,
                     const Result<std::vector<PolicyChunk>>& chunks,
                     std::span<const InputFault> faults);
  void start_calibration(BrainTime now);
  // Without a calibration input, the batch is empty.
  void start_calibration_batch(BrainTime now, std::size_t worker_index, bool has_task = false);

  SchedulerState& state_;
  ReplySender& replies_;
  BrainEnvironment& environment_;
  // Of the newest start or completion, so that calibration cannot keep a slow worker busy.
  BrainTime last_batch_time_;
  CalibrationInput calibration_{/*requires_task=*/false};
  CalibrationInput task_calibration_{/*requires_task=*/true};
  std::map<std::size_t, Trajectory> replayed_motions_;  // Of each worker's newest calibration.
  BrainTime next_output_check_time_;  // Of a corrupt worker, while the others are busy.
  // After a suspect's trial the others go first, so that a run of trials cannot starve them.
  bool defers_suspects_ = false;
  bool should_use_example_ = false;
  std::vector<RobotKey> batch_robots_;
  std::vector<BatchPlans> batch_plans_{state_.workers.get_worker_count()};  // By worker.
  std::vector<RobotEntry*> batch_entries_;  // Used only within start_batch.
  // For each input of the newest finished batch.
  std::vector<bool> has_valid_chunk_;
  std::vector<std::optional<ChunkStamp>> stamps_;
};

}  // namespace fleetbrain
