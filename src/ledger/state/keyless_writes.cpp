#include "ledger/state/keyless_writes.h"

#include "ledger/state/model_records.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {

bool may_be_delayed_copy(const WriteTable& writes, const std::string& content_hash,
                         std::int64_t time_ms) {
  const std::optional<proto::WriteRecord> record = writes.find_write(content_hash);
  return record && std::abs(time_ms - record->time_ms()) < kMaxCopyDelay / 1ms;
}

std::optional<bool> predict_setting_change(const TaskTransaction& transaction,
                                           const proto::Operation& operation) {
  const auto get_robot = [&](const auto& request) -> const proto::RobotRecord& {
    return transaction.robots.get_robot(RobotId{request.robot_id()});
  };
  if (const auto& request = operation.set_task_priority(); operation.has_set_task_priority()) {
    const std::optional<proto::Task> task = transaction.tasks.find_task(request.id());
    return task && task->priority() != request.priority();
  }
  if (operation.has_cancel_group()) {
    const proto::LedgerResponse response =
        transaction.tasks.get_groups().read_group(operation.cancel_group().group());
    return response.has_group() && has_cancellable_tasks(response);
  }
  if (const auto& request = operation.set_robot_access(); operation.has_set_robot_access()) {
    return get_robot(request).is_disabled() != request.is_disabled() ||
           (request.has_pool() && get_robot(request).enrolled_pool() != request.pool());
  }
  if (const auto& request = operation.set_robot_pause(); operation.has_set_robot_pause()) {
    return get_robot(request).is_paused() != request.is_paused();
  }
  if (const auto& request = operation.change_takeover(); operation.has_change_takeover()) {
    return request.action() == proto::TakeoverRequest::ACTION_END
               ? request.session().empty() && get_robot(request).has_takeover()
               : get_robot(request).takeover().session() != request.session();
  }
  if (const auto& update = operation.merge_rollout(); operation.has_merge_rollout()) {
    return is_more_advanced(
        update.rollout(),
        get_pool_model(transaction.history.get_record(), update.pool()).rollout());
  }
  // A member change is checked before it runs, and recorded with its audit entry.
  return operation.has_record_action() ? std::optional(false) : std::nullopt;
}

}  // namespace fleetbrain
