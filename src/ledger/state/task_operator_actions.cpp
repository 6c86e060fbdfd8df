#include "ledger/state/task_operator_actions.h"

#include <fmt/core.h>

#include "ledger/state/responses.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

proto::LedgerResponse make_state_conflict(const proto::Task& task, std::string_view requirement) {
  return make_error_response(
      proto::LedgerResponse::STATUS_CONFLICT,
      fmt::format("task id={} has state={} and attempt={}: {}", task.id(),
                  get_task_state_name(task.state()), task.attempt(), requirement));
}

}  // namespace

proto::LedgerResponse cancel_task(TaskTransaction& transaction, std::string_view task_id) {
  std::optional<proto::Task> task = transaction.tasks.find_task(task_id);
  if (!task) {
    return make_task_not_found_response(task_id);
  }
  if (task->state() == TASK_STATE_QUEUED || task->state() == TASK_STATE_ASSIGNED) {
    transaction.change_state(std::move(*task), TASK_STATE_CANCELLED);
  } else if (task->state() != TASK_STATE_CANCELLED) {
    return make_state_conflict(*task, "only a queued or assigned task can be cancelled");
  }
  return make_task_response(*transaction.tasks.find_task(task_id));
}

proto::LedgerResponse resolve_task(TaskTransaction& transaction,
                                   const proto::ResolveRequest& request) {
  std::optional<proto::Task> task = transaction.tasks.find_task(request.id());
  if (!task) {
    return make_task_not_found_response(request.id());
  }
  if (task->state() != TASK_STATE_IN_DOUBT || task->attempt() != request.attempt()) {
    const auto unreported = find_unreported_attempt(*task, request.attempt());
    const bool is_repeated =
        unreported != task->unreported_attempts().end()
            ? unreported->resolution() == request.resolution()
            : task->attempt() == request.attempt() && task->state() == request.resolution();
    return is_repeated ? make_task_response(std::move(*task))
                       : make_state_conflict(
                             *task, fmt::format("attempt={} is not in doubt", request.attempt()));
  }
  if (request.resolution() == TASK_STATE_QUEUED && !transaction.is_version_1()) {
    if (task->lacks_content()) {
      return make_state_conflict(*task, "a restore has erased its payload; submit it again first");
    }
    task->set_requeue_count(task->requeue_count() + 1);
    task->clear_failure_reason();
  }
  add_unreported_attempt(*task, request.resolution());
  if (request.resolution() == TASK_STATE_PICKED) {
    transaction.append_pick(*task, /*report=*/nullptr);
  }
  transaction.change_state(std::move(*task), request.resolution());
  return make_task_response(*transaction.tasks.find_task(request.id()));
}

void doubt_open_tasks(TaskTransaction& transaction) {
  for (const std::string& task_id : transaction.tasks.get_open_task_ids()) {
    doubt_restored_task(transaction, *transaction.tasks.find_task(task_id));
  }
}

}  // namespace fleetbrain
