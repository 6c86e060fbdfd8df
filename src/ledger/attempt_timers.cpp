#include "ledger/attempt_timers.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// Five sync periods.
constexpr Duration kAssignmentTimeout = 5s;
// Covers clock drift, and a gripper that is still closing when its permit expires.
constexpr double kPermitMarginFactor = 1.2;
constexpr Duration kPermitMargin = 1s;

}  // namespace

AttemptTimers::AttemptTimers(LeaderContext& context)
    : context_(context),
      inherited_permit_expiry_(get_permit_expiry(context.start_time)),
      sweep_time_(context.start_time),
      resume_time_(context.start_time) {
  for (const auto& entry : context.state.get_robots().get_robots()) {
    refresh_attempt(context.start_time, entry.first);
  }
}

void AttemptTimers::record_permit(BrainTime now, const std::string& task_id) {
  BrainTime& expiry = permit_expiries_[task_id];
  expiry = std::max(expiry, get_permit_expiry(now));
}

Duration AttemptTimers::get_permit_remainder(BrainTime now, std::string_view task_id) const {
  const auto entry = permit_expiries_.find(task_id);
  const BrainTime expiry = entry != permit_expiries_.end() ? entry->second : now;
  return std::max({expiry, inherited_permit_expiry_, now}) - now;
}

void AttemptTimers::expire_attempts(BrainTime now) {
  if (now - std::exchange(sweep_time_, now) > 2 * kSweepInterval) {
    resume_time_ = now;
  }
  std::erase_if(permit_expiries_, [&](const auto& entry) { return entry.second <= now; });
  for (auto entry = refresh_times_.begin(); entry != refresh_times_.end();) {
    const BrainTime refresh_time = std::max(entry->second, resume_time_);
    if (now - refresh_time < kAssignmentTimeout) {
      ++entry;
      continue;
    }
    const proto::Task* task = context_.state.get_tasks().find_robot_task(entry->first);
    if (task != nullptr &&
        (task->state() == proto::TASK_STATE_ASSIGNED || now >= get_permit_expiry(refresh_time))) {
      release_attempt(entry->first, *task);
      entry->second = now;
    }
    entry = task == nullptr ? refresh_times_.erase(entry) : std::next(entry);
  }
}

BrainTime AttemptTimers::get_permit_expiry(BrainTime request_time) const {
  return request_time +
         scale_duration(context_.config->tasks.permit_duration, kPermitMarginFactor) +
         kPermitMargin;
}

void AttemptTimers::release_attempt(RobotId robot_id, const proto::Task& task) {
  proto::Operation operation;
  operation.mutable_update_robot()->set_robot_id(robot_id.value);
  proto::AttemptRelease& release = *operation.mutable_update_robot()->mutable_release();
  *release.mutable_key() = get_attempt_key(task);
  release.set_expected_state(task.state());
  release.set_doubt_reason(proto::DOUBT_REASON_ROBOT_SILENT);
  context_.commands.submit_operation(operation, [](BrainTime, const proto::LedgerResponse&) {});
}

}  // namespace fleetbrain
