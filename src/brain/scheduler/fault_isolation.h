#pragma once

#include <functional>
#include <map>
#include <span>

#include "brain/scheduler/input_record.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

enum class TrialPermission : std::uint8_t {
  kGranted,
  kMissing,      // A refusal gives the robot the token.
  kOtherProcess  // The robot has the token of a copy of this brain, which a refusal would replace.
};

// Finds the robots whose inputs make the policy raise, crash, hang or overrun, and keeps those
// inputs from it. It turns the verdicts of batches into the transitions of InputState. See
// journal/decisions/brain/fault_isolation.md.
class FaultIsolation {
 public:
  struct Refusal {
    Duration retry_after{};
    std::string cause;
  };

  // A quarantine lasts this many times as long as the failure cost the worker, and doubles.
  static constexpr std::uint32_t kFirstBackoffFactor = 8;

  FaultIsolation(BrainEnvironment& environment, std::uint64_t random_value)
      : environment_(environment),
        process_number_(static_cast<std::uint32_t>(random_value % 63) + 1) {}
  void update_config(const ControlConfig& control) { control_ = control; }
  void set_model_version_hash(std::uint32_t hash) { model_version_hash_ = hash; }
  // While the model itself is on trial, a failure quarantines only a robot that also fails
  // another version.
  void set_excusing(bool is_excusing) { is_excusing_ = is_excusing; }
  [[nodiscard]] bool is_excusing() const { return is_excusing_; }

  // Call it for each request. Takes over the IsolationState of a previous owner, or of this brain
  // before a restart, and requires a trial of the first task after a failure with a task.
  void adopt_state(BrainTime now, const RequestContext& request, bool is_new_lease,
                   bool is_failover);
  // Without a known failure. Returns false if a failure here would prove nothing.
  bool require_trial(BrainTime now, const RequestContext& request);
  // Call it before a trial starts.
  [[nodiscard]] TrialPermission announce_trial(BrainTime now, const RequestContext& request);
  // Set if the request must not reach the policy.
  [[nodiscard]] std::optional<Refusal> find_refusal(BrainTime now,
                                                    const RequestContext& request_context) const;
  // The number of the robot's requests that must succeed alone before it shares a batch again.
  [[nodiscard]] std::uint32_t get_trial_count(RobotKey robot_key) const {
    return get_record(robot_key).trial_count;
  }
  // `epoch` is that of the robot's lease if a trial is running or can start.
  [[nodiscard]] IsolationState get_state(BrainTime now, RobotKey robot_key,
                                         std::optional<Epoch> epoch, bool is_running) const;
  [[nodiscard]] bool is_quarantined(BrainTime now, RobotKey robot_key) const {
    return now < get_record(robot_key).quarantine.end_time;
  }
  // The robot has had a quarantine, and no trial has succeeded since.
  [[nodiscard]] bool awaits_clearance(RobotKey robot_key) const {
    return get_record(robot_key).state == InputState::kQuarantined;
  }
  // Whether the robot's input has failed a trial, or a model that is not on trial, so that the
  // failure of `request` says nothing about this brain's model.
  [[nodiscard]] bool is_input_at_fault(const RequestContext& request) const;
  // The request needs a trial, and its failure here would prove nothing.
  [[nodiscard]] bool excuses_trial(const RequestContext& request) const {
    return is_excusing_ && get_trial_count(request.robot_key) > 0 && !is_input_at_fault(request);
  }
  // The request needs a trial that probably fails: its robot has had a quarantine, or was in a
  // failed batch and sends the kind of input, with a task or without, that has failed the newest
  // trial.
  [[nodiscard]] bool is_suspect(const RequestContext& request_context) const;

  void handle_overdue_batch(BrainTime now, const WorkerBatch& batch);
  // `result` is the Error of a failed worker. `faults` are those of Policy::get_input_faults.
  void handle_finished_batch(BrainTime now, const FinishedBatch& batch, const Result<>& result,
                             std::span<const InputFault> faults);
  // The policy fails without any robot's input, so its preceding failure was no robot's fault.
  void handle_worker_failure(BrainTime now, std::size_t worker_index);
  // The cost of a failed trial grows until its worker has restarted. Call it then, and
  // periodically.
  void extend_quarantines(BrainTime now, const WorkerPool& workers);

  // Quarantines reach the other brains through the site's leader.
  void report_quarantines(BrainTime now, SiteId site_id, proto::LoadReport& report) const;
  void merge_quarantines(BrainTime now, SiteId site_id, const proto::LoadReportReply& reply);
  // Counts the quarantines in force that this brain has imposed.
  [[nodiscard]] std::size_t count_quarantines(BrainTime now) const;
  void erase_old_records(BrainTime now);

 private:
  [[nodiscard]] const InputRecord& get_record(RobotKey robot_key) const;
  [[nodiscard]] Duration get_period() const { return from_seconds(1 / control_.rate_hz); }
  void handle_failed_input(BrainTime now, const FinishedBatch& batch, const RequestContext& request,
                           const std::string& cause);
  void handle_slow_input(BrainTime now, const FinishedBatch& batch, const RequestContext& request);
  // Without `lost_time`, it lasts one period.
  void start_quarantine(BrainTime now, const RequestContext& request, Duration lost_time,
                        const std::string& cause, bool has_raised);
  void excuse_failures(BrainTime now, const std::function<bool(const Blame&)>& is_excused);
  // The robots that shared a failed batch with `culprit` did not cause that failure.
  void excuse_batch_members(BrainTime now, InputRecord& culprit);

  BrainEnvironment& environment_;
  std::uint32_t process_number_;
  ControlConfig control_;
  std::map<RobotKey, InputRecord> records_;
  std::uint32_t model_version_hash_ = 0;
  bool is_excusing_ = false;
  bool had_failed_trial_task_ = false;
  BrainTime calibration_failure_time_ = BrainTime::min();
  // The fraction of inputs with an overrun that the robot's next input did not repeat.
  double stall_rate_ = 0;
};

}  // namespace fleetbrain
