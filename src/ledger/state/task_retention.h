#pragma once

#include "ledger/state/task_transaction.h"

// The replacement of old closed tasks by tombstones (docs/operations/retention.md).
namespace fleetbrain {

// Bounds the time for which one purge occupies a replica's thread.
inline constexpr std::size_t kMaxPurgeSize = 250;

// Whether `task` is closed, and has no alarm, resolution or attempt that awaits its report.
bool is_purgeable(const SiteHistory& history, const proto::Task& task);

// Returns the expired tasks of one page of all tasks, so the page can be empty before the end.
proto::TaskPage list_expired_tasks(const TaskTable& tasks, const SiteHistory& history,
                                   const std::string& after_id, std::int64_t closed_before_ms);
// Purges those of the request's tasks that have expired.
proto::LedgerResponse purge_tasks(TaskTransaction& transaction, const proto::PurgeRequest& request);

}  // namespace fleetbrain
