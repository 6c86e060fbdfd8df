#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>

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

  explicit FaultIsolation(BrainEnvironment& environment) : environment_(environment) {}
  void update_config(const ControlConfig& control) { control_ = control; }

  // Takes over the previous owner's trials and quarantine. Call it for a lease's first request.
  void handle_new_lease(BrainTime now, RobotKey robot_key, const proto::ChunkRequest& request);
  // Set if the request must not reach the policy.
  [[nodiscard]] std::optional<Refusal> find_refusal(BrainTime now,
                                                    const RequestContext& request_context) const;
  // The number of the robot's requests that must succeed alone before it shares a batch again.
  [[nodiscard]] std::uint32_t get_trial_count(RobotKey robot_key) const;
  // The robot's input has failed a trial, so it would only fail another brain's worker too.
  [[nodiscard]] bool forbids_handover(BrainTime now, RobotKey robot_key) const;

  void handle_overdue_batch(BrainTime now, const WorkerBatch& batch);
  // `result` is the Error of a failed worker. `faults` are those of Policy::get_input_faults.
  void handle_finished_batch(BrainTime now, const WorkerBatch& batch, const Result<>& result,
                             std::span<const InputFault> faults);
  // The policy fails without any robot's input, so its preceding failure was no robot's fault.
  void handle_worker_failure(BrainTime now, std::size_t worker_index);
  void handle_worker_ready(std::size_t worker_index) { blamed_robots_.erase(worker_index); }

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

    void limit_end_time(BrainTime time) { end_time = std::min(end_time, time); }
  };
  struct Record {
    BrainTime failure_time;
    std::uint32_t trial_count = 0;
    std::uint32_t required_trial_count = 0;  // After the newest failure.
    std::uint32_t overdue_trial_count = 0;   // Of the trials that are running.
    bool was_slow = false;                   // The robot's newest batch.
    Quarantine quarantine;
  };

  [[nodiscard]] Duration get_period() const { return from_seconds(1 / control_.rate_hz); }
  Record& require_trials(BrainTime now, RobotKey robot_key, std::uint32_t trial_count);
  void handle_harmless_input(BrainTime now, const WorkerBatch& batch,
                             const RequestContext& request_context, Record& record) const;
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
  std::map<std::size_t, RobotKey> blamed_robots_;  // By the index of the worker that is restarting.
};

}  // namespace fleetbrain
