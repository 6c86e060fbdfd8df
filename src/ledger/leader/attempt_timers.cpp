#include "ledger/leader/attempt_timers.h"

#include <algorithm>

#include "ledger/state/state_records.h"
#include "ledger/state/task_attempts.h"
#include "ledger/state/unreported_attempts.h"

namespace fleetbrain {
namespace {

// Five sync periods.
constexpr Duration kAssignmentTimeout = 5s;
// Covers clock drift, and a gripper that is still closing when its permit expires.
constexpr double kPermitMarginFactor = 1.2;
constexpr Duration kPermitMargin = 1s;

Duration add_permit_margin(Duration permit_duration) {
  return scale_duration(permit_duration, kPermitMarginFactor) + kPermitMargin;
}

}  // namespace

Duration get_permit_duration(const proto::Task& task, const TaskConfig& config) {
  return task.permit_duration_ns() != 0 ? Duration{task.permit_duration_ns()}
                                        : config.permit_duration;
}

AttemptTimers::AttemptTimers(LeaderContext& context)
    : context_(context), sweep_time_(context.start_time), resume_time_(context.start_time) {
  for (const auto& entry : context.state.get_robots().get_robots()) {
    refresh_attempt(context.start_time, entry.first);
  }
}

void AttemptTimers::record_local_control(RobotId robot_id) {
  if (const auto entry = timers_.find(robot_id); entry != timers_.end()) {
    entry->second.timeout_reason = proto::FAILURE_REASON_CONTROL_LOST;
  }
}

void AttemptTimers::end_commit_wait(BrainTime now, RobotId robot_id) {
  if (const auto entry = timers_.find(robot_id); entry != timers_.end()) {
    BrainTime& refresh_time = entry->second.refresh_time;
    refresh_time = std::min(now, refresh_time + get_stall_duration(now, robot_id));
  }
  wait_start_times_.erase(robot_id);
}

Duration AttemptTimers::get_stall_duration(BrainTime now, RobotId robot_id) const {
  const auto entry = wait_start_times_.find(robot_id);
  return entry != wait_start_times_.end() && now - entry->second >= kSweepInterval
             ? now - entry->second
             : 0ns;
}

void AttemptTimers::record_permit(BrainTime now, const std::string& task_id) {
  permit_request_times_[task_id] = now;
  max_granted_duration_ = std::max(max_granted_duration_, context_.config->tasks.permit_duration);
}

Duration AttemptTimers::get_permit_remainder(BrainTime now, std::string_view task_id) const {
  const proto::Task task =
      context_.state.get_tasks().find_open_task(task_id).value_or(proto::Task{});
  const auto entry = permit_request_times_.find(task.id());
  const BrainTime request_time =
      entry != permit_request_times_.end() ? entry->second : context_.start_time;
  const Duration remainder = std::max(request_time + get_permit_lifetime(task) - now, 0ns);
  if (!has_unknown_permit(task)) {
    return remainder;
  }
  // A paused or cloned robot may hold a permit from before the task came into doubt.
  const std::chrono::milliseconds doubt_age(to_unix_milliseconds(context_.host.get_wall_time()) -
                                            task.submit_time_ms() - task.update_delay_ms());
  return std::max(remainder, add_permit_margin(kMaxLegacyPermitDuration) - doubt_age);
}

Duration AttemptTimers::get_erased_permit_remainder(
    BrainTime now, const google::protobuf::RepeatedField<std::uint32_t>& added_robot_ids) const {
  const proto::SiteRecord& site = context_.state.get_history().get_record();
  const Duration max_duration = site.max_permit_duration_ns() != 0
                                    ? Duration{site.max_permit_duration_ns()}
                                    : context_.config->tasks.get_max_permit_duration();
  const Duration remainder = context_.start_time + add_permit_margin(max_duration) - now;
  if (!site.has_hold() || remainder <= 0ns) {
    return 0ns;
  }
  const RobotRegistry& robots = context_.state.get_robots();
  const auto lacks_report = [&](std::uint32_t robot_id) {
    return robots.get_robot(RobotId{robot_id}).report().generation() != site.generation();
  };
  const bool has_silent_robot = !robots.has_every_report(site.generation()) ||
                                std::ranges::any_of(added_robot_ids, lacks_report);
  return has_silent_robot ? remainder : 0ns;
}

void AttemptTimers::expire_attempts(BrainTime now) {
  if (now - std::exchange(sweep_time_, now) > 2 * kSweepInterval) {
    resume_time_ = now;
  }
  const TaskTable& tasks = context_.state.get_tasks();
  std::erase_if(permit_request_times_, [&](const auto& entry) {
    if (now - entry.second < add_permit_margin(max_granted_duration_)) {
      return false;
    }
    // The duration is unknown until `started` has been committed.
    const std::optional<proto::Task> task = tasks.find_open_task(entry.first);
    return !task || (task->state() != proto::TASK_STATE_ASSIGNED &&
                     now - entry.second >= get_permit_lifetime(*task));
  });
  for (auto entry = timers_.begin(); entry != timers_.end();) {
    const Duration silence =
        now -
        std::max(entry->second.refresh_time + get_stall_duration(now, entry->first), resume_time_);
    if (silence < kAssignmentTimeout) {
      ++entry;
      continue;
    }
    const proto::Task* task = tasks.find_robot_task(entry->first);
    if (task != nullptr &&
        (task->state() == proto::TASK_STATE_ASSIGNED || silence >= get_permit_lifetime(*task))) {
      release_attempt(entry->first, *task, entry->second.timeout_reason);
      entry->second.refresh_time = now;
    }
    entry = task == nullptr ? timers_.erase(entry) : std::next(entry);
  }
}

Duration AttemptTimers::get_permit_lifetime(const proto::Task& task) const {
  const Duration committed_duration{task.permit_duration_ns()};
  if (committed_duration > 0ns) {
    return add_permit_margin(committed_duration);
  }
  return add_permit_margin(std::max(max_granted_duration_, context_.config->tasks.permit_duration));
}

void AttemptTimers::release_attempt(RobotId robot_id, const proto::Task& task,
                                    proto::FailureReason reason) {
  proto::Operation operation;
  operation.mutable_update_robot()->set_robot_id(robot_id.value);
  *operation.mutable_update_robot()->mutable_release() =
      make_release(task, proto::DOUBT_REASON_ROBOT_SILENT, reason);
  context_.commands.submit_operation(operation, [](BrainTime, const proto::LedgerResponse&) {});
}

}  // namespace fleetbrain
