#include "ledger/state/purged_outcomes.h"

#include <algorithm>

#include "ledger/state/attempt_history.h"
#include "ledger/state/task_retention.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

// Whether this history has a pick with `sequence` in `generation`, and a purge has passed it.
bool is_purged_sequence(const SiteHistory& history, std::uint32_t generation,
                        std::uint64_t sequence) {
  return sequence != 0 && sequence <= history.get_record().last_purged_sequence() &&
         history.make_cursor(sequence).generation() == generation;
}

// After a reinstatement, robots report every retained pick, however old.
bool is_purged_pick(const SiteHistory& history, const proto::Outcome& outcome) {
  return std::ranges::any_of(outcome.feed_positions(), [&](const proto::LedgerPosition& position) {
    return is_purged_sequence(history, position.generation(), position.pick_count());
  });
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
  return key.attempt() <= tasks.read_tombstone(key.task_id()).attempt();
}

// Whether `task` has reused the id of the purged task of `outcome` in an erased history.
bool is_pick_of_earlier_task(const SiteHistory& history, const proto::Task& task,
                             const proto::Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  // The surviving state can hold the purged task's start, but not its end.
  const proto::AttemptRecord* own_record = find_attempt_record(task, attempt);
  const bool is_interrupted =
      own_record != nullptr && own_record->outcome() == proto::AttemptRecord::OUTCOME_UNKNOWN &&
      find_unreported_attempt(task, attempt) == task.unreported_attempts().end() &&
      !task.has_recovery_record();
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

}  // namespace

bool is_outcome_of_purged_task(const TaskTable& tasks, const SiteHistory& history,
                               const std::optional<proto::Task>& task,
                               const proto::Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  const std::uint64_t generation = get_attempt_generation(attempt);
  if (is_purged_pick(history, outcome)) {
    return true;
  }
  if (generation >= history.get_generation()) {
    return false;
  }
  if (task && (is_pick_of_earlier_task(history, *task, outcome) ||
               is_other_pick_of_resolved_id(history, *task, outcome))) {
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
  if (!is_new_outcome_of_purged_task(transaction.tasks, transaction.history, outcome)) {
    return;
  }
  proto::TaskTombstone::CountedPick pick;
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
  }
  transaction.tasks.store_tombstone(outcome.key(), pick);
}

std::optional<std::uint64_t> find_purged_pick_sequence(const TaskTable& tasks,
                                                       const proto::AttemptKey& key) {
  const proto::TaskTombstone tombstone = tasks.read_tombstone(key.task_id());
  const auto pick = std::ranges::find(tombstone.picks(), key.attempt(),
                                      &proto::TaskTombstone::CountedPick::attempt);
  return pick != tombstone.picks().end() ? std::optional(pick->sequence()) : std::nullopt;
}

}  // namespace fleetbrain
