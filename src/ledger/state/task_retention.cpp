#include "ledger/state/task_retention.h"

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_submission.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

bool is_expired_task(const SiteHistory& history, const proto::Task& task,
                     std::int64_t closed_before_ms) {
  // Ledger version 2 marked only the pick of a resolved task.
  return is_purgeable(history, task) && get_close_time_ms(task) < closed_before_ms &&
         !history.find_pick(task.pick_sequence()).value_or(proto::Pick{}).is_resolved_by_operator();
}

// Starts the feed after `sequence`, and erases that pick if its task is purged.
void drop_pick(TaskTransaction& transaction, std::uint64_t sequence, const std::string& task_id) {
  proto::SiteRecord& site = transaction.history.modify_record();
  site.set_last_purged_sequence(std::max(site.last_purged_sequence(), sequence));
  if (site.retained_pick_count() > 0 && !transaction.tasks.find_task(task_id) &&
      transaction.history.try_purge_pick(sequence)) {
    site.set_retained_pick_count(site.retained_pick_count() - 1);
  }
}

bool try_purge_task(TaskTransaction& transaction, const proto::Task& task,
                    std::int64_t closed_before_ms) {
  if (!is_expired_task(transaction.history, task, closed_before_ms)) {
    return false;
  }
  proto::SiteRecord& site = transaction.history.modify_record();
  site.set_tombstone_count(site.tombstone_count() + (task.has_content_fingerprint() ? 0 : 1));
  transaction.tasks.purge_task(task, get_content_fingerprint(task));
  if (task.pick_sequence() != 0) {
    site.set_retained_pick_count(site.retained_pick_count() + 1);
    site.set_max_purged_sequence(std::max(site.max_purged_sequence(), task.pick_sequence()));
    if (task.pick_sequence() <= site.last_purged_sequence()) {
      drop_pick(transaction, task.pick_sequence(), task.id());
    }
  }
  return true;
}

// Picks leave the feed in order, so one that a slow clock has dated cannot take earlier ones with
// it. One that is dated more than the retention period ahead does not hold back the others.
void trim_feed(TaskTransaction& transaction, std::int64_t closed_before_ms) {
  const proto::SiteRecord& site = transaction.history.get_record();
  const std::int64_t now_ms = transaction.command.time_ms();
  const std::uint64_t last_sequence = std::min<std::uint64_t>(
      site.max_purged_sequence(), site.last_purged_sequence() + 4 * kMaxPurgeSize);
  for (auto sequence = site.last_purged_sequence() + 1; sequence <= last_sequence; ++sequence) {
    const proto::Pick pick = transaction.history.find_pick(sequence).value_or(proto::Pick{});
    if (std::abs(now_ms - pick.save_time_ms()) <= now_ms - closed_before_ms) {
      return;
    }
    drop_pick(transaction, sequence, pick.task_id());
  }
}

}  // namespace

bool is_purgeable(const SiteHistory& history, const proto::Task& task) {
  return !is_open(task.state()) && task.alarm() == proto::ALARM_NONE &&
         task.unreported_attempts().empty() && !task.has_recovery_record() &&
         (task.requeue_count() == 0 || history.get_record().format_version() < kLedgerVersion4);
}

proto::TaskPage list_expired_tasks(const TaskTable& tasks, const SiteHistory& history,
                                   const std::string& after_id, std::int64_t closed_before_ms) {
  proto::ListTasksRequest request;
  request.set_after_id(after_id);
  request.set_limit(TaskTable::kMaxPageSize);
  proto::TaskPage all_tasks = tasks.list_tasks(request);
  proto::TaskPage page;
  page.set_next_id(all_tasks.next_id());
  for (proto::Task& task : *all_tasks.mutable_tasks()) {
    if (is_expired_task(history, task, closed_before_ms)) {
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
  const auto try_purge = transaction.has_version_5() ? try_purge_task : try_release_expired_task;
  proto::LedgerResponse response;
  for (const std::string& task_id : request.ids()) {
    const std::optional<proto::Task> task = transaction.tasks.find_task(task_id);
    if (task && try_purge(transaction, *task, request.closed_before_ms())) {
      response.set_purged_task_count(response.purged_task_count() + 1);
    }
  }
  trim_feed(transaction, request.closed_before_ms());
  transaction.events.purge_events();
  return response;
}

}  // namespace fleetbrain
