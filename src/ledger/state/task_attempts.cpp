#include "ledger/state/task_attempts.h"

#include "ledger/state/attempt_history.h"
#include "ledger/state/attempt_traces.h"
#include "ledger/state/retry_policy.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

}  // namespace

proto::AttemptKey get_attempt_key(const proto::Task& task) {
  proto::AttemptKey key;
  key.set_task_id(task.id());
  key.set_attempt(task.attempt());
  return key;
}

proto::AttemptRelease make_release(const proto::Task& task, proto::DoubtReason doubt_reason,
                                   proto::FailureReason failure_reason) {
  proto::AttemptRelease release;
  *release.mutable_key() = get_attempt_key(task);
  release.set_expected_state(task.state());
  release.set_doubt_reason(doubt_reason);
  release.set_failure_reason(failure_reason);
  return release;
}

void assign_next_task(TaskTransaction& transaction, const proto::RobotOperation& claim) {
  const RobotId robot_id{claim.robot_id()};
  std::optional<proto::Task> next_task =
      transaction.tasks.find_next_task(claim, transaction.robots.get_robot(robot_id).labels());
  if (!next_task || transaction.tasks.find_robot_task(robot_id) != nullptr ||
      transaction.history.has_hold() || !may_get_task(transaction.robots.get_robot(robot_id))) {
    return;
  }
  if (SiteHistory& history = transaction.history;
      transaction.command.format_version() == kLedgerVersion2 &&
      history.get_record().assignment_generation() != history.get_generation()) {
    history.modify_record().set_assignment_generation(history.get_generation());
  }
  proto::Task& task = *next_task;
  transaction.advance_attempt(task);
  task.set_robot_id(robot_id.value);
  task.set_boot_count(claim.boot_count());
  if (!claim.model_version().empty()) {
    task.add_model_versions(claim.model_version());
  }
  task.set_assign_delay_ms(transaction.command.time_ms() - task.submit_time_ms());
  trace_transition(transaction, task, TASK_STATE_ASSIGNED);
  transaction.change_state(std::move(task), TASK_STATE_ASSIGNED);
}

void start_attempt(TaskTransaction& transaction, RobotId robot_id, BootCount boot_count,
                   const proto::AttemptKey& key) {
  const proto::Task* task = transaction.tasks.find_robot_task(robot_id);
  if (task != nullptr && task->state() == TASK_STATE_ASSIGNED && is_same_attempt(*task, key) &&
      task->boot_count() == boot_count.value) {
    proto::Task started_task = *task;
    if (!transaction.is_version_1()) {
      started_task.set_permit_duration_ns(transaction.command.permit_duration_ns());
    }
    if (const std::int64_t limit_ns = transaction.history.get_record().max_permit_duration_ns()) {
      started_task.set_permit_duration_ns(std::min(started_task.permit_duration_ns(), limit_ns));
    }
    if (transaction.has_version_3()) {
      // The reply that assigned the task has acknowledged all of the robot's earlier outcomes.
      transaction.robots.count_permit(robot_id, transaction.has_version_4()
                                                    ? transaction.history.get_record().pick_count()
                                                    : 0);
    }
    trace_transition(transaction, started_task, TASK_STATE_STARTED);
    transaction.change_state(std::move(started_task), TASK_STATE_STARTED);
  }
}

void record_help_request(TaskTransaction& transaction, RobotId robot_id,
                         const proto::HelpRequest& request) {
  if (const proto::Task* task = transaction.tasks.find_robot_task(robot_id);
      task != nullptr && is_same_attempt(*task, request.key()) &&
      request.reason() > task->help_reason()) {
    transaction.set_help_reason(*task, request.reason());
  }
}

void release_attempt(TaskTransaction& transaction, RobotId robot_id,
                     const proto::AttemptRelease& release) {
  const proto::Task* current = transaction.tasks.find_robot_task(robot_id);
  if (current == nullptr || current->state() != release.expected_state() ||
      !is_same_attempt(*current, release.key())) {
    return;
  }
  if (current->state() == TASK_STATE_ASSIGNED) {
    retry_or_fail_task(transaction, *current, release.failure_reason());
    return;
  }
  doubt_attempt(transaction, *current, release.doubt_reason());
}

void doubt_attempt(TaskTransaction& transaction, proto::Task task, proto::DoubtReason reason) {
  task.set_doubt_reason(reason);
  end_attempt_record(task, proto::AttemptRecord::OUTCOME_UNKNOWN, transaction.command.time_ms())
      .set_doubt_reason(reason);
  transaction.change_state(std::move(task), TASK_STATE_IN_DOUBT);
}

void withdraw_assignment(TaskTransaction& transaction, RobotId robot_id,
                         proto::FailureReason reason) {
  const proto::Task* task = transaction.tasks.find_robot_task(robot_id);
  if (task != nullptr && task->state() == TASK_STATE_ASSIGNED) {
    retry_or_fail_task(transaction, *task, reason);
  }
}

}  // namespace fleetbrain
