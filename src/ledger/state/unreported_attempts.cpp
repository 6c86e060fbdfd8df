#include "ledger/state/unreported_attempts.h"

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

void doubt_restored_task(TaskTransaction& transaction, proto::Task task) {
  const bool may_have_permit =
      task.state() == TASK_STATE_STARTED || task.doubt_reason() == proto::DOUBT_REASON_ROBOT_SILENT;
  if (may_have_permit && task.permit_duration_ns() == 0 && !transaction.is_version_1()) {
    task.set_permit_duration_ns(kMaxVersion1PermitDuration.count());
  }
  transaction.advance_attempt(task);
  task.clear_robot_id();
  task.set_doubt_reason(proto::DOUBT_REASON_LEDGER_RESTORED);
  task.set_permit_duration_ns(
      std::max(task.permit_duration_ns(), transaction.history.get_record().permit_duration_ns()));
  transaction.change_state(std::move(task), TASK_STATE_IN_DOUBT);
}

}  // namespace fleetbrain
