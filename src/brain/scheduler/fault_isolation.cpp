#include "brain/scheduler/fault_isolation.h"

#include <algorithm>

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// An input that fails only sometimes can pass one trial, so each further failure requires more.
constexpr std::uint32_t kTrialGrowthFactor = 8;
constexpr std::uint32_t kMaxTrialCount = 64;
// A quarantine lasts this many times as long as the failure cost the worker, and doubles.
constexpr std::uint32_t kFirstBackoffFactor = 8;
constexpr std::uint32_t kMaxBackoffFactor = 128;
// From the newest failure, or from the end of the quarantine.
constexpr Duration kRecordLifetime = 300s;
// Bounds retry_after, and with it the time until a changed task_hash is seen.
constexpr Duration kMaxRetryTime = 400ms;

}  // namespace

void FaultIsolation::handle_new_lease(BrainTime now, RobotKey robot_key,
                                      const proto::ChunkRequest& request) {
  const std::uint32_t trial_count = request.has_trial_count()
                                        ? request.trial_count()
                                        : static_cast<std::uint32_t>(request.is_failover());
  if (trial_count > 0) {
    require_trials(now, robot_key, trial_count);
  }
  // A new leader, and so an operator, must see the quarantine even if the previous owner is down.
  if (const auto entry = records_.find(robot_key); entry != records_.end()) {
    entry->second.quarantine.is_imposed_here |= now < entry->second.quarantine.end_time;
  }
}

std::optional<FaultIsolation::Refusal> FaultIsolation::find_refusal(
    BrainTime now, const RequestContext& request_context) const {
  const auto entry = records_.find(request_context.robot_key);
  if (entry == records_.end()) {
    return std::nullopt;
  }
  if (entry->second.overdue_trial_count > 0) {
    return Refusal{.cause = "the policy is still computing an earlier input of this robot"};
  }
  const Quarantine& quarantine = entry->second.quarantine;
  // The cause may be the task's payload, so a request with another task_hash gets a trial.
  if (now >= quarantine.end_time ||
      (quarantine.task_hash != 0 && quarantine.task_hash != request_context.task_hash)) {
    return std::nullopt;
  }
  return Refusal{std::min(quarantine.end_time - now, kMaxRetryTime), quarantine.cause};
}

std::uint32_t FaultIsolation::get_trial_count(RobotKey robot_key) const {
  const auto entry = records_.find(robot_key);
  return entry != records_.end() ? entry->second.trial_count : 0;
}

bool FaultIsolation::forbids_handover(BrainTime now, RobotKey robot_key) const {
  const auto entry = records_.find(robot_key);
  return entry != records_.end() &&
         (entry->second.overdue_trial_count > 0 || now < entry->second.quarantine.end_time);
}

void FaultIsolation::handle_overdue_batch(BrainTime now, const WorkerBatch& batch) {
  for (const RequestContext& request_context : batch.request_contexts) {
    require_trials(now, request_context.robot_key, 1).overdue_trial_count +=
        batch.is_timed_trial() ? 1 : 0;
  }
}

void FaultIsolation::handle_finished_batch(BrainTime now, const WorkerBatch& batch,
                                           const Result<>& result,
                                           std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    const auto entry = records_.find(request_context.robot_key);
    if (batch.is_overdue && batch.is_timed_trial()) {
      --entry->second.overdue_trial_count;
    }
    const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
    if (!result) {
      handle_failed_input(now, batch, request_context, batch.duration + batch.restart_time,
                          result.error().message);
      if (batch.is_trial) {
        blamed_robots_[batch.worker_index] = request_context.robot_key;
      }
    } else if (fault != faults.end() && fault->has_raised) {
      handle_failed_input(now, batch, request_context, batch.duration, fault->message);
    } else if (batch.is_too_slow) {
      handle_slow_input(now, batch, request_context);
    } else if (entry != records_.end()) {
      handle_harmless_input(now, batch, request_context, entry->second);
    }
  }
}

void FaultIsolation::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  const auto blamed = blamed_robots_.extract(worker_index);
  if (const auto entry = blamed ? records_.find(blamed.mapped()) : records_.end();
      entry != records_.end()) {
    Quarantine& quarantine = entry->second.quarantine;
    quarantine.limit_end_time(now);
    quarantine.duration /= 2;
  }
}

FaultIsolation::Record& FaultIsolation::require_trials(BrainTime now, RobotKey robot_key,
                                                       std::uint32_t trial_count) {
  Record& record = records_[robot_key];
  record.failure_time = now;
  record.trial_count = std::clamp(trial_count, record.trial_count, kMaxTrialCount);
  return record;
}

void FaultIsolation::handle_harmless_input(BrainTime now, const WorkerBatch& batch,
                                           const RequestContext& request_context,
                                           Record& record) const {
  record.was_slow = false;
  if (record.trial_count > 0 && request_context.sequence > record.quarantine.sequence &&
      (batch.is_trial || now >= record.quarantine.end_time)) {
    --record.trial_count;
    record.quarantine.limit_end_time(now);
    if (record.quarantine.duration <= get_period()) {
      record.quarantine.duration = {};
    }
  }
}

void FaultIsolation::handle_failed_input(BrainTime now, const WorkerBatch& batch,
                                         const RequestContext& request_context, Duration lost_time,
                                         const std::string& cause) {
  std::uint32_t& required_count = records_[request_context.robot_key].required_trial_count;
  required_count = std::clamp(required_count * kTrialGrowthFactor, 1U, kMaxTrialCount);
  require_trials(now, request_context.robot_key, required_count);
  if (batch.is_trial && !batch.was_paused) {
    start_quarantine(now, request_context, kFirstBackoffFactor, lost_time, cause);
  }
}

void FaultIsolation::handle_slow_input(BrainTime now, const WorkerBatch& batch,
                                       const RequestContext& request_context) {
  Record& record = require_trials(now, request_context.robot_key, 1);
  // Policies stall by themselves, so a first overrun with usable chunks is no reason for trials.
  if (!std::exchange(record.was_slow, true) && !batch.exceeds_limit && !batch.is_trial) {
    --record.trial_count;
  }
  if (!batch.is_timed_trial()) {
    return;
  }
  // Two consecutive stalls also fail a timed trial, so the first quarantine lasts one period.
  const bool is_first = record.quarantine.duration == 0s;
  start_quarantine(now, request_context, is_first ? 1 : kFirstBackoffFactor,
                   is_first ? 0ns : batch.duration,
                   "the policy took " + std::to_string(batch.duration / 1ms) +
                       " ms for this robot's input alone");
}

void FaultIsolation::start_quarantine(BrainTime now, const RequestContext& request_context,
                                      std::uint32_t min_backoff_factor, Duration lost_time,
                                      const std::string& cause) {
  Quarantine& quarantine = records_[request_context.robot_key].quarantine;
  const Duration cost = std::max(lost_time, get_period());
  const Duration backoff = quarantine.duration * (now < quarantine.end_time ? 1 : 2);
  const Duration duration =
      std::min(std::clamp<Duration>(backoff, cost * min_backoff_factor, cost * kMaxBackoffFactor),
               kMaxQuarantineDuration);
  quarantine = {.sequence = request_context.sequence,
                .task_hash = request_context.task_hash,
                .end_time = now + duration,
                .duration = duration,
                .cause = shorten_cause(cause),
                .is_imposed_here = true};
  environment_.observe_quarantine({get_site_id(request_context.robot_key),
                                   get_robot_id(request_context.robot_key), duration,
                                   quarantine.cause});
}

void FaultIsolation::report_quarantines(BrainTime now, SiteId site_id,
                                        proto::LoadReport& report) const {
  for (const auto& [robot_key, record] : records_) {
    const Quarantine& quarantine = record.quarantine;
    if (quarantine.is_imposed_here && get_site_id(robot_key) == site_id &&
        now < quarantine.end_time + kEndedQuarantineLifetime) {
      proto::Quarantine& message = *report.add_quarantines();
      message.set_robot_id(get_robot_id(robot_key).value);
      message.set_sequence(quarantine.sequence.value);
      message.set_task_hash(quarantine.task_hash);
      set_remaining_time(now, quarantine.end_time, message);
      message.set_duration_ms(static_cast<std::uint32_t>(quarantine.duration / 1ms));
      message.set_cause(quarantine.cause);
    }
  }
}

void FaultIsolation::merge_quarantines(BrainTime now, SiteId site_id,
                                       const proto::LoadReportReply& reply) {
  for (const proto::Quarantine& message : reply.quarantines()) {
    const RobotKey robot_key = make_robot_key(site_id, RobotId{message.robot_id()});
    Quarantine& quarantine = records_[robot_key].quarantine;
    const BrainTime end_time = get_end_time(now, message);
    if (message.sequence() == quarantine.sequence.value) {
      quarantine.limit_end_time(end_time);
    } else if (message.sequence() > quarantine.sequence.value) {
      quarantine = {PlanSequence{message.sequence()}, message.task_hash(), end_time,
                    message.duration_ms() * 1ms, message.cause()};
      require_trials(now, robot_key, 1);
    }
  }
}

std::size_t FaultIsolation::count_quarantines(BrainTime now) const {
  return std::ranges::count_if(records_, [&](const auto& entry) {
    return entry.second.quarantine.is_imposed_here && now < entry.second.quarantine.end_time;
  });
}

void FaultIsolation::erase_old_records(BrainTime now) {
  std::erase_if(records_, [&](const auto& entry) {
    const Record& record = entry.second;
    return record.overdue_trial_count == 0 &&
           now > std::max(record.failure_time, record.quarantine.end_time) + kRecordLifetime;
  });
}

}  // namespace fleetbrain
