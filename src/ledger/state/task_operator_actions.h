#pragma once

#include <string_view>

#include "ledger/state/task_transaction.h"

// The transitions that an operator causes.
namespace fleetbrain {

proto::LedgerResponse cancel_task(TaskTransaction& transaction, std::string_view task_id);
// The caller has waited for the permit to expire if the resolution is queued.
proto::LedgerResponse resolve_task(TaskTransaction& transaction,
                                   const proto::ResolveRequest& request);
// After a restore, any open task may have run since the backup.
void doubt_open_tasks(TaskTransaction& transaction);

}  // namespace fleetbrain
