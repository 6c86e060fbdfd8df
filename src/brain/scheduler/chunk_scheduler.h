#pragma once

#include "brain/model_switch.h"
#include "brain/scheduler/batch_dispatcher.h"
#include "brain/scheduler/chunk_rate_meter.h"
#include "brain/scheduler/request_intake.h"

namespace fleetbrain {

// Owns the parts of the chunk path, and updates their plan periodically.
class ChunkScheduler {
 public:
  ChunkScheduler(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                 const ClusterSecrets& cluster_secrets, ShardLink& channels, RobotTable& robots,
                 FaultIsolation& isolation, BrainEnvironment& environment);

  void update_config(const ClusterConfig& config);
  void set_draining(bool is_draining) { state_.is_draining = is_draining; }
  void set_driver_limits(const DriverLimits& limits) {
    state_.workers.set_driver_limits(decoding_.get_meter().restrict_limits(limits));
  }
  void set_model_version(const std::string& version) {
    state_.timings.set_model_version(version);
    state_.isolation.set_model_version_hash(state_.timings.get_model_version_hash());
  }
  // Forgets all that it knows of the workers, which now load `version`. Requires that no batch
  // runs.
  void replace_model(const std::string& version);
  // As CanaryMonitor::take_fault, and also for a hang.
  std::optional<ModelFault> take_model_fault(BrainTime now);
  [[nodiscard]] ModelUsage get_model_usage(BrainTime now) const;
  [[nodiscard]] const CanaryMonitor& get_canary() const { return state_.canary; }
  // The whole process was stopped for `duration`.
  void exclude_pause(Duration duration);

  void handle_worker_ready(BrainTime now, std::size_t worker_index, Duration warm_up_time);
  void handle_worker_failure(BrainTime now, std::size_t worker_index);
  // Refuses the requests that can no longer be met, and starts batches on the idle workers.
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  [[nodiscard]] RequestIntake& get_intake() { return intake_; }
  [[nodiscard]] DecodingStage& get_decoding() { return decoding_; }
  [[nodiscard]] BatchDispatcher& get_dispatcher() { return dispatcher_; }
  [[nodiscard]] ReplySender& get_reply_sender() { return replies_; }

  [[nodiscard]] BrainStatus get_status(BrainTime now) const;
  [[nodiscard]] const BrainCounters& get_counters() const { return state_.counters; }
  [[nodiscard]] const Admission& get_admission() const { return state_.admission; }

 private:
  [[nodiscard]] bool has_hung_batch(BrainTime now) const;

  void update_plan(BrainTime now);

  SchedulerState state_;
  ReplySender replies_;
  DecodingStage decoding_;
  RequestIntake intake_;
  BatchDispatcher dispatcher_;
  ChunkRateMeter rate_meter_;
  BrainTime next_plan_time_;
};

}  // namespace fleetbrain
