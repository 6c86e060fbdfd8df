#pragma once

#include <optional>
#include <string>

#include "ledger/site_history.h"
#include "ledger/task_table.h"

namespace fleetbrain {

inline bool is_same_attempt(const proto::Task& task, const proto::AttemptKey& key) {
  return task.attempt() == key.attempt() && task.id() == key.task_id();
}

proto::AttemptKey get_attempt_key(const proto::Task& task);

// Whether TaskStateMachine::record_outcome would change anything.
bool is_new_outcome(const TaskTable& tasks, std::uint32_t generation, RobotId robot_id,
                    const proto::Outcome& outcome);

// The transitions of tasks during one command. Each checks its own precondition, and changes
// nothing if that fails or if it is repeated.
class TaskStateMachine {
 public:
  TaskStateMachine(TaskTable& tasks, SiteHistory& history, const proto::Command& command)
      : tasks_(tasks), history_(history), command_(command) {}

  proto::SubmitResult submit_task(proto::Task&& task);
  proto::LedgerResponse cancel_task(std::string_view task_id);
  // The caller has waited for the permit to expire if the resolution is queued.
  proto::LedgerResponse resolve_task(const proto::ResolveRequest& request);

  void assign_next_task(RobotId robot_id, BootCount boot_count);
  void start_attempt(RobotId robot_id, BootCount boot_count, const proto::AttemptKey& key);
  void release_attempt(RobotId robot_id, const proto::AttemptRelease& release);
  // Requeues the robot's task unless it has started.
  void withdraw_assignment(RobotId robot_id);
  void record_outcome(RobotId robot_id, const proto::Outcome& outcome);
  // After a restore, any open task may have run since the backup.
  void doubt_open_tasks();

 private:
  [[nodiscard]] std::optional<std::string> find_queue_limit(const proto::Task& task) const;
  void record_current_outcome(proto::Task task, proto::Outcome::Kind kind);
  void record_late_outcome(proto::Task task, RobotId robot_id, const proto::Outcome& outcome);
  void record_unknown_pick(RobotId robot_id, const proto::AttemptKey& key);
  void append_pick(proto::Task& task, bool is_resolved_by_operator);
  void set_alarm(proto::Task& task, proto::Alarm alarm);
  void change_state(proto::Task task, proto::TaskState state);
  void count_transition(proto::TaskState previous_state, proto::TaskState state);

  TaskTable& tasks_;
  SiteHistory& history_;
  const proto::Command& command_;
};

}  // namespace fleetbrain
