#pragma once

#include <array>

#include "brain/brain_environment.h"
#include "brain/brain_status.h"
#include "brain/scheduler/admission.h"
#include "brain/scheduler/calibration_input.h"
#include "brain/scheduler/fault_isolation.h"
#include "brain/scheduler/input_pool.h"
#include "brain/scheduler/request_queue.h"
#include "brain/scheduler/worker_pool.h"
#include "brain/transport/robot_table.h"
#include "protocol/grant.h"

namespace fleetbrain {

// Answers every chunk request with a timely chunk or with go_local, and answers probes.
class ChunkScheduler {
 public:
  ChunkScheduler(BrainTime now, const ClusterConfig& config, BrainId brain_id,
                 const SecretKey& cluster_secret, RobotTable& robots, FaultIsolation& isolation,
                 BrainEnvironment& environment);

  void update_config(const ClusterConfig& config);
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  void set_driver_limits(const DriverLimits& limits) { workers_.set_driver_limits(limits); }
  // The whole process was stopped for `duration`.
  void exclude_pause(Duration duration);

  // Takes the observation out of `request`.
  void handle_request(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                      RobotEntry& robot, proto::ChunkRequest& request);
  void handle_probe(BrainTime now, const Endpoint& source, const RobotEntry& robot,
                    const proto::Probe& probe);
  void handle_worker_ready(BrainTime now, std::size_t worker_index, Duration warm_up_time);
  void handle_worker_failure(BrainTime now, std::size_t worker_index);
  void handle_batch_completion(BrainTime now, std::size_t worker_index,
                               const Result<std::vector<Trajectory>>& chunks,
                               Duration delivery_delay, std::span<const InputFault> faults);
  void recycle_inputs(std::vector<PolicyInput> inputs) {
    input_pool_.add_inputs(std::move(inputs));
  }
  // Refuses the requests that can no longer be met, and starts batches on the idle workers.
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  [[nodiscard]] BrainStatus get_status(BrainTime now) const;
  [[nodiscard]] std::uint64_t get_request_count() const { return counters_.request_count; }
  [[nodiscard]] const Admission& get_admission() const { return admission_; }

 private:
  [[nodiscard]] bool can_serve(BrainTime now) const;
  [[nodiscard]] std::uint32_t get_handover_trial_count(RobotKey robot_key) const;
  bool verify_grant(RobotEntry& robot, const proto::ChunkRequest& request) const;
  [[nodiscard]] RequestPriority choose_priority(BrainTime now, const RobotEntry& robot,
                                                const proto::ChunkRequest& request) const;
  [[nodiscard]] bool prefers_waiting_request(BrainTime now, const RequestContext& request_context,
                                             const proto::ChunkRequest& request) const;
  void admit_request(BrainTime now, const RequestContext& request_context, RobotEntry& robot,
                     proto::ChunkRequest& request);
  // Returns true if it has answered the request, because the robot is quarantined.
  bool refuse_if_quarantined(BrainTime now, const RequestContext& request_context);
  // Call it before any answer, which must name the trials that an overdue batch requires.
  void detect_overdue_batches(BrainTime now);
  void reply_to_batch(BrainTime now, const WorkerBatch& batch,
                      const Result<std::vector<Trajectory>>& chunks,
                      std::span<const InputFault> faults);
  void update_plan(BrainTime now);
  void start_batches(BrainTime now);
  void start_calibration(BrainTime now);
  // Without a calibration input, the batch is empty.
  void start_calibration_batch(BrainTime now, std::size_t worker_index);
  void fill_schedule(BrainTime now, const RequestContext& request_context,
                     proto::RequestSchedule& schedule);
  void send_chunk(BrainTime now, const RequestContext& request_context,
                  const Trajectory& trajectory);
  void send_go_local(BrainTime now, const RequestContext& request_context,
                     proto::GoLocal::Reason reason, const std::string& detail = {},
                     Duration retry_after = {});

  BrainId brain_id_;
  GrantAuthority grant_authority_;
  RobotTable& robots_;
  FaultIsolation& isolation_;
  BrainEnvironment& environment_;
  Admission admission_;
  WorkerPool workers_;
  RequestQueue queue_;
  InputPool input_pool_;

  std::size_t joint_count_ = 0;
  std::uint64_t joint_fingerprint_ = 0;
  std::vector<std::string> joint_descriptions_;
  bool is_draining_ = false;
  BrainTime next_plan_time_;
  Duration expected_hold_time_{};
  // Of the newest start or completion, so that calibration cannot keep a slow worker busy.
  BrainTime last_batch_time_;
  CalibrationInput calibration_;
  std::vector<bool> has_valid_chunk_;       // For each input of the newest finished batch.
  proto::DownlinkMessage chunk_message_;    // Reused, so that its arrays are allocated once.
  std::array<Duration, 256> hold_times_{};  // Of the newest chunks, by chunk_count.
  BrainCounters counters_;
};

}  // namespace fleetbrain
