#pragma once

#include "ledger/state/task_transaction.h"

// The transitions that a robot's report of an outcome causes, however late it arrives.
namespace fleetbrain {

// Whether record_outcome may change anything.
bool is_new_outcome(const TaskTable& tasks, const SiteHistory& history, RobotId robot_id,
                    const proto::Outcome& outcome);

void record_outcome(TaskTransaction& transaction, RobotId robot_id, const proto::Outcome& outcome);

}  // namespace fleetbrain
