#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "brain/scheduler/isolation_state.h"
#include "brain/scheduler/worker_pool.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// Finds the robots whose inputs make the policy raise, crash, hang or overrun, and keeps those
// inputs from it. Each robot of a failed batch needs a trial: a batch of its own. A failed trial
// starts a quarantine, and another trial follows that. See
// journal/decisions/brain/fault_isolation.md.
class FaultIsolation {
 public:
  struct Refusal {
    Duration retry_after{};
    std::string cause;
  };

  // A quarantine lasts this many times as long as the failure cost the worker, and doubles.
  static constexpr std::uint32_t kFirstBackoffFactor = 8;

  explicit FaultIsolation(BrainEnvironment& environment) : environment_(environment) {}
  void update_config(const ControlConfig& control) { control_ = control; }

  // Call it for each request. Takes over the IsolationState of a previous owner, or of this brain
  // before a restart, and requires a trial of the first task after a failure with a task.
  void adopt_state(BrainTime now, const RequestContext& request_context,
                   const proto::ChunkRequest& request, bool is_new_lease);
  // Set if the request must not reach the policy.
  [[nodiscard]] std::optional<Refusal> find_refusal(BrainTime now,
                                                    const RequestContext& request_context) const;
  // The number of the robot's requests that must succeed alone before it shares a batch again.
  [[nodiscard]] std::uint32_t get_trial_count(RobotKey robot_key) const;
  [[nodiscard]] IsolationState get_state(BrainTime now, RobotKey robot_key) const;
  [[nodiscard]] bool is_quarantined(BrainTime now, RobotKey robot_key) const;
  // The robot has had a quarantine, and no trial has succeeded since.
  [[nodiscard]] bool awaits_clearance(RobotKey robot_key) const;
  // The request needs a trial that probably fails: its robot has had a quarantine, or was in a
  // failed batch and sends the kind of input, with a task or without, that has failed the newest
  // trial.
  [[nodiscard]] bool is_suspect(const RequestContext& request_context) const;

  void handle_overdue_batch(BrainTime now, const WorkerBatch& batch);
  // `result` is the Error of a failed worker. `faults` are those of Policy::get_input_faults.
  void handle_finished_batch(BrainTime now, const WorkerBatch& batch, const Result<>& result,
                             std::span<const InputFault> faults);
  // The policy fails without any robot's input, so its preceding failure was no robot's fault.
  // A call before the worker's batch finishes says that the worker was ended from outside.
  void handle_worker_failure(BrainTime now, std::size_t worker_index);
  void handle_worker_ready(BrainTime now, std::size_t worker_index);
  // The cost of a failed trial grows until its worker has restarted. Call it periodically.
  void extend_quarantines(BrainTime now);

  // Quarantines reach the other brains through the site's leader.
  void report_quarantines(BrainTime now, SiteId site_id, proto::LoadReport& report) const;
  void merge_quarantines(BrainTime now, SiteId site_id, const proto::LoadReportReply& reply);
  // Counts the quarantines in force that this brain has imposed.
  [[nodiscard]] std::size_t count_quarantines(BrainTime now) const;
  void erase_old_records(BrainTime now);

 private:
  struct Quarantine {
    PlanSequence sequence;  // Of the failed trial.
    std::uint64_t task_hash = 0;
    BrainTime end_time = BrainTime::min();
    Duration duration{};  // The next one is twice as long.
    std::string cause;
    // The tasks of the failed trials since the robot's last success with a task.
    std::vector<std::uint64_t> failed_task_hashes;
    // By then the worker that the trial stopped has served again for as long as it was down.
    BrainTime recovery_time = BrainTime::min();
    BrainTime clearance_time = BrainTime::min();  // Of the newest one by a trial on this brain.
    bool is_imposed_here = false;
    bool is_cleared = true;  // A trial has succeeded since, or the robot has had no quarantine.

    void limit_end_time(BrainTime time) { end_time = std::min(end_time, time); }
  };
  struct Record {
    BrainTime failure_time;
    std::uint32_t trial_count = 0;
    std::uint32_t required_trial_count = 0;  // After the newest failure.
    std::uint32_t overrun_count = 0;         // Of the robot's newest batches, consecutive.
    bool has_failed = false;                 // Its newest input, or the batch of that.
    // A policy may skip its model for an idle robot, so only a task clears a failure with a task.
    bool needs_task_trial = false;
    PlanSequence task_trial_sequence;  // Of the newest request that is to be such a trial.
    // The start of the newest failed batch that was no trial, until another robot explains it.
    std::optional<BrainTime> shared_failure_time;
    Quarantine quarantine;
  };
  struct FailedTrial {
    RobotKey robot_key = 0;
    BrainTime start_time;
  };
  struct Failure {
    Duration lost_time{};
    std::string cause;
    bool has_raised = false;  // The worker has stayed in service.
  };

  void adopt_carried_state(BrainTime now, const RequestContext& request_context,
                           const proto::ChunkRequest& request, bool is_new_lease);
  // Ends the quarantine that the worker's failed trial has started.
  void excuse_trial(BrainTime now, std::size_t worker_index);
  // A known good input has failed, so the failures around that time were the policy's.
  void handle_failed_calibration(BrainTime now, const WorkerBatch& batch);

  // The consecutive overruns of one robot that the policy's own stalls can explain.
  [[nodiscard]] double get_max_stall_count() const;
  // The robots that shared a failed batch with the robot of `record` did not cause that failure.
  void clear_shared_failure(Record& record);
  [[nodiscard]] Duration get_period() const { return from_seconds(1 / control_.rate_hz); }
  Record& require_trials(BrainTime now, RobotKey robot_key, std::uint32_t trial_count);
  void handle_harmless_input(BrainTime now, const WorkerBatch& batch,
                             const RequestContext& request_context, Record& record);
  void handle_failed_input(BrainTime now, const WorkerBatch& batch,
                           const RequestContext& request_context, const Failure& failure);
  void handle_slow_input(BrainTime now, const WorkerBatch& batch,
                         const RequestContext& request_context);
  void start_quarantine(BrainTime now, const RequestContext& request_context,
                        std::uint32_t min_backoff_factor, const Failure& failure);

  BrainEnvironment& environment_;
  ControlConfig control_;
  std::map<RobotKey, Record> records_;
  std::map<std::size_t, FailedTrial> failed_trials_;  // By the index of the restarting worker.
  std::set<std::size_t> failed_worker_indices_;       // From handle_worker_failure, until ready.
  bool had_failed_trial_task_ = false;
  BrainTime calibration_failure_time_ = BrainTime::min();
  // Of erased records without a clearance, whose robots may still carry the quarantine.
  std::map<RobotKey, Duration> ended_quarantine_durations_;
  // The fraction of inputs with an overrun that the robot's next input did not repeat.
  double stall_rate_ = 0;
};

}  // namespace fleetbrain
