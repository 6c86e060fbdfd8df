#include "ledger/state/task_outcomes.h"

#include "ledger/released_ids/released_outcomes.h"
#include "ledger/released_ids/released_tasks.h"
#include "ledger/state/attempt_history.h"
#include "ledger/state/attempt_traces.h"
#include "ledger/state/retry_policy.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;
using proto::Outcome;

// What a robot's report changes. From kNone on, nothing.
enum class OutcomeEffect : std::uint8_t {
  kEndAttempt,    // The ordinary case: it ends the robot's current attempt.
  kLateReport,    // An operator or a restore has closed the attempt.
  kUnknownPick,   // A restore has erased the task.
  kErasedDoubt,   // A restore has erased an attempt that may have moved the item.
  kSecondPick,    // A restore has erased a pick of a task that has another one.
  kListDoubt,     // The task is in doubt already, and its history lacks this attempt.
  kAddDetails,    // The ledger has ended the attempt without its details.
  kAddPositions,  // An erased history has published the task's pick.
  kEarlierTask,   // It is of a purged task, whose id was released.
  kLaterTask,     // An erased history has released the id, and has used it again.
  kNone,
  kRepeatOfEarlierTask,
};

bool is_known_outcome(const Outcome& outcome) {
  return outcome.kind() == Outcome::KIND_PICKED || outcome.kind() == Outcome::KIND_FAILED ||
         outcome.kind() == Outcome::KIND_PERMIT_UNUSED;
}

bool is_current_attempt(const proto::Task& task, RobotId robot_id, const Outcome& outcome) {
  return is_open(task.state()) && task.attempt() == outcome.key().attempt() &&
         task.has_robot_id() && task.robot_id() == robot_id.value;
}

// Whether the pick of `attempt` was made before a restore, and the task's record does not show it.
// That includes a task that the restore erased, and that was then submitted again.
bool is_unrecorded_pick(const proto::Task& task, std::uint64_t attempt, std::uint32_t generation) {
  const std::uint64_t attempt_generation = get_attempt_generation(attempt);
  if (task.state() != TASK_STATE_PICKED) {
    return attempt_generation < generation;
  }
  const bool was_picked_later =
      task.has_robot_id() && attempt_generation < get_attempt_generation(get_picked_attempt(task));
  return precedes_restore(task, attempt) ||
         (was_picked_later && task.alarm() != proto::ALARM_PICKED_TWICE);
}

// Both are for an outcome of an earlier generation, of an attempt that `task` has no record of. A
// failure settles nothing, because a further attempt may have followed.
bool is_erased_doubt(const proto::Task& task, const Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  // A cancellation after the restore did not know of the attempt.
  const bool is_cancelled_later = task.state() == TASK_STATE_CANCELLED &&
                                  !task.has_recovery_record() &&
                                  get_attempt_generation(attempt) < task.close_generation();
  // The restore may have erased the retry of a failed task too.
  return outcome.kind() == Outcome::KIND_UNKNOWN &&
         (task.state() <= TASK_STATE_ASSIGNED || is_retryable(task) || is_cancelled_later) &&
         !precedes_restore(task, attempt);
}

bool is_second_pick(const proto::Task& task, const Outcome& outcome) {
  const std::uint64_t attempt = outcome.key().attempt();
  return outcome.kind() == Outcome::KIND_PICKED && task.alarm() != proto::ALARM_PICKED_TWICE &&
         (task.has_robot_id() ? attempt != get_picked_attempt(task)
                              : is_resolution_confirmed_by_other_attempt(task, attempt));
}

// Whether `outcome` has a position at which an erased history has published the task's pick.
bool has_discarded_position(const SiteHistory& history, const std::optional<proto::Task>& task,
                            const Outcome& outcome) {
  return task && task->pick_sequence() != 0 &&
         std::ranges::any_of(outcome.feed_positions(), [&](const proto::LedgerPosition& position) {
           return history.make_cursor(position.pick_count()).generation() != position.generation();
         });
}

// Whether a restore has put the task in doubt already, and its history lacks the doubt in
// `outcome`.
bool is_unlisted_doubt(const proto::Task& task, const Outcome& outcome) {
  const proto::AttemptRecord* record = find_attempt_record(task, outcome.key().attempt());
  return outcome.kind() == Outcome::KIND_UNKNOWN &&
         precedes_restore(task, outcome.key().attempt()) &&
         (record == nullptr || record->outcome() != proto::AttemptRecord::OUTCOME_UNKNOWN ||
          (outcome.has_details() && !record->has_details())) &&
         task.doubt_reason() == proto::DOUBT_REASON_LEDGER_RESTORED;
}

// Whether the ledger has ended the robot's attempt before `outcome` brought its details.
bool has_unlisted_details(const proto::Task& task, RobotId robot_id, const Outcome& outcome) {
  const proto::AttemptRecord* record = find_attempt_record(task, outcome.key().attempt());
  return outcome.has_details() && record != nullptr && !record->has_details() &&
         record->has_robot_id() && record->robot_id() == robot_id.value;
}

// For an outcome that ends no current attempt. `task` can be a purged one.
OutcomeEffect classify_late_outcome(const SiteHistory& history,
                                    const std::optional<proto::Task>& task, RobotId robot_id,
                                    const Outcome& outcome) {
  using enum OutcomeEffect;
  const std::uint64_t attempt = outcome.key().attempt();
  const bool is_picked = outcome.kind() == Outcome::KIND_PICKED;
  const bool may_be_erased = get_attempt_generation(attempt) < history.get_generation() &&
                             !outcome.key().task_id().empty();
  if (!task) {
    if (may_be_erased && is_picked) {
      return kUnknownPick;
    }
    return may_be_erased && !is_known_outcome(outcome) ? kErasedDoubt : kNone;
  }
  if (const auto unreported = find_unreported_attempt(*task, attempt);
      unreported != task->unreported_attempts().end()) {
    if (is_known_outcome(outcome) && unreported->has_robot_id() &&
        unreported->robot_id() == robot_id.value) {
      return kLateReport;
    }
  } else if (is_picked && is_unrecorded_pick(*task, attempt, history.get_generation())) {
    return kLateReport;
  } else if (may_be_erased && is_erased_doubt(*task, outcome)) {
    return kErasedDoubt;
  } else if (may_be_erased && is_second_pick(*task, outcome)) {
    return kSecondPick;
  }
  if (is_unlisted_doubt(*task, outcome)) {
    return kListDoubt;
  }
  if (has_unlisted_details(*task, robot_id, outcome)) {
    return kAddDetails;
  }
  return has_discarded_position(history, task, outcome) ? kAddPositions : kNone;
}

// The one rule for both the leader, which proposes only what has an effect, and the state machine.
OutcomeEffect classify_outcome(const TaskTable& tasks, const SiteHistory& history,
                               const std::optional<proto::Task>& task, RobotId robot_id,
                               const Outcome& outcome) {
  using enum OutcomeEffect;
  if (task && is_current_attempt(*task, robot_id, outcome) &&
      (is_known_outcome(outcome) || task->state() != TASK_STATE_IN_DOUBT) &&
      !is_purged_pick(history, outcome)) {
    return kEndAttempt;
  }
  if (is_outcome_of_purged_task(tasks, history, task, outcome)) {
    return is_new_outcome_of_purged_task(tasks, history, outcome) ? kEarlierTask
                                                                  : kRepeatOfEarlierTask;
  }
  return task && shows_erased_purge(history, *task, outcome.key().attempt())
             ? kLaterTask
             : classify_late_outcome(history, task, robot_id, outcome);
}

void record_feed_positions(TaskTransaction& transaction, const std::optional<proto::Task>& task,
                           const Outcome& outcome) {
  if (transaction.history.is_reconciling_feed()) {
    transaction.history.reconcile_pick(task ? task->pick_sequence() : 0, outcome);
  }
  if (transaction.has_version_4() && has_discarded_position(transaction.history, task, outcome)) {
    transaction.history.merge_erased_cursors(task->pick_sequence(), outcome);
  }
}

void record_current_outcome(TaskTransaction& transaction, proto::Task task,
                            const Outcome& outcome) {
  const Outcome::Kind kind = outcome.kind();
  add_reported_trace(transaction, task, RobotId{task.robot_id()}, outcome);
  // The task's own fields describe an ordinary pick.
  if (outcome.has_details() || task.state() == TASK_STATE_IN_DOUBT) {
    add_reported_attempt(task, RobotId{task.robot_id()}, outcome, transaction.command.time_ms());
  }
  if (kind == Outcome::KIND_PICKED) {
    count_successful_grasp(transaction, task);
    transaction.append_pick(task, outcome);
    transaction.change_state(std::move(task), TASK_STATE_PICKED);
  } else if (kind == Outcome::KIND_FAILED) {
    retry_or_fail_task(transaction, std::move(task), proto::FAILURE_REASON_GRASP_FAILED);
  } else if (kind == Outcome::KIND_PERMIT_UNUSED || task.state() != TASK_STATE_STARTED) {
    // Without `started` there was no permit, so the item cannot have moved.
    retry_or_fail_task(transaction, std::move(task), proto::FAILURE_REASON_GIVEN_BACK);
  } else {
    doubt_attempt(transaction, std::move(task), proto::DOUBT_REASON_ROBOT_UNSURE);
  }
}

// Whether the reported pick of `attempt` can be of another task with the id of `task`.
bool may_be_pick_of_other_task(const SiteHistory& history, const proto::Task& task,
                               std::uint64_t attempt) {
  const std::uint32_t generation = kAttemptSeries.get_generation(attempt);
  // A full list of records can have dropped it.
  const proto::AttemptRecord* record = find_attempt_record(task, attempt);
  // A discarded generation can have run a task again that this history has purged.
  return (history.get_record().purged_before_ms() > 0 && !history.has_generation(generation) &&
          task.submit_generation() > generation) ||
         (record != nullptr && may_be_attempt_of_later_task(history, task, *record));
}

void record_late_outcome(TaskTransaction& transaction, proto::Task task, RobotId robot_id,
                         const Outcome& outcome) {
  const proto::TaskState state = task.state();
  const bool is_picked = outcome.kind() == Outcome::KIND_PICKED;
  add_reported_attempt(task, robot_id, outcome, transaction.command.time_ms());
  std::optional<proto::TaskState> resolution =
      take_unreported_attempt(task, outcome.key().attempt());
  if (is_picked && precedes_restore(task, outcome.key().attempt())) {
    const std::optional<proto::TaskState> restored_resolution = take_restored_attempts(task);
    resolution = resolution == TASK_STATE_PICKED ? resolution : restored_resolution;
  }
  if (transaction.has_version_4() && resolution && !is_open(*resolution)) {
    task.set_has_recovery_record(true);  // A resolution before version 3 has a record, but no flag.
  }
  if (!is_picked || state == TASK_STATE_PICKED) {
    // The report changes no state, but it can contradict the pick that the feed holds.
    if (is_picked != (resolution == TASK_STATE_PICKED)) {
      transaction.set_alarm(task, is_picked ? proto::ALARM_PICKED_TWICE : proto::ALARM_NOT_PICKED);
    } else if (is_picked && precedes_recorded_purge(transaction.history, outcome)) {
      task.set_precedes_erased_purge(true);
    }
    transaction.update_task(std::move(task));
    return;
  }
  interrupt_attempt_record(task, transaction.command.time_ms());
  if (!is_open(state)) {
    // The erased history has retried or reused the id, and an alarm would hide its next use.
    if (!is_retryable(task) || !precedes_recorded_purge(transaction.history, outcome)) {
      transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
    }
  } else if (state >= TASK_STATE_STARTED && task.has_robot_id()) {
    transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_RESTART);
    add_unreported_attempt(task, TASK_STATE_STARTED);
  }
  if (transaction.is_version_1() || outcome.key().attempt() >= task.attempt()) {
    task.set_attempt(outcome.key().attempt());
  } else {
    task.set_picked_attempt(outcome.key().attempt());
  }
  task.set_robot_id(robot_id.value);
  task.clear_precedes_erased_purge();  // A doubt's value says nothing about this pick.
  if (precedes_recorded_purge(transaction.history, outcome)) {
    if (task.submit_generation() <= get_attempt_generation(outcome.key().attempt())) {
      task.set_precedes_erased_purge(true);
    } else if (task.alarm() == proto::ALARM_NONE) {
      // The submission has repeated the purged task, or has reused its id.
      transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
    }
  } else if (task.alarm() == proto::ALARM_NONE &&
             may_be_pick_of_other_task(transaction.history, task, outcome.key().attempt())) {
    transaction.set_alarm(task, proto::ALARM_PICKED_AFTER_CLOSE);
  }
  transaction.append_pick(task, outcome);
  transaction.change_state(std::move(task), TASK_STATE_PICKED);
}

// The task was submitted after the restored backup. Its record stops a resubmission from running.
void record_unknown_pick(TaskTransaction& transaction, RobotId robot_id, const Outcome& outcome) {
  const proto::AttemptKey& key = outcome.key();
  proto::Task task;
  task.set_id(key.task_id());
  task.set_state(TASK_STATE_PICKED);
  task.set_attempt(key.attempt());
  task.set_robot_id(robot_id.value);
  task.set_submit_time_ms(transaction.command.time_ms());
  task.set_lacks_content(!transaction.is_version_1());
  if (transaction.has_version_4()) {
    add_reported_attempt(task, robot_id, outcome, transaction.command.time_ms());
  }
  if (precedes_recorded_purge(transaction.history, outcome)) {
    task.set_precedes_erased_purge(true);
  } else {
    transaction.set_alarm(task, proto::ALARM_UNKNOWN_TASK);
  }
  transaction.append_pick(task, outcome);
  transaction.tasks.store_task(std::move(task), std::nullopt);
}

// Whether a recorded purge has passed the first pick after the assignment of the attempt.
bool was_assigned_before_purge(const SiteHistory& history, const Outcome& outcome) {
  Outcome next_pick;
  proto::LedgerPosition& position = *next_pick.add_feed_positions() = outcome.assignment_position();
  position.set_pick_count(position.pick_count() + 1);
  return outcome.has_assignment_position() && precedes_recorded_purge(history, next_pick);
}

// The doubt stops a resubmission of the task from running.
void record_erased_doubt(TaskTransaction& transaction, RobotId robot_id, const Outcome& outcome) {
  proto::Task task = find_or_recreate_task(transaction, outcome.key().task_id());
  if (transaction.has_version_4()) {
    add_reported_attempt(task, robot_id, outcome, transaction.command.time_ms());
  }
  if (task.lacks_content()) {
    task.set_precedes_erased_purge(was_assigned_before_purge(transaction.history, outcome));
  }
  task.set_is_cancelled_in_doubt(transaction.has_version_5() &&
                                 task.state() == TASK_STATE_CANCELLED);
  doubt_restored_task(transaction, std::move(task));
}

void record_second_pick(TaskTransaction& transaction, proto::Task task, RobotId robot_id,
                        const Outcome& outcome) {
  transaction.set_alarm(task, proto::ALARM_PICKED_TWICE);
  add_reported_attempt(task, robot_id, outcome, transaction.command.time_ms());
  if (transaction.has_version_4() && outcome.key().attempt() > task.attempt()) {
    // The task's own fields then no longer describe the attempt that closed it.
    if (task.has_assign_delay_ms()) {
      end_attempt_record(task, proto::AttemptRecord::OUTCOME_PICKED, get_close_time_ms(task));
    }
    task.set_picked_attempt(get_picked_attempt(task));
    task.set_attempt(outcome.key().attempt());
  }
  transaction.update_task(std::move(task));
}

// The first ledger version whose commands have `effect`.
std::uint32_t get_first_version(OutcomeEffect effect, const std::optional<proto::Task>& task) {
  if (effect == OutcomeEffect::kErasedDoubt) {
    return task && !is_open(task->state()) ? kLedgerVersion3 : kLedgerVersion2;
  }
  if (effect == OutcomeEffect::kSecondPick && task->has_robot_id()) {
    return kLedgerVersion2;
  }
  return effect < OutcomeEffect::kErasedDoubt ? 0 : kLedgerVersion4;
}

}  // namespace

bool is_new_outcome(const TaskTable& tasks, const SiteHistory& history, RobotId robot_id,
                    const Outcome& outcome) {
  return classify_outcome(tasks, history, tasks.find_known_task(outcome.key().task_id()), robot_id,
                          outcome) < OutcomeEffect::kNone;
}

void record_outcome(TaskTransaction& transaction, RobotId robot_id, const Outcome& outcome) {
  using enum OutcomeEffect;
  const proto::AttemptKey& key = outcome.key();
  const std::int64_t time_ms = transaction.command.time_ms();
  SiteHistory& history = transaction.history;
  std::optional<proto::Task> task = transaction.tasks.find_known_task(key.task_id(), time_ms);
  OutcomeEffect effect = classify_outcome(transaction.tasks, history, task, robot_id, outcome);
  if (effect == kEarlierTask) {
    return record_outcome_of_purged_task(transaction, robot_id, outcome);
  }
  if (effect == kLaterTask) {
    if (repeat_erased_purge(transaction, *task, key.attempt())) {
      task.reset();
    }
    effect = classify_late_outcome(history, task, robot_id, outcome);
  }
  if (effect != kRepeatOfEarlierTask && !outcome.feed_positions().empty()) {
    record_feed_positions(transaction, task, outcome);
  }
  if (transaction.command.format_version() < get_first_version(effect, task)) {
    return;
  }
  switch (effect) {
    case kEndAttempt:
      return record_current_outcome(transaction, std::move(*task), outcome);
    case kLateReport:
      return record_late_outcome(transaction, std::move(*task), robot_id, outcome);
    case kUnknownPick:
      return record_unknown_pick(transaction, robot_id, outcome);
    case kErasedDoubt:
      return record_erased_doubt(transaction, robot_id, outcome);
    case kSecondPick:
      return record_second_pick(transaction, std::move(*task), robot_id, outcome);
    case kListDoubt:
      add_reported_attempt(*task, robot_id, outcome, time_ms);
      return transaction.update_task(std::move(*task));
    case kAddDetails:
      add_attempt_details(*task, outcome);
      return transaction.update_task(std::move(*task));
    default:
      return;
  }
}

}  // namespace fleetbrain
