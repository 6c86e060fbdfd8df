#include "ledger/leader/attempt_watchdog.h"

#include <algorithm>

#include "ledger/state/task_attempts.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMinPickCount = 10;
constexpr std::size_t kMaxPickCount = 200;
// Until a pool has made kMinPickCount picks.
constexpr Duration kDefaultStuckDuration = 2min;
// A shorter delay is over before a person can react.
constexpr Duration kMinStuckDuration = 15s;
constexpr int kStuckFactor = 3;  // Times the 90th percentile.

Duration compute_stuck_duration(const std::deque<Duration>& pick_durations) {
  if (pick_durations.size() < kMinPickCount) {
    return kDefaultStuckDuration;
  }
  std::vector<Duration> durations(pick_durations.begin(), pick_durations.end());
  const auto percentile = durations.begin() + (std::ssize(durations) - 1) * 9 / 10;
  std::ranges::nth_element(durations, percentile);
  return kStuckFactor * *percentile;
}

}  // namespace

AttemptWatchdog::PickDurations& AttemptWatchdog::get_durations(RobotId robot_id) {
  return pools_[context_.state.get_robots().get_robot(robot_id).pool()];
}

void AttemptWatchdog::plan_help_request(BrainTime now, const proto::SyncRequest& sync,
                                        const proto::Task& task, proto::RobotOperation& plan) {
  const RobotId robot_id{task.robot_id()};
  Attempt& attempt = attempts_[robot_id];
  if (!attempt.is_of_task(task)) {
    attempt = {task.id(), task.attempt(), now};
  }
  const auto is_stuck = [&] {
    PickDurations& durations = get_durations(robot_id);
    if (!durations.stuck_duration) {
      durations.stuck_duration = compute_stuck_duration(durations.newest);
    }
    return now - attempt.start_time > *durations.stuck_duration;
  };
  proto::HelpReason reason = proto::HELP_REASON_NONE;
  if (sync.requests_help()) {
    reason = proto::HELP_REASON_POLICY_REQUEST;
  } else if (now - attempt.start_time > kMinStuckDuration && is_stuck()) {
    reason = proto::HELP_REASON_STUCK;
  }
  if (reason > task.help_reason() && context_.commands.get_ledger_version() >= kLedgerVersion5) {
    *plan.mutable_help_request()->mutable_key() = get_attempt_key(task);
    plan.mutable_help_request()->set_reason(reason);
  }
}

void AttemptWatchdog::record_pick(BrainTime now, const proto::Task& task) {
  const RobotId robot_id{task.robot_id()};
  if (const auto entry = attempts_.find(robot_id);
      entry != attempts_.end() && entry->second.is_of_task(task)) {
    PickDurations& durations = get_durations(robot_id);
    durations.newest.push_back(now - entry->second.start_time);
    if (durations.newest.size() > kMaxPickCount) {
      durations.newest.pop_front();
    }
    durations.stuck_duration.reset();
  }
}

}  // namespace fleetbrain
