#include "ledger/state/retry_policy.h"

#include <algorithm>
#include <set>

#include "ledger/state/attempt_history.h"

namespace fleetbrain {
namespace {

using enum proto::TaskState;

constexpr Duration kMinRetryBackoff = 1s;
constexpr Duration kMaxRetryBackoff = 60s;
constexpr Duration kMinTrialBackoff = 15s;
constexpr Duration kMaxTrialBackoff = 300s;
// A brain or link outage is rarely the task's fault, so it ends a task only at a higher limit.
constexpr std::uint32_t kControlLostLimitFactor = 4;
constexpr int kMaxTriedRobotCount = 16;
constexpr std::uint32_t kSuspensionFailureCount = 5;
constexpr std::uint32_t kSuspensionAttributedCount = 3;

Duration compute_backoff(Duration min_backoff, Duration max_backoff, std::uint32_t doubling_count) {
  return std::min(min_backoff * (1 << std::min(doubling_count, 16U)), max_backoff);
}

void add_tried_robot(proto::Task& task) {
  auto& robot_ids = *task.mutable_tried_robot_ids();
  if (std::ranges::count(robot_ids, task.robot_id()) > 0) {
    return;
  }
  if (robot_ids.size() == kMaxTriedRobotCount) {
    robot_ids.erase(robot_ids.begin());
  }
  robot_ids.Add(task.robot_id());
}

bool has_reached_limit(const proto::Task& task, proto::FailureReason reason,
                       const proto::Command& command) {
  if (reason == proto::FAILURE_REASON_GRASP_FAILED) {
    return task.failed_attempt_count() >= command.max_attempts();
  }
  const std::uint32_t factor =
      reason == proto::FAILURE_REASON_CONTROL_LOST ? kControlLostLimitFactor : 1;
  return task.returned_attempt_count() >= command.max_returns() * factor;
}

}  // namespace

void retry_or_fail_task(TaskTransaction& transaction, proto::Task task,
                        proto::FailureReason reason) {
  end_attempt_record(task, proto::AttemptRecord::OUTCOME_NOT_PICKED, transaction.command.time_ms())
      .set_failure_reason(reason);
  const bool is_failed_grasp = reason == proto::FAILURE_REASON_GRASP_FAILED;
  if (is_failed_grasp) {
    task.set_failed_attempt_count(task.failed_attempt_count() + 1);
  } else if (reason == proto::FAILURE_REASON_NONE || transaction.is_version_1()) {
    return transaction.change_state(std::move(task), TASK_STATE_QUEUED);
  } else {
    task.set_returned_attempt_count(task.returned_attempt_count() + 1);
  }
  if (!transaction.is_version_1()) {
    task.set_failure_reason(reason);
    add_tried_robot(task);
    if (is_failed_grasp) {
      transaction.robots.count_failed_grasp(
          RobotId{task.robot_id()},
          transaction.has_version_4() ? transaction.command.time_ms() : 0);
    }
  }
  const bool has_failed = has_reached_limit(task, reason, transaction.command);
  transaction.change_state(std::move(task), has_failed ? TASK_STATE_FAILED : TASK_STATE_QUEUED);
}

void count_successful_grasp(TaskTransaction& transaction, const proto::Task& task) {
  transaction.robots.clear_failed_grasps(RobotId{task.robot_id()});
  std::set<std::uint32_t> robot_ids;
  if (transaction.has_version_4()) {
    for (const proto::AttemptRecord& record : task.attempts()) {
      if (record.failure_reason() == proto::FAILURE_REASON_GRASP_FAILED &&
          task.submit_time_ms() + record.end_delay_ms() >=
              transaction.robots.get_robot(RobotId{record.robot_id()}).first_failure_time_ms()) {
        robot_ids.insert(record.robot_id());
      }
    }
  } else if (task.failed_attempt_count() > 0) {
    robot_ids.insert(task.tried_robot_ids().begin(), task.tried_robot_ids().end());
  }
  for (const std::uint32_t robot_id : robot_ids) {
    transaction.robots.attribute_failed_grasp(RobotId{robot_id});
  }
}

Duration get_retry_backoff(const proto::Task& task) {
  const std::uint32_t attempt_count = task.failed_attempt_count() + task.returned_attempt_count();
  return compute_backoff(kMinRetryBackoff, kMaxRetryBackoff, std::max(attempt_count, 1U) - 1);
}

bool is_suspended(const proto::RobotRecord& robot) {
  return robot.consecutive_failure_count() >= kSuspensionFailureCount &&
         robot.attributed_failure_count() >= kSuspensionAttributedCount && !robot.is_disabled();
}

Duration get_trial_backoff(std::uint32_t trial_count) {
  return compute_backoff(kMinTrialBackoff, kMaxTrialBackoff, trial_count);
}

}  // namespace fleetbrain
