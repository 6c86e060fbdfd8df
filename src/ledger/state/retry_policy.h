#pragma once

#include "ledger/state/task_transaction.h"

// How often and how soon a task is retried, and when a robot is suspended from assignment.
// journal/decisions/ledger/task_retries.md has the reasons for the values.
namespace fleetbrain {

// Ends an attempt that has not moved the item. The task is queued again, or fails if it has reached
// a limit of the command. FAILURE_REASON_NONE counts against no limit.
void retry_or_fail_task(TaskTransaction& transaction, proto::Task task,
                        proto::FailureReason reason);

// Records that task.robot_id() has picked `task`, which the robots that tried it earlier could not.
void count_successful_grasp(TaskTransaction& transaction, const proto::Task& task);

// How long a task stays in the retry queue before a robot may take it.
Duration get_retry_backoff(const proto::Task& task);

// Whether the robot's grasps fail on tasks that other robots can pick. Failures alone do not
// suffice: a run of bad tasks would then suspend every robot.
bool is_suspended(const proto::RobotRecord& robot);

// The time between trial number `trial_count` of a suspended robot and its next one.
Duration get_trial_backoff(std::uint32_t trial_count);

}  // namespace fleetbrain
