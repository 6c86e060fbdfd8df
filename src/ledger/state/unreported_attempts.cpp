#include "ledger/state/unreported_attempts.h"

#include "ledger/state/attempt_history.h"
#include "ledger/state/task_attempts.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

}  // namespace

bool precedes_restore(const proto::Task& task, std::uint64_t attempt) {
  const auto is_later = [&](std::uint64_t restored_attempt) {
    return get_attempt_generation(attempt) < get_attempt_generation(restored_attempt);
  };
  if (task.doubt_reason() == proto::DOUBT_REASON_LEDGER_RESTORED) {
    return is_later(task.attempt());
  }
  return std::ranges::any_of(task.unreported_attempts(), [&](const auto& unreported) {
    return !unreported.has_robot_id() && is_later(unreported.attempt());
  });
}

void add_unreported_attempt(proto::Task& task, proto::TaskState resolution) {
  proto::UnreportedAttempt& unreported = *task.add_unreported_attempts();
  unreported.set_attempt(task.attempt());
  unreported.set_resolution(resolution);
  if (task.has_robot_id()) {
    unreported.set_robot_id(task.robot_id());
  }
}

std::optional<proto::TaskState> take_unreported_attempt(proto::Task& task, std::uint64_t attempt) {
  auto& attempts = *task.mutable_unreported_attempts();
  auto entry = find_unreported_attempt(task, attempt);
  std::optional<proto::TaskState> resolution;
  if (entry != attempts.cend()) {
    resolution = entry->resolution();
    attempts.erase(entry);
  }
  return resolution;
}

std::optional<proto::TaskState> take_restored_attempts(proto::Task& task) {
  std::optional<proto::TaskState> resolution;
  auto& attempts = *task.mutable_unreported_attempts();
  for (auto entry = attempts.begin(); entry != attempts.end();) {
    resolution = entry->has_robot_id() ? resolution : entry->resolution();
    entry = entry->has_robot_id() ? entry + 1 : attempts.erase(entry);
  }
  return resolution;
}

bool has_unknown_permit(const proto::Task& task) {
  return is_open(task.state()) && task.state() >= TASK_STATE_STARTED &&
         task.permit_duration_ns() == 0;
}

bool is_retryable(const proto::Task& task) {
  return task.state() == TASK_STATE_FAILED && !task.has_recovery_record() &&
         std::ranges::count(task.unreported_attempts(), TASK_STATE_FAILED,
                            &proto::UnreportedAttempt::resolution) == 0;
}

bool is_resolution_confirmed_by_other_attempt(const proto::Task& task, std::uint64_t attempt) {
  const auto is_pick = [](const proto::AttemptRecord& record) {
    return record.outcome() == proto::AttemptRecord::OUTCOME_PICKED;
  };
  const proto::AttemptRecord* record = find_attempt_record(task, attempt);
  return task.state() == TASK_STATE_PICKED && !task.has_robot_id() &&
         (record == nullptr || !is_pick(*record)) && std::ranges::any_of(task.attempts(), is_pick);
}

proto::Task find_or_recreate_task(TaskTransaction& transaction, const std::string& task_id) {
  std::optional<proto::Task> task =
      transaction.tasks.find_known_task(task_id, transaction.command.time_ms());
  if (!task) {
    task.emplace().set_id(task_id);
    task->set_lacks_content(true);
    task->set_submit_time_ms(transaction.command.time_ms());
    transaction.tasks.store_task(proto::Task(*task), std::nullopt);
  }
  return std::move(*task);
}

void doubt_restored_task(TaskTransaction& transaction, proto::Task task) {
  const bool is_started_or_silent =
      task.state() == TASK_STATE_STARTED || task.doubt_reason() == proto::DOUBT_REASON_ROBOT_SILENT;
  if (has_unknown_permit(task) &&
      (transaction.has_version_3() || (!transaction.is_version_1() && is_started_or_silent))) {
    task.set_permit_duration_ns(kMaxLegacyPermitDuration.count());
  }
  interrupt_attempt_record(task, transaction.command.time_ms());
  transaction.advance_attempt(task);
  task.clear_robot_id();
  const proto::SiteRecord& site = transaction.history.get_record();
  task.set_permit_duration_ns(std::max(
      task.permit_duration_ns(),
      site.has_term_generation() ? site.erased_permit_duration_ns() : site.permit_duration_ns()));
  doubt_attempt(transaction, std::move(task), proto::DOUBT_REASON_LEDGER_RESTORED);
}

}  // namespace fleetbrain
