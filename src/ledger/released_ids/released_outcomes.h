#pragma once

#include <optional>

#include "ledger/state/task_transaction.h"

// Robots' reports of tasks whose ids were released, in this history or in an erased one.
namespace fleetbrain {

// Whether this history has saved the pick, at a position that a purge has passed.
bool is_purged_pick(const SiteHistory& history, const proto::Outcome& outcome);
// `task` has the outcome's id now. If the result is true, it is a later task.
bool is_outcome_of_purged_task(const TaskTable& tasks, const SiteHistory& history,
                               const std::optional<proto::Task>& task,
                               const proto::Outcome& outcome);

// The remaining functions require is_outcome_of_purged_task.

bool is_new_outcome_of_purged_task(const TaskTable& tasks, const SiteHistory& history,
                                   const proto::Outcome& outcome);
// Requires a new outcome. Counts a pick that this history lacks, without a task.
void record_outcome_of_purged_task(TaskTransaction& transaction, RobotId robot_id,
                                   const proto::Outcome& outcome);
// Returns std::nullopt unless the id's tombstone lists the pick.
std::optional<std::uint64_t> find_purged_pick_sequence(const TaskTable& tasks,
                                                       const proto::AttemptKey& key);

}  // namespace fleetbrain
