#include "ledger/released_ids/released_tasks.h"

#include "ledger/state/attempt_history.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/task_retention.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

// The task of a reported pick has the time of the report. The erased purge bounds the real one.
bool has_expired_in_erased_history(const SiteHistory& history, const proto::Task& task,
                                   std::int64_t closed_before_ms) {
  return task.precedes_erased_purge() &&
         history.get_record().erased_purge_before_ms() - 1h / 1ms < closed_before_ms;
}

bool precedes_recorded_bound(const SiteHistory& history, const proto::Task& task) {
  return task.precedes_erased_purge() ||
         (history.get_record().erased_purge_before_ms() > 0 &&
          get_close_time_ms(task) < history.get_record().erased_purge_before_ms());
}

// `now_ms` is the time of a clock that no applied command reflects.
bool has_expired_by_clock_history(const SiteHistory& history, const proto::Task& task,
                                  std::int64_t closed_before_ms, std::int64_t now_ms = 0) {
  return is_purgeable(history, task) &&
         (has_expired_in_erased_history(history, task, closed_before_ms) ||
          history.get_clock().get_latest_time_ms(get_close_time_ms(task), now_ms) <
              closed_before_ms);
}

// Whether a robot that has not reported since a recovery can hold an erased attempt of the task.
bool may_have_erased_attempt(const TaskTransaction& transaction, const proto::Task& task) {
  const std::uint32_t generation = transaction.history.get_generation();
  return task.attempt() != 0 && task.min_attempt_generation() < generation &&
         !transaction.robots.has_every_report(generation);
}

// Whether a journal can hold an outcome of the task that has no feed position: that of an
// interrupted attempt, or a pick whose acknowledgement has not arrived. After a recovery, the
// positions of an earlier generation's attempts can be those of an erased history.
bool needs_tombstone(const TaskTransaction& transaction, const proto::Task& task) {
  // Release 0.1.0 sent no feed positions, and a task without a history can be that old.
  if (task.pick_sequence() != 0 && list_attempts(task).empty()) {
    return true;
  }
  const auto is_ordinary = [](const proto::AttemptRecord& record) {
    return record.has_assign_delay_ms() && record.doubt_reason() == proto::DOUBT_REASON_NONE &&
           (record.outcome() == proto::AttemptRecord::OUTCOME_PICKED ||
            record.failure_reason() == proto::FAILURE_REASON_GRASP_FAILED);
  };
  return task.precedes_erased_purge() ||
         (task.attempt() != 0 &&
          get_attempt_generation(task.attempt()) < transaction.history.get_generation()) ||
         task.pick_sequence() >
             transaction.robots.get_robot(RobotId{task.robot_id()}).acknowledged_pick_count() ||
         task.returned_attempt_count() > 0 || !std::ranges::all_of(task.attempts(), is_ordinary) ||
         may_have_erased_attempt(transaction, task);
}

void record_purge_for_age(SiteHistory& history, const proto::Task& task) {
  proto::SiteRecord& site = history.modify_record();
  // Rounded up, because each value becomes a file.
  const auto hour = std::chrono::floor<std::chrono::hours>(get_close_time_ms(task) * 1ms) + 1h;
  site.set_purged_before_ms(std::max(site.purged_before_ms(), hour / 1ms));
  site.set_purged_generation(std::max(site.purged_generation(), get_close_generation(task)));
  if (task.pick_sequence() != 0) {
    proto::LedgerPosition position;
    position.set_generation(history.make_cursor(task.pick_sequence()).generation());
    position.set_pick_count(task.pick_sequence());
    merge_purged_position(position, *site.mutable_purged_positions());
  }
}

// Later reports of the attempts up to `last_attempt` belong to the purged task.
bool try_release_task(TaskTransaction& transaction, const proto::Task& task,
                      std::uint64_t last_attempt) {
  // Robots report in turn, so unexpired picks can precede such a task's in the feed.
  const bool retains_pick = task.precedes_erased_purge();
  if (task.pick_sequence() != 0 && !retains_pick &&
      !transaction.history.try_purge_pick(task.pick_sequence())) {
    return false;
  }
  proto::SiteRecord& site = transaction.history.modify_record();
  site.set_retained_pick_count(site.retained_pick_count() + (retains_pick ? 1 : 0));
  site.set_max_purged_attempt(std::max(site.max_purged_attempt(), task.attempt()));
  transaction.tasks.erase_closed_task(task);
  if (transaction.has_version_4()) {
    if (!task.precedes_erased_purge()) {
      record_purge_for_age(transaction.history, task);
    }
    if (needs_tombstone(transaction, task)) {
      proto::ReleasedId::CountedPick pick;
      if (task.pick_sequence() != 0) {
        pick.set_attempt(get_picked_attempt(task));
        pick.set_sequence(task.pick_sequence());
      }
      proto::AttemptKey key = get_attempt_key(task);
      key.set_attempt(last_attempt);
      transaction.tasks.store_released_id(key, pick);
    }
  }
  return true;
}

// An erased history can have purged a task that closed before the result; 0 if it cannot have.
std::int64_t get_erased_purge_bound_ms(const proto::SiteRecord& site,
                                       std::int64_t expired_before_ms) {
  // The clock of the resume may have been fast.
  const std::int64_t estimate_ms = std::min(site.resume_expired_before_ms(),
                                            expired_before_ms > 0 ? expired_before_ms : INT64_MAX);
  return std::max(site.erased_purge_before_ms(), estimate_ms);
}

// Whether a history that a recovery has erased can have purged `task`, and so released its id.
bool may_have_been_purged(const SiteHistory& history, const proto::Task& task,
                          std::int64_t expired_before_ms = 0) {
  const std::int64_t closed_before_ms =
      get_erased_purge_bound_ms(history.get_record(), expired_before_ms);
  const bool was_closed_before_recovery = get_close_generation(task) < history.get_generation();
  if (!task.precedes_erased_purge() && !(closed_before_ms > 0 && was_closed_before_recovery)) {
    return false;
  }
  // The erased history can have corrected a slow clock earlier than this one.
  return has_expired_by_clock_history(history, task, closed_before_ms) ||
         (is_purgeable(history, task) && precedes_recorded_bound(history, task));
}

// The same for a task that was open at a recovery, or that an alarm or an operator has kept.
bool may_have_closed_and_been_purged(const SiteHistory& history, const proto::Task& task,
                                     std::int64_t expired_before_ms) {
  const std::uint32_t generation =
      is_open(task.state()) ? history.get_generation() : get_close_generation(task);
  const std::int64_t bound_ms = get_erased_purge_bound_ms(history.get_record(), expired_before_ms);
  if (task.lacks_content() && task.precedes_erased_purge() && task.alarm() == proto::ALARM_NONE) {
    return true;
  }
  // Another history can lack the alarm, requeue or unreported attempt that keeps the task.
  if (!is_purgeable(history, task) && generation < history.get_generation() &&
      get_close_time_ms(task) < bound_ms) {
    return true;
  }
  return !task.lacks_content() && task.submit_generation() < generation &&
         task.submit_time_ms() < bound_ms;
}

}  // namespace

bool try_release_expired_task(TaskTransaction& transaction, const proto::Task& task,
                              std::int64_t closed_before_ms) {
  return has_expired_by_clock_history(transaction.history, task, closed_before_ms,
                                      transaction.command.time_ms()) &&
         try_release_task(transaction, task, task.attempt());
}

bool is_ambiguous_submission(const TaskTransaction& transaction, const proto::Task& task) {
  const std::int64_t expired_before_ms = transaction.command.expired_before_ms();
  return !task.has_permanent_id() &&
         (may_have_been_purged(transaction.history, task, expired_before_ms) ||
          may_have_closed_and_been_purged(transaction.history, task, expired_before_ms));
}

void merge_purged_position(const proto::LedgerPosition& position,
                           google::protobuf::RepeatedPtrField<proto::LedgerPosition>& target) {
  for (proto::LedgerPosition& existing : target) {
    if (existing.generation() == position.generation()) {
      existing.set_pick_count(std::max(existing.pick_count(), position.pick_count()));
      return;
    }
  }
  *target.Add() = position;
}

void merge_purge_record(const proto::RecoveryRecord& record, SiteHistory& history) {
  proto::SiteRecord& site = history.modify_record();
  site.set_erased_purge_before_ms(
      std::max(site.erased_purge_before_ms(), record.purged_before_ms()));
  for (const proto::LedgerPosition& position : record.purged_positions()) {
    merge_purged_position(position, *site.mutable_purged_positions());
  }
}

bool precedes_recorded_purge(const SiteHistory& history, const proto::Outcome& outcome) {
  return std::ranges::any_of(history.get_record().purged_positions(), [&](const auto& purged) {
    return std::ranges::any_of(outcome.feed_positions(), [&](const auto& position) {
      return position.generation() == purged.generation() && position.pick_count() != 0 &&
             position.pick_count() <= purged.pick_count();
    });
  });
}

bool has_content_before_purge(const SiteHistory& history, const proto::Task& task,
                              std::uint64_t attempt) {
  return !task.lacks_content() && !task.has_permanent_id() &&
         task.submit_generation() <= get_attempt_generation(attempt) &&
         task.submit_time_ms() < history.get_record().erased_purge_before_ms();
}

bool may_be_attempt_of_later_task(const SiteHistory& history, const proto::Task& task,
                                  const proto::AttemptRecord& record) {
  return record.has_robot_id() && !record.has_assign_delay_ms() &&
         has_content_before_purge(history, task, record.attempt());
}

bool is_reused_id(const SiteHistory& history, const proto::Task& task, std::uint64_t attempt) {
  // A recovery raises the attempt of a started task above those of every erased history.
  const bool is_later = attempt > task.attempt() ||
                        (task.precedes_erased_purge() && attempt > get_picked_attempt(task) &&
                         !may_have_attempt(task, attempt));
  return is_later && get_attempt_generation(attempt) < history.get_generation() &&
         !task.has_permanent_id() && !is_retryable(task) && may_have_been_purged(history, task);
}

bool is_resolution_of_purged_task(const TaskTransaction& transaction,
                                  const proto::RecoveryRecord::Resolution& resolution) {
  const std::int64_t submit_time_s = resolution.submit_time_s();
  if (submit_time_s == 0 ||
      submit_time_s * 1000 >= transaction.history.get_record().purged_before_ms() ||
      transaction.history.has_generation(kAttemptSeries.get_generation(resolution.attempt()))) {
    return false;
  }
  const std::optional<proto::Task> task = transaction.tasks.find_task(resolution.task_id());
  return !task || (!task->has_recovery_record() && task->submit_time_ms() / 1000 > submit_time_s);
}

bool is_resolution_of_later_task(const proto::Task& task,
                                 const proto::RecoveryRecord::Resolution& resolution) {
  return get_close_time_ms(task) * 1ms <
         std::min<std::chrono::seconds>(resolution.purged_before_hour() * 1h,
                                        resolution.submit_time_s() * 1s);
}

bool shows_erased_purge(const SiteHistory& history, const proto::Task& task,
                        std::uint64_t attempt) {
  // A discarded generation can have lacked the task's end, and have run it again.
  return is_reused_id(history, task, attempt) &&
         (history.has_generation(kAttemptSeries.get_generation(attempt)) ||
          precedes_recorded_bound(history, task));
}

bool repeat_erased_purge(TaskTransaction& transaction, const proto::Task& task,
                         std::uint64_t attempt) {
  return shows_erased_purge(transaction.history, task, attempt) &&
         try_release_task(transaction, task,
                          attempt > task.attempt() ? task.attempt() : get_picked_attempt(task));
}

}  // namespace fleetbrain
