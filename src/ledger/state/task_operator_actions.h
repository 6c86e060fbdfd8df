#pragma once

#include <string_view>

#include "ledger/state/task_transaction.h"

// The transitions that an operator causes.
namespace fleetbrain {

// Bounds the time for which one command occupies a replica's thread.
inline constexpr std::size_t kGroupSliceSize = 1000;

proto::LedgerResponse cancel_task(TaskTransaction& transaction, std::string_view task_id);
// Cancels the unstarted tasks among the next kGroupSliceSize of the group.
proto::LedgerResponse cancel_group(TaskTransaction& transaction,
                                   const proto::GroupRequest& request);
proto::LedgerResponse set_task_priority(TaskTransaction& transaction,
                                        const proto::PriorityRequest& request);
proto::LedgerResponse retry_task(TaskTransaction& transaction, const proto::RetryRequest& request);
// The caller has waited for the permit to expire if the resolution is queued.
proto::LedgerResponse resolve_task(TaskTransaction& transaction,
                                   const proto::ResolveRequest& request);
// Closes the tasks of record.resolutions() again, if they are open or retryable.
void repeat_resolutions(TaskTransaction& transaction, const proto::RecoveryRecord& record);
// After a restore, puts the tasks in `first_state` or a later open state in doubt.
void doubt_open_tasks(TaskTransaction& transaction, proto::TaskState first_state);

}  // namespace fleetbrain
