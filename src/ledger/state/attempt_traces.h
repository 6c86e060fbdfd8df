#pragma once

#include "ledger/state/task_transaction.h"

// Task.traces, from ledger version 5 on.
namespace fleetbrain {

// Returns nullptr if the task has none.
const proto::AttemptTrace* find_attempt_trace(const proto::Task& task, std::uint64_t attempt);

// Records what the ledger itself knows of the newest attempt, which now enters `state`: assigned or
// started.
void trace_transition(const TaskTransaction& transaction, proto::Task& task,
                      proto::TaskState state);

// Marks the robot's running attempt, if it has one.
void trace_takeover(const TaskTransaction& transaction, RobotId robot_id);

// Whether `report` has the first trace from the robot that had the attempt.
bool is_new_trace(const proto::Task& task, RobotId robot_id, const proto::Outcome& report);
// Adds it to `task`, if is_new_trace. Returns true if it did.
bool add_reported_trace(const TaskTransaction& transaction, proto::Task& task, RobotId robot_id,
                        const proto::Outcome& report);
// The same for the stored task.
void store_reported_trace(const TaskTransaction& transaction, RobotId robot_id,
                          const proto::Outcome& report);

}  // namespace fleetbrain
