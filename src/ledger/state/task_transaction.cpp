#include "ledger/state/task_transaction.h"

#include <algorithm>

#include "ledger/numbering/generation.h"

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

}  // namespace

void TaskTransaction::change_state(proto::Task task, proto::TaskState state) const {
  const proto::TaskState previous_state = task.state();
  task.set_state(state);
  task.set_update_delay_ms(command.time_ms() - task.submit_time_ms());
  if (state != TASK_STATE_IN_DOUBT) {
    task.clear_doubt_reason();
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
  }
  count_transition(*this, previous_state, state);
  tasks.store_task(std::move(task), previous_state);
}

void TaskTransaction::advance_attempt(proto::Task& task) const {
  task.set_attempt(kAttemptSeries.get_next_number(task.attempt(), history.get_generation()));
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
  task.set_pick_sequence(history.append_pick(pick));
}

void TaskTransaction::set_alarm(proto::Task& task, proto::Alarm alarm) const {
  task.set_alarm(alarm);
  proto::SiteRecord& record = history.modify_record();
  record.set_alarm_count(record.alarm_count() + 1);
}

}  // namespace fleetbrain
