#pragma once

#include "ledger/state/task_transaction.h"

// The transitions of an attempt before its outcome.
namespace fleetbrain {

inline bool is_same_attempt(const proto::Task& task, const proto::AttemptKey& key) {
  return task.attempt() == key.attempt() && task.id() == key.task_id();
}

proto::AttemptKey get_attempt_key(const proto::Task& task);
// `doubt_reason` applies if the task has started, and `failure_reason` otherwise.
proto::AttemptRelease make_release(const proto::Task& task, proto::DoubtReason doubt_reason,
                                   proto::FailureReason failure_reason);

void assign_next_task(TaskTransaction& transaction, const proto::RobotOperation& claim);
void start_attempt(TaskTransaction& transaction, RobotId robot_id, BootCount boot_count,
                   const proto::AttemptKey& key);
void release_attempt(TaskTransaction& transaction, RobotId robot_id,
                     const proto::AttemptRelease& release);
// Puts the task's newest attempt in doubt.
void doubt_attempt(TaskTransaction& transaction, proto::Task task, proto::DoubtReason reason);
// Ends the robot's attempt for `reason`, unless it has started.
void withdraw_assignment(TaskTransaction& transaction, RobotId robot_id,
                         proto::FailureReason reason);
// Changes nothing unless the attempt is running, and has had no such request.
void record_help_request(TaskTransaction& transaction, RobotId robot_id,
                         const proto::HelpRequest& request);

}  // namespace fleetbrain
