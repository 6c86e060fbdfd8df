#include "ledger/state/task_retention.h"

#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

// A late report or a repeated resolution would recreate a purged task, and count its pick again.
bool is_expired_task(const proto::Task& task, std::int64_t closed_before_ms) {
  return !is_open(task.state()) &&
         task.submit_time_ms() + task.update_delay_ms() < closed_before_ms &&
         task.alarm() == proto::ALARM_NONE && task.unreported_attempts().empty() &&
         !task.has_recovery_record();
}

}  // namespace

proto::TaskPage list_expired_tasks(const TaskTable& tasks, const std::string& after_id,
                                   std::int64_t closed_before_ms) {
  proto::ListTasksRequest request;
  request.set_after_id(after_id);
  request.set_limit(TaskTable::kMaxPageSize);
  proto::TaskPage all_tasks = tasks.list_tasks(request);
  proto::TaskPage page;
  page.set_next_id(all_tasks.next_id());
  for (proto::Task& task : *all_tasks.mutable_tasks()) {
    if (is_expired_task(task, closed_before_ms)) {
      *page.add_tasks() = std::move(task);
    }
  }
  return page;
}

proto::LedgerResponse purge_tasks(TaskTransaction& transaction,
                                  const proto::PurgeRequest& request) {
  if (transaction.history.has_hold()) {
    return make_error_response(proto::LedgerResponse::STATUS_CONFLICT,
                               "no task can be purged before `ledger resume`");
  }
  std::uint32_t purged_count = 0;
  for (const std::string& task_id : request.ids()) {
    const std::optional<proto::Task> task = transaction.tasks.find_task(task_id);
    if (task && is_expired_task(*task, request.closed_before_ms()) &&
        (task->pick_sequence() == 0 || transaction.history.try_purge_pick(task->pick_sequence()))) {
      proto::SiteRecord& site = transaction.history.modify_record();
      site.set_max_purged_attempt(std::max(site.max_purged_attempt(), task->attempt()));
      transaction.tasks.erase_closed_task(*task);
      ++purged_count;
    }
  }
  transaction.events.purge_events();
  proto::LedgerResponse response;
  response.set_purged_task_count(purged_count);
  return response;
}

}  // namespace fleetbrain
