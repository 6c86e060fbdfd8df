#pragma once

#include "ledger/state/task_transaction.h"

namespace fleetbrain {

// Queues a new task, unless its id exists or the queue is full.
proto::SubmitResult submit_task(TaskTransaction& transaction, proto::Task&& task);

}  // namespace fleetbrain
