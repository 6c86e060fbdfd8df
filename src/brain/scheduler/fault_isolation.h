#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

#include "brain/scheduler/isolation_state.h"
#include "brain/scheduler/worker_pool.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// Finds the robots whose inputs make the policy raise, crash, hang or overrun, and keeps those
// inputs from it. Each robot of a failed batch needs a trial: a batch of its own. A failed trial
// starts a quarantine, and another trial follows that. See journal/fault_isolation.md.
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

  // Takes over the IsolationState of a previous owner, or of this brain before a restart.
  void adopt_state(BrainTime now, const RequestContext& request_context,
                   const proto::ChunkRequest& request, bool is_new_lease);
  // Set if the request must not reach the policy.
  [[nodiscard]] std::optional<Refusal> find_refusal(BrainTime now,
                                                    const RequestContext& request_context) const;
  // The number of the robot's requests that must succeed alone before it shares a batch again.
  [[nodiscard]] std::uint32_t get_trial_count(RobotKey robot_key) const;
  [[nodiscard]] IsolationState get_state(BrainTime now, RobotKey robot_key) const;
  [[nodiscard]] bool is_quarantined(BrainTime now, RobotKey robot_key) const;

  void handle_overdue_batch(BrainTime now, const WorkerBatch& batch);
  // `result` is the Error of a failed worker. `faults` are those of Policy::get_input_faults.
  void handle_finished_batch(BrainTime now, const WorkerBatch& batch, const Result<>& result,
                             std::span<const InputFault> faults);
  // The policy fails without any robot's input, so its preceding failure was no robot's fault.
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
    bool is_imposed_here = false;
    bool is_cleared = true;  // A trial has succeeded since, or the robot has had no quarantine.

    void limit_end_time(BrainTime time) { end_time = std::min(end_time, time); }
  };
  struct Record {
    BrainTime failure_time;
    std::uint32_t trial_count = 0;
    std::uint32_t required_trial_count = 0;  // After the newest failure.
    std::uint32_t overrun_count = 0;         // Of the robot's newest batches, consecutive.
    // The start of the newest failed batch that was no trial, until another robot explains it.
    std::optional<BrainTime> shared_failure_time;
    Quarantine quarantine;
  };
  struct FailedTrial {
    RobotKey robot_key = 0;
    BrainTime start_time;
  };

  // The consecutive overruns of one robot that the policy's own stalls can explain.
  [[nodiscard]] double get_max_stall_count() const;
  // The robots that shared a failed batch with the robot of `record` did not cause that failure.
  void clear_shared_failure(Record& record);
  [[nodiscard]] Duration get_period() const { return from_seconds(1 / control_.rate_hz); }
  Record& require_trials(BrainTime now, RobotKey robot_key, std::uint32_t trial_count);
  void handle_harmless_input(BrainTime now, const WorkerBatch& batch,
                             const RequestContext& request_context, Record& record);
  void handle_failed_input(BrainTime now, const WorkerBatch& batch,
                           const RequestContext& request_context, Duration lost_time,
                           const std::string& cause);
  void handle_slow_input(BrainTime now, const WorkerBatch& batch,
                         const RequestContext& request_context);
  void start_quarantine(BrainTime now, const RequestContext& request_context,
                        std::uint32_t min_backoff_factor, Duration lost_time,
                        const std::string& cause);

  BrainEnvironment& environment_;
  ControlConfig control_;
  std::map<RobotKey, Record> records_;
  std::map<std::size_t, FailedTrial> failed_trials_;  // By the index of the restarting worker.
  // The fraction of inputs with an overrun that the robot's next input did not repeat.
  double stall_rate_ = 0;
};

}  // namespace fleetbrain
