#pragma once

#include <string_view>

#include "ledger/state/task_transaction.h"

// The transitions that an operator causes.
namespace fleetbrain {

proto::LedgerResponse cancel_task(TaskTransaction& transaction, std::string_view task_id);
// The caller has waited for the permit to expire if the resolution is queued.
proto::LedgerResponse resolve_task(TaskTransaction& transaction,
                                   const proto::ResolveRequest& request);
// Closes the tasks of record.resolutions() again, unless they are closed.
void repeat_resolutions(TaskTransaction& transaction, const proto::RecoveryRecord& record);
// After a restore, puts the tasks in `first_state` or a later open state in doubt.
void doubt_open_tasks(TaskTransaction& transaction, proto::TaskState first_state);

}  // namespace fleetbrain
