#include "ledger/state/task_operator_actions.h"

#include <fmt/core.h>

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/responses.h"
#include "ledger/state/task_submission.h"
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

// Returns false if the task has started or ended.
bool try_cancel_task(TaskTransaction& transaction, proto::Task task) {
  if (task.state() > TASK_STATE_ASSIGNED) {
    return false;
  }
  interrupt_attempt_record(task, transaction.command.time_ms());
  transaction.change_state(std::move(task), TASK_STATE_CANCELLED);
  return true;
}

bool is_repeated_resolution(const TaskTransaction& transaction, const proto::Task& task,
                            const proto::ResolveRequest& request) {
  if (const auto unreported = find_unreported_attempt(task, request.attempt());
      unreported != task.unreported_attempts().end()) {
    return unreported->resolution() == request.resolution();
  }
  if (!transaction.has_version_4()) {
    return task.attempt() == request.attempt() && task.state() == request.resolution();
  }
  const proto::AttemptRecord* record = find_attempt_record(task, request.attempt());
  return record != nullptr && record->has_resolution() &&
         record->resolution() == request.resolution();
}

bool may_be_doubt_of_later_task(const SiteHistory& history, const proto::Task& task) {
  return task.doubt_reason() == proto::DOUBT_REASON_LEDGER_RESTORED &&
         std::ranges::any_of(task.attempts(), [&](const proto::AttemptRecord& record) {
           return may_be_attempt_of_later_task(history, task, record);
         });
}

// `erased_pick` holds the feed positions that the pick had before restores.
void apply_resolution(TaskTransaction& transaction, proto::Task& task, proto::TaskState resolution,
                      const proto::Outcome& erased_pick) {
  add_unreported_attempt(task, resolution);
  end_attempt_record(task, proto::AttemptRecord::OUTCOME_UNKNOWN, transaction.command.time_ms())
      .set_resolution(resolution);
  if (resolution == TASK_STATE_QUEUED) {
    return;
  }
  task.set_has_recovery_record(transaction.has_version_3());
  proto::RecoveryRecord::Resolution& record = *transaction.recovery_record.add_resolutions();
  record.set_task_id(task.id());
  record.set_attempt(task.attempt());
  if (task.has_robot_id()) {
    record.set_robot_id(task.robot_id());
  }
  if (resolution == TASK_STATE_PICKED) {
    transaction.append_pick(task, erased_pick);
    record.mutable_feed_position()->set_generation(transaction.history.get_generation());
    record.mutable_feed_position()->set_pick_count(task.pick_sequence());
  }
  if (transaction.has_version_4()) {
    record.set_submit_time_s(to_unix_seconds(WallTime{task.submit_time_ms() * 1ms}));
    if (!task.has_robot_id()) {
      record.set_purged_before_hour(static_cast<std::uint32_t>(
          transaction.history.get_record().purged_before_ms() * 1ms / 1h));
    }
    transaction.history.store_resolution(record);
  }
}

// Exempts a closed task from purges: without the task, the next recovery would repeat `record`.
void retain_resolved_task(TaskTransaction& transaction, proto::Task task,
                          const proto::RecoveryRecord::Resolution& record) {
  // An attempt that a recovery created does not show whether it stands for a later task.
  if (record.has_feed_position() && is_reused_id(transaction.history, task, record.attempt())) {
    transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
  }
  task.set_has_recovery_record(true);
  transaction.update_task(std::move(task));
}

// `records` are of one task. They differ if it was resolved or repeated in several generations.
void repeat_resolution(TaskTransaction& transaction,
                       const std::vector<proto::RecoveryRecord::Resolution>& records) {
  const proto::RecoveryRecord::Resolution* chosen = &records.front();
  proto::Outcome erased_pick;
  for (const proto::RecoveryRecord::Resolution& record : records) {
    if (const auto task = transaction.tasks.find_task(record.task_id());
        task && (record.has_robot_id() || is_resolution_of_later_task(*task, record))) {
      repeat_erased_purge(transaction, *task, record.attempt());
    }
    if (record.has_feed_position()) {
      chosen = &record;
      *erased_pick.add_feed_positions() = record.feed_position();
    }
  }
  proto::Task task = find_or_recreate_task(transaction, chosen->task_id());
  // The erased history can have reopened the task for a robot's late report. A resolution as
  // failed without submit_time_s is older than version 4, and can precede the cancellation.
  const bool is_resolved_after_cancellation =
      transaction.has_version_4() && task.state() == TASK_STATE_CANCELLED &&
      (chosen->has_feed_position() ||
       (chosen->submit_time_s() != 0 && chosen->attempt() > task.attempt())) &&
      !is_reused_id(transaction.history, task, chosen->attempt());
  if (!is_open(task.state()) && !is_retryable(task) && !is_resolved_after_cancellation) {
    transaction.history.reconcile_pick(task.pick_sequence(), erased_pick);
    if (transaction.has_version_4() && transaction.tasks.find_task(task.id())) {
      retain_resolved_task(transaction, std::move(task), *chosen);
    }
    return;
  }
  interrupt_attempt_record(task, transaction.command.time_ms());
  const std::uint64_t newest_attempt = std::max(task.attempt(), chosen->attempt());
  task.set_attempt(chosen->attempt());
  task.clear_robot_id();
  if (chosen->has_robot_id()) {
    task.set_robot_id(chosen->robot_id());
  }
  const proto::TaskState state =
      chosen->has_feed_position() ? TASK_STATE_PICKED : TASK_STATE_FAILED;
  apply_resolution(transaction, task, state, erased_pick);
  task.set_attempt(newest_attempt);
  transaction.change_state(std::move(task), state);
}

}  // namespace

proto::LedgerResponse cancel_task(TaskTransaction& transaction, std::string_view task_id) {
  std::optional<proto::Task> task = transaction.tasks.find_task(task_id);
  if (!task) {
    return make_task_not_found_response(task_id);
  }
  if (!try_cancel_task(transaction, *task) && task->state() != TASK_STATE_CANCELLED) {
    return make_state_conflict(*task, "only a queued or assigned task can be cancelled");
  }
  return make_task_response(*transaction.tasks.find_task(task_id));
}

proto::LedgerResponse cancel_group(TaskTransaction& transaction,
                                   const proto::GroupRequest& request) {
  const TaskGroups& groups = transaction.tasks.get_groups();
  const std::vector<std::string> task_ids =
      groups.list_task_ids(request.group(), request.after_id(), kGroupSliceSize);
  for (const std::string& task_id : task_ids) {
    if (std::optional<proto::Task> task = transaction.tasks.find_open_task(task_id)) {
      try_cancel_task(transaction, std::move(*task));
    }
  }
  proto::LedgerResponse response = groups.read_group(request.group());
  const auto& counts = response.group().task_counts();
  if (task_ids.size() == kGroupSliceSize &&
      counts[TASK_STATE_QUEUED] + counts[TASK_STATE_ASSIGNED] > 0) {
    response.mutable_group()->set_next_id(task_ids.back());
  }
  return response;
}

proto::LedgerResponse set_task_priority(TaskTransaction& transaction,
                                        const proto::PriorityRequest& request) {
  std::optional<proto::Task> task = transaction.tasks.find_task(request.id());
  if (!task) {
    return make_task_not_found_response(request.id());
  }
  const bool is_change = task->priority() != request.priority();
  if (!is_open(task->state()) && !is_retryable(*task)) {
    return is_change ? make_state_conflict(*task, "it will not run again")
                     : make_task_response(std::move(*task));
  }
  // A delayed copy of an earlier request cannot be told from a new request with the same content.
  auto& earlier = *task->mutable_keyless_priorities();
  const bool is_keyless = request.lacks_key() && transaction.has_version_5();
  const bool is_repeated = is_keyless && std::ranges::count(earlier, request.priority()) > 0;
  if (is_repeated && is_change) {
    return make_state_conflict(
        *task,
        fmt::format("an earlier request has set priority={}, and this one may be its delayed "
                    "copy; if it is new, send it with an Idempotency-Key header",
                    request.priority()));
  }
  if (is_keyless && !is_repeated) {
    constexpr int kMaxKeylessPriorityCount = 16;
    earlier.Add(request.priority());
    earlier.erase(earlier.begin(),
                  earlier.end() - std::min(earlier.size(), kMaxKeylessPriorityCount));
  }
  if (is_change && !task->has_submitted_priority()) {
    task->set_submitted_priority(task->priority());
  }
  if (is_change || (is_keyless && !is_repeated)) {
    task->set_priority(request.priority());
    transaction.update_task(*task);
  }
  return make_task_response(std::move(*task));
}

proto::LedgerResponse retry_task(TaskTransaction& transaction, const proto::RetryRequest& request) {
  std::optional<proto::Task> task = transaction.tasks.find_task(request.id());
  if (!task) {
    return make_task_not_found_response(request.id());
  }
  if (task->retry_count() > 0 && task->retried_attempt() == request.attempt()) {
    return make_task_response(std::move(*task));
  }
  if (task->state() != TASK_STATE_FAILED || task->attempt() != request.attempt()) {
    return make_state_conflict(
        *task, fmt::format("it has not failed after attempt={}", request.attempt()));
  }
  if (!is_retryable(*task)) {
    return make_state_conflict(
        *task, "an operator has resolved it, so its item may have moved; submit a new task");
  }
  if (std::optional<std::string> limit = find_queue_limit(transaction, *task)) {
    return make_error_response(proto::LedgerResponse::STATUS_OVERLOADED, std::move(*limit));
  }
  task->set_retry_count(task->retry_count() + 1);
  task->set_retried_attempt(request.attempt());
  task->clear_failed_attempt_count();
  task->clear_returned_attempt_count();
  task->clear_failure_reason();
  transaction.change_state(std::move(*task), TASK_STATE_QUEUED);
  return make_task_response(*transaction.tasks.find_task(request.id()));
}

proto::LedgerResponse resolve_task(TaskTransaction& transaction,
                                   const proto::ResolveRequest& request) {
  std::optional<proto::Task> task = transaction.tasks.find_task(request.id());
  if (!task) {
    return make_task_not_found_response(request.id());
  }
  if (task->state() != TASK_STATE_IN_DOUBT || task->attempt() != request.attempt()) {
    return is_repeated_resolution(transaction, *task, request)
               ? make_task_response(std::move(*task))
               : make_state_conflict(*task,
                                     fmt::format("attempt={} is not in doubt", request.attempt()));
  }
  // The item has not moved, so the confirmed cancellation holds.
  const bool stays_cancelled =
      request.resolution() == TASK_STATE_QUEUED && task->is_cancelled_in_doubt();
  if (request.resolution() == TASK_STATE_QUEUED && !stays_cancelled &&
      !transaction.is_version_1()) {
    if (task->lacks_content()) {
      return make_state_conflict(*task, "a restore has erased its payload; submit it again first");
    }
    if (may_be_doubt_of_later_task(transaction.history, *task)) {
      return make_state_conflict(
          *task,
          "a recovery may have erased its purge, so the doubt can be of a later task with this id "
          "and another payload; wait for every robot's report, or resolve it as failed and submit "
          "it again with another id");
    }
    task->set_requeue_count(task->requeue_count() + 1);
    task->clear_failure_reason();
  }
  apply_resolution(transaction, *task, request.resolution(), /*erased_pick=*/{});
  transaction.change_state(std::move(*task),
                           stays_cancelled ? TASK_STATE_CANCELLED : request.resolution());
  return make_task_response(*transaction.tasks.find_task(request.id()));
}

void repeat_resolutions(TaskTransaction& transaction, const proto::RecoveryRecord& record) {
  std::map<std::string_view, std::vector<proto::RecoveryRecord::Resolution>> task_records;
  for (const proto::RecoveryRecord::Resolution& resolution : record.resolutions()) {
    if (!is_resolution_of_purged_task(transaction, resolution)) {
      task_records[resolution.task_id()].push_back(resolution);
    }
  }
  for (const auto& entry : task_records) {
    repeat_resolution(transaction, entry.second);
  }
}

void doubt_open_tasks(TaskTransaction& transaction, proto::TaskState first_state) {
  for (const std::string& task_id : transaction.tasks.get_open_task_ids(first_state)) {
    doubt_restored_task(transaction, *transaction.tasks.find_task(task_id));
  }
}

}  // namespace fleetbrain
