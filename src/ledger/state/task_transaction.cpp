#include "ledger/state/task_transaction.h"

#include <algorithm>

#include "ledger/numbering/generation.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/model_records.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

void count_transition(const TaskTransaction& transaction, proto::TaskState previous_state,
                      proto::TaskState state) {
  const auto get_change = [&](proto::TaskState counted_state) {
    return int{state == counted_state} - int{previous_state == counted_state};
  };
  const int failed_change = get_change(TASK_STATE_FAILED);
  const int cancelled_change = get_change(TASK_STATE_CANCELLED);
  if (failed_change == 0 && cancelled_change == 0) {
    return;
  }
  proto::SiteRecord& record = transaction.history.modify_record();
  record.set_failed_count(record.failed_count() + failed_change);
  record.set_cancelled_count(record.cancelled_count() + cancelled_change);
  proto::DayCounts& counts = transaction.history.modify_day_counts(transaction.command.time_ms());
  counts.set_failed_count(counts.failed_count() + std::max(failed_change, 0));
  counts.set_cancelled_count(counts.cancelled_count() + std::max(cancelled_change, 0));
}

proto::TaskEvent make_task_event(proto::TaskEvent::Type type, const proto::Task& task) {
  proto::TaskEvent event;
  event.set_type(type);
  event.set_task_id(task.id());
  event.set_group(task.group());
  event.set_alarm(task.alarm());
  event.mutable_attempt()->set_attempt(task.attempt());
  return event;
}

// For an `attempt` whose end has put its task in `state`.
std::optional<proto::TaskEvent::Type> find_event_type(const proto::AttemptRecord& attempt,
                                                      proto::TaskState state) {
  if (state != TASK_STATE_QUEUED) {
    return state == TASK_STATE_FAILED ? proto::TaskEvent::TYPE_FAILED
                                      : proto::TaskEvent::TYPE_IN_DOUBT;
  }
  if (attempt.has_resolution()) {
    return proto::TaskEvent::TYPE_REQUEUED;
  }
  return attempt.failure_reason() != proto::FAILURE_REASON_NONE
             ? std::optional(proto::TaskEvent::TYPE_ATTEMPT_FAILED)
             : std::nullopt;
}

// A pick has no entry in the event log.
std::optional<proto::TaskEvent> describe_transition(const proto::Task& task,
                                                    proto::TaskState previous_state) {
  const proto::TaskState state = task.state();
  if (state == TASK_STATE_ASSIGNED || state == TASK_STATE_STARTED || state == TASK_STATE_PICKED) {
    return std::nullopt;
  }
  if (state == TASK_STATE_CANCELLED) {
    return make_task_event(proto::TaskEvent::TYPE_CANCELLED, task);
  }
  if (state == TASK_STATE_QUEUED && previous_state == TASK_STATE_FAILED) {
    return make_task_event(proto::TaskEvent::TYPE_RETRIED, task);
  }
  // A resolution that a restore repeats can be that of an earlier attempt.
  const bool is_resolved = task.has_recovery_record() && !task.unreported_attempts().empty();
  const proto::AttemptRecord* record = find_attempt_record(
      task, is_resolved ? task.unreported_attempts().rbegin()->attempt() : task.attempt());
  const proto::AttemptRecord& attempt =
      record != nullptr ? *record : proto::AttemptRecord::default_instance();
  const std::optional<proto::TaskEvent::Type> type = find_event_type(attempt, state);
  if (!type) {
    return std::nullopt;
  }
  proto::TaskEvent event = make_task_event(*type, task);
  *event.mutable_attempt() = attempt;
  return event;
}

void store_existing_task(const TaskTransaction& transaction, proto::Task&& task,
                         proto::TaskState previous_state) {
  if (!transaction.has_version_3()) {
    task.clear_attempts();
    task.clear_assign_delay_ms();
  }
  transaction.tasks.store_task(std::move(task), previous_state);
}

}  // namespace

void TaskTransaction::change_state(proto::Task task, proto::TaskState state) const {
  const proto::TaskState previous_state = task.state();
  task.set_state(state);
  task.set_update_delay_ms(command.time_ms() - task.submit_time_ms());
  if (state != TASK_STATE_IN_DOUBT) {
    task.clear_doubt_reason();
  }
  if (state != TASK_STATE_STARTED) {
    task.clear_help_reason();
  }
  if (state == TASK_STATE_QUEUED) {
    task.clear_robot_id();
    task.clear_boot_count();
  }
  if (state != TASK_STATE_STARTED && state != TASK_STATE_IN_DOUBT) {
    task.clear_permit_duration_ns();
  }
  if (!is_open(state)) {
    task.clear_tried_robot_ids();
    if (has_version_4() &&
        kAttemptSeries.get_generation(task.attempt()) < history.get_generation()) {
      task.set_close_generation(history.get_generation());
    }
  } else if (!is_open(previous_state)) {
    task.set_queue_order(history.count_reopening());
  }
  count_transition(*this, previous_state, state);
  const auto is_running = [](proto::TaskState value) {
    return value == TASK_STATE_ASSIGNED || value == TASK_STATE_STARTED;
  };
  if (is_running(previous_state) && !is_running(state)) {
    count_ended_attempt(*this, task);
  }
  if (auto event = has_version_3() ? describe_transition(task, previous_state) : std::nullopt) {
    events.append_event(std::move(*event), command.time_ms());
  }
  store_existing_task(*this, std::move(task), previous_state);
}

void TaskTransaction::update_task(proto::Task task) const {
  const proto::TaskState state = task.state();
  store_existing_task(*this, std::move(task), state);
}

void TaskTransaction::advance_attempt(proto::Task& task) const {
  // The id may have been released, and robots remember its attempts.
  const std::uint64_t previous_attempt =
      task.attempt() != 0 ? task.attempt() : history.get_record().max_purged_attempt();
  task.set_attempt(kAttemptSeries.get_next_number(previous_attempt, history.get_generation()));
  task.clear_model_versions();
}

void TaskTransaction::append_pick(proto::Task& task, const proto::Outcome& report) const {
  proto::Pick pick;
  pick.set_task_id(task.id());
  if (task.has_robot_id()) {
    pick.set_robot_id(task.robot_id());
  }
  pick.set_attempt(report.has_key() ? report.key().attempt() : task.attempt());
  pick.set_save_time_ms(command.time_ms());
  pick.set_is_resolved_by_operator(!report.has_key());
  if (!is_version_1()) {
    add_erased_cursors(report, pick);
  }
  pick.set_group(task.group());
  const proto::AttemptRecord* record = find_attempt_record(task, pick.attempt());
  *pick.mutable_model_versions() =
      record != nullptr ? record->model_versions() : task.model_versions();
  if (has_version_3() && report.has_details()) {
    *pick.mutable_details() = report.details();
  }
  task.set_pick_sequence(history.append_pick(pick));
}

void TaskTransaction::set_help_reason(proto::Task task, proto::HelpReason reason) const {
  task.set_help_reason(reason);
  proto::TaskEvent event =
      make_task_event(reason == proto::HELP_REASON_STUCK ? proto::TaskEvent::TYPE_STUCK
                                                         : proto::TaskEvent::TYPE_HELP_REQUESTED,
                      task);
  event.mutable_attempt()->set_robot_id(task.robot_id());
  events.append_event(std::move(event), command.time_ms());
  update_task(std::move(task));
}

void TaskTransaction::set_alarm(proto::Task& task, proto::Alarm alarm) const {
  task.set_alarm(alarm);
  proto::SiteRecord& record = history.modify_record();
  record.set_alarm_count(record.alarm_count() + 1);
  if (has_version_3()) {
    events.append_event(make_task_event(proto::TaskEvent::TYPE_ALARM, task), command.time_ms());
  }
}

}  // namespace fleetbrain
