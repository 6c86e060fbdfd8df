#pragma once

#include <deque>
#include <optional>
#include <span>
#include <string>

#include "fleetbrain/policy.h"

namespace fleetbrain {

// Inputs of two different tasks for which the policy has computed a chunk. A policy may skip its
// model for an example without a task, so only these tell a broken process from a bad task.
class ReferenceInputs {
 public:
  // Returns the input that must run before the batch's exceptions are blamed on its inputs, or
  // nullptr. The caller then calls record_check.
  const PolicyInput* handle_batch(BrainTime now, std::span<const PolicyInput> inputs,
                                  std::span<const InputFault> faults);
  // `fault` is the exception of the input that handle_batch returned. Returns false if it shows
  // that the process is broken; the caller then calls take_input.
  bool record_check(BrainTime now, const std::optional<InputFault>& fault);
  // A new process has raised on a reference too, so a restart does not help.
  void suspend_checks(BrainTime now);
  // Removes the input that handle_batch returned.
  PolicyInput take_input();
  void add_input(PolicyInput input);

 private:
  struct TaskFailure {
    SiteId site_id;
    std::string task_id;
    std::string message;

    bool operator==(const TaskFailure&) const = default;
  };

  // The exceptions of references since a task or a reference last succeeded.
  struct FailureEvidence {
    BrainTime start_time;
    int other_exception_count = 0;  // With another message than the task's.
  };

  void update_inputs(BrainTime now, const PolicyInput& input);
  const PolicyInput* select_input(const PolicyInput& failed_input);

  std::deque<PolicyInput> inputs_;  // Oldest first.
  BrainTime next_update_time_ = BrainTime::min();
  BrainTime next_check_time_ = BrainTime::min();
  std::size_t selected_index_ = 0;
  TaskFailure pending_failure_;
  std::optional<TaskFailure> checked_failure_;  // A reference input has run after it.
  std::optional<FailureEvidence> evidence_;
};

}  // namespace fleetbrain
