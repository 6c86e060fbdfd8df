#include "ledger/released_ids/released_outcomes.h"

#include <algorithm>

#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

// Whether this history has a pick with `sequence` in `generation`, and a purge has passed it.
bool is_purged_sequence(const SiteHistory& history, std::uint32_t generation,
                        std::uint64_t sequence) {
  return sequence != 0 && sequence <= history.get_record().last_purged_sequence() &&
         history.make_cursor(sequence).generation() == generation;
}

// Whether this history has assigned the attempt, so that only a purge can have removed it.
bool has_held_assignment(const SiteHistory& history, const proto::Outcome& outcome) {
  const proto::LedgerPosition& position = outcome.assignment_position();
  return history.get_record().format_version() >= kLedgerVersion4 &&
         outcome.has_assignment_position() &&
         position.generation() == get_attempt_generation(outcome.key().attempt()) &&
         is_purged_sequence(history, position.generation(), position.pick_count() + 1);
}

bool has_tombstone(const TaskTable& tasks, const proto::AttemptKey& key) {
  return key.attempt() <= tasks.read_released_id(key.task_id()).attempt();
}

// Whether the later attempts of `task` are those that this history assigned after a recovery had
// erased `attempt`, so that nothing shows a reuse of its id.
bool is_repeated_task(const SiteHistory& history, const proto::Task& task, std::uint64_t attempt) {
  std::vector<proto::AttemptRecord> records = list_attempts(task);
  std::erase_if(records, [&](const proto::AttemptRecord& record) {
    return record.attempt() <= attempt || !record.has_robot_id();
  });
  return has_content_before_purge(history, task, attempt) && !records.empty() &&
         std::ranges::all_of(records, [&](const proto::AttemptRecord& record) {
           return record.has_assign_delay_ms() &&
                  get_attempt_generation(record.attempt()) > get_attempt_generation(attempt);
         });
}

// Whether `task` has reused the id of the purged task of `outcome` in an erased history.
bool is_pick_of_earlier_task(const SiteHistory& history, const proto::Task& task,
                             const proto::Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  // The surviving state can hold the purged task's start, but not its end.
  const proto::AttemptRecord* own_record = find_attempt_record(task, attempt);
  const auto is_later_resolution = [&](const proto::AttemptRecord& record) {
    return record.attempt() > attempt && record.has_robot_id() && record.has_resolution();
  };
  const bool is_interrupted =
      own_record != nullptr && own_record->outcome() == proto::AttemptRecord::OUTCOME_UNKNOWN &&
      find_unreported_attempt(task, attempt) == task.unreported_attempts().end() &&
      (!task.has_recovery_record() || (!own_record->has_resolution() &&
                                       std::ranges::any_of(task.attempts(), is_later_resolution)));
  return outcome.kind() == proto::Outcome::KIND_PICKED &&
         precedes_recorded_purge(history, outcome) &&
         (is_interrupted || !may_have_attempt(task, attempt)) &&
         std::ranges::any_of(task.attempts(), [&](const proto::AttemptRecord& record) {
           return record.attempt() > attempt && record.has_robot_id() &&
                  !(is_interrupted && record.has_assign_delay_ms()) &&
                  get_attempt_generation(record.attempt()) < history.get_generation();
         });
}

// Whether `outcome` and the pick that a resolution has counted are of two tasks with one id.
bool is_other_pick_of_resolved_id(const SiteHistory& history, const proto::Task& task,
                                  const proto::Outcome& outcome) {
  return outcome.kind() == proto::Outcome::KIND_PICKED &&
         is_resolution_confirmed_by_other_attempt(task, outcome.key().attempt()) &&
         (task.precedes_erased_purge() || precedes_recorded_purge(history, outcome));
}

bool is_uncounted_pick(const TaskTable& tasks, const SiteHistory& history,
                       const proto::Outcome& outcome) {
  const proto::AttemptKey& key = outcome.key();
  if (outcome.kind() != proto::Outcome::KIND_PICKED || is_purged_pick(history, outcome) ||
      find_purged_pick_sequence(tasks, key)) {
    return false;
  }
  // A task that left no tombstone had no attempt without a report.
  return has_tombstone(tasks, key) || !has_held_assignment(history, outcome);
}

// The robot can report the attempt again, without its assignment_position.
bool lacks_tombstone(const TaskTable& tasks, const SiteHistory& history,
                     const proto::Outcome& outcome) {
  return has_held_assignment(history, outcome) && !has_tombstone(tasks, outcome.key());
}

// Whether this history has permitted an attempt after `attempt` that can move the task's item.
bool has_run_again(const proto::Task& task, std::uint64_t attempt) {
  return task.state() == proto::TASK_STATE_STARTED ||
         std::ranges::any_of(list_attempts(task), [&](const proto::AttemptRecord& record) {
           return record.attempt() > attempt && record.has_assign_delay_ms() &&
                  (record.outcome() == proto::AttemptRecord::OUTCOME_PICKED ||
                   record.outcome() == proto::AttemptRecord::OUTCOME_UNKNOWN);
         });
}

// Keeps the times that count from submit_time_ms.
void change_submit_time(proto::Task& task, std::int64_t time_ms) {
  const std::int64_t offset_ms = time_ms - task.submit_time_ms();
  task.set_submit_time_ms(time_ms);
  task.set_update_delay_ms(task.update_delay_ms() - offset_ms);
  if (task.has_assign_delay_ms()) {
    task.set_assign_delay_ms(task.assign_delay_ms() - offset_ms);
  }
  for (proto::AttemptRecord& record : *task.mutable_attempts()) {
    record.set_end_delay_ms(record.end_delay_ms() - offset_ms);
    if (record.has_assign_delay_ms()) {
      record.set_assign_delay_ms(record.assign_delay_ms() - offset_ms);
    }
  }
}

// Leaves `task` as the reports of its later attempts would have recreated it after the purge.
void clear_earlier_content(TaskTransaction& transaction, proto::Task task) {
  const bool is_closed = !is_open(task.state());
  if (is_closed) {
    transaction.tasks.erase_closed_task(task);
  } else {
    transaction.tasks.get_groups().record_transition(task, task.state(), std::nullopt);
  }
  transaction.history.clear_pick_group(task.pick_sequence());
  if (task.alarm() == proto::ALARM_PICKED_AFTER_CLOSE) {
    task.clear_alarm();  // It said that the pick can be of either task.
  }
  // The earlier task is purged now, and its pick is in the feed.
  proto::SiteRecord& site = transaction.history.modify_record();
  site.set_retained_pick_count(site.retained_pick_count() + 1);
  task.clear_pinned_robot_id();
  task.clear_priority();
  task.clear_submitted_priority();
  task.clear_payload();
  task.clear_labels();
  task.clear_group();
  task.clear_due_time_ms();
  task.clear_failed_attempt_count();
  task.clear_returned_attempt_count();
  task.set_lacks_content(true);
  change_submit_time(task, transaction.command.time_ms());
  if (is_closed) {
    transaction.tasks.store_task(proto::Task(task), std::nullopt);
  }
  // Only a task in doubt waits for its content.
  if (task.state() <= proto::TASK_STATE_ASSIGNED || is_retryable(task)) {
    return doubt_restored_task(transaction, std::move(task));
  }
  transaction.update_task(std::move(task));
}

// Keeps a later task with the id of `outcome` from running with the content of the picked one.
void separate_later_task(TaskTransaction& transaction, const proto::Outcome& outcome) {
  std::optional<proto::Task> task = transaction.tasks.find_task(outcome.key().task_id());
  if (!task || !is_pick_of_earlier_task(transaction.history, *task, outcome) ||
      !has_content_before_purge(transaction.history, *task, outcome.key().attempt())) {
    return;
  }
  if (!has_run_again(*task, outcome.key().attempt())) {
    return clear_earlier_content(transaction, std::move(*task));
  }
  transaction.set_alarm(*task, task->state() == proto::TASK_STATE_PICKED
                                   ? proto::ALARM_PICKED_TWICE
                                   : proto::ALARM_PICKED_AFTER_RESTART);
  transaction.update_task(std::move(*task));
}

}  // namespace

// After a reinstatement, robots report every retained pick, however old.
bool is_purged_pick(const SiteHistory& history, const proto::Outcome& outcome) {
  return has_released_ids(history.get_record()) &&
         std::ranges::any_of(outcome.feed_positions(), [&](const proto::LedgerPosition& position) {
           return is_purged_sequence(history, position.generation(), position.pick_count());
         });
}

bool is_outcome_of_purged_task(const TaskTable& tasks, const SiteHistory& history,
                               const std::optional<proto::Task>& task,
                               const proto::Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  const std::uint64_t generation = get_attempt_generation(attempt);
  if (is_purged_pick(history, outcome)) {
    return true;
  }
  if (generation >= history.get_generation() || !has_released_ids(history.get_record())) {
    return false;
  }
  if (task &&
      (is_pick_of_earlier_task(history, *task, outcome) ||
       is_other_pick_of_resolved_id(history, *task, outcome)) &&
      !is_repeated_task(history, *task, attempt)) {
    return true;
  }
  if (task && may_have_attempt(*task, attempt)) {
    return false;
  }
  if (has_tombstone(tasks, outcome.key()) || has_held_assignment(history, outcome)) {
    return true;
  }
  if (task) {
    return generation < task->min_attempt_generation();
  }
  // No client resubmits the task any more, and a recreated one would absorb a reuse of its id.
  return outcome.kind() == proto::Outcome::KIND_PICKED && !outcome.key().task_id().empty() &&
         generation < history.get_record().purged_generation();
}

bool is_new_outcome_of_purged_task(const TaskTable& tasks, const SiteHistory& history,
                                   const proto::Outcome& outcome) {
  return is_uncounted_pick(tasks, history, outcome) || lacks_tombstone(tasks, history, outcome);
}

void record_outcome_of_purged_task(TaskTransaction& transaction, RobotId robot_id,
                                   const proto::Outcome& outcome) {
  proto::ReleasedId::CountedPick pick;
  pick.set_attempt(outcome.key().attempt());
  if (is_uncounted_pick(transaction.tasks, transaction.history, outcome)) {
    proto::Task task;
    task.set_id(outcome.key().task_id());
    task.set_attempt(outcome.key().attempt());
    task.set_robot_id(robot_id.value);
    if (!precedes_recorded_purge(transaction.history, outcome)) {
      transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
    }
    transaction.append_pick(task, outcome);
    pick.set_sequence(task.pick_sequence());
    separate_later_task(transaction, outcome);
  }
  transaction.tasks.store_released_id(outcome.key(), pick);
}

std::optional<std::uint64_t> find_purged_pick_sequence(const TaskTable& tasks,
                                                       const proto::AttemptKey& key) {
  const proto::ReleasedId tombstone = tasks.read_released_id(key.task_id());
  const auto pick =
      std::ranges::find(tombstone.picks(), key.attempt(), &proto::ReleasedId::CountedPick::attempt);
  return pick != tombstone.picks().end() ? std::optional(pick->sequence()) : std::nullopt;
}

}  // namespace fleetbrain
