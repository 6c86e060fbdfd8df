#pragma once

#include "ledger/state/task_transaction.h"

namespace fleetbrain {

// Whether the task has content that needs ledger version 3.
inline bool is_extended_task(const proto::Task& task) {
  return !task.labels().empty() || !task.group().empty() || task.due_time_ms() != 0;
}

// Returns the description of a limit that keeps `task` from being queued.
std::optional<std::string> find_queue_limit(const TaskTransaction& transaction,
                                            const proto::Task& task);

// Equal for tasks that a submission treats as duplicates. 0 if the content is unknown.
std::uint32_t get_content_fingerprint(const proto::Task& task);

// Queues a new task, unless its id exists, has a tombstone, or the queue is full.
proto::SubmitResult submit_task(TaskTransaction& transaction, proto::Task&& task);

}  // namespace fleetbrain
