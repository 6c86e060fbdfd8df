#pragma once

#include "ledger/state/task_transaction.h"

// The removal of old closed tasks (docs/retention.md).
namespace fleetbrain {

// Bounds the time for which one purge occupies a replica's thread.
inline constexpr std::size_t kMaxPurgeSize = 250;

// Returns the expired tasks of one page of all tasks, so the page can be empty before the end.
proto::TaskPage list_expired_tasks(const TaskTable& tasks, const std::string& after_id,
                                   std::int64_t closed_before_ms);
// Erases those of the request's tasks that have expired, and their picks.
proto::LedgerResponse purge_tasks(TaskTransaction& transaction, const proto::PurgeRequest& request);

}  // namespace fleetbrain
