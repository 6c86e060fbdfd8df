#include "brain/scheduler/fault_isolation.h"

#include <algorithm>

#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// An input that fails only sometimes can pass one trial, so each further failure requires more.
constexpr std::uint32_t kTrialGrowthFactor = 8;
constexpr std::uint32_t kMaxTrialCount = 64;
constexpr std::uint32_t kMaxBackoffFactor = 128;
// From the newest failure, or from the end of the quarantine.
constexpr Duration kRecordLifetime = 300s;
// Bounds retry_after, and with it the time until a changed task_hash is seen.
constexpr Duration kMaxRetryTime = 400ms;
// The quarantine must last until load reports have relayed its extension.
constexpr Duration kMinRestartTime = 250ms;
// The weight of one input in stall_rate_.
constexpr double kStallRateWeight = 1.0 / 256;
// The accepted probability that the policy's own stalls give a robot's input a trial.
constexpr double kFalseTrialRate = 1e-6;

}  // namespace

void FaultIsolation::adopt_state(BrainTime now, const RequestContext& request_context,
                                 const proto::ChunkRequest& request, bool is_new_lease) {
  if (!is_new_lease && request.trial_count() == 0) {
    return;
  }
  const RobotKey robot_key = request_context.robot_key;
  const IsolationState state = IsolationState::decode_bits(
      request.has_trial_count() ? request.trial_count()
                                : static_cast<std::uint32_t>(request.is_failover()));
  // Later requests repeat this brain's own state, unless it has restarted and then received a
  // delayed request first.
  if (records_.contains(robot_key)
          ? !is_new_lease
          : state.quarantine_duration == 0s && (!is_new_lease || state.trial_count == 0)) {
    return;
  }
  Quarantine& quarantine = require_trials(now, robot_key, state.trial_count).quarantine;
  if (state.quarantine_duration > 0s &&
      (now >= quarantine.end_time || (quarantine.task_hash != 0 && !state.is_task_specific))) {
    // The original has a higher sequence, so it replaces this copy if the leader relays it.
    quarantine = {.sequence = PlanSequence{quarantine.sequence.value + 1},
                  .task_hash = state.is_task_specific ? request_context.task_hash : 0,
                  .end_time = now + state.remaining_time,
                  .duration = std::max(state.quarantine_duration, quarantine.duration),
                  .cause = "this robot's input failed a trial on a previous owner",
                  .is_cleared = false};
  }
  // A new leader, and so an operator, must see the quarantine even if the previous owner is down.
  quarantine.is_imposed_here |= now < quarantine.end_time;
}

std::optional<FaultIsolation::Refusal> FaultIsolation::find_refusal(
    BrainTime now, const RequestContext& request_context) const {
  const auto entry = records_.find(request_context.robot_key);
  if (entry == records_.end()) {
    return std::nullopt;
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

IsolationState FaultIsolation::get_state(BrainTime now, RobotKey robot_key) const {
  const auto entry = records_.find(robot_key);
  if (entry == records_.end()) {
    return {};
  }
  const Record& record = entry->second;
  const Quarantine& quarantine = record.quarantine;
  if (quarantine.is_cleared) {
    return {record.trial_count};
  }
  return {record.trial_count, quarantine.task_hash != 0, std::max(quarantine.end_time, now) - now,
          quarantine.duration};
}

bool FaultIsolation::is_quarantined(BrainTime now, RobotKey robot_key) const {
  const auto entry = records_.find(robot_key);
  return entry != records_.end() && now < entry->second.quarantine.end_time;
}

void FaultIsolation::handle_overdue_batch(BrainTime now, const WorkerBatch& batch) {
  for (const RequestContext& request_context : batch.request_contexts) {
    require_trials(now, request_context.robot_key, 1);
  }
}

void FaultIsolation::handle_finished_batch(BrainTime now, const WorkerBatch& batch,
                                           const Result<>& result,
                                           std::span<const InputFault> faults) {
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    const auto entry = records_.find(request_context.robot_key);
    stall_rate_ *= 1 - kStallRateWeight;
    const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
    if (!result) {
      handle_failed_input(now, batch, request_context,
                          batch.duration + std::max(batch.restart_time, kMinRestartTime),
                          result.error().message);
      if (batch.is_trial) {
        failed_trials_[batch.worker_index] = {request_context.robot_key, batch.start_time};
      }
    } else if (fault != faults.end() && fault->has_raised) {
      handle_failed_input(now, batch, request_context, batch.duration, fault->message);
    } else if (batch.is_too_slow) {
      handle_slow_input(now, batch, request_context);
    } else if (entry != records_.end() && !(batch.was_paused && batch.is_overdue)) {
      handle_harmless_input(now, batch, request_context, entry->second);
    }
  }
}

void FaultIsolation::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  const auto trial = failed_trials_.extract(worker_index);
  if (const auto entry = trial ? records_.find(trial.mapped().robot_key) : records_.end();
      entry != records_.end()) {
    Quarantine& quarantine = entry->second.quarantine;
    quarantine.limit_end_time(now);
    quarantine.duration /= 2;
  }
}

void FaultIsolation::handle_worker_ready(BrainTime now, std::size_t worker_index) {
  extend_quarantines(now);
  failed_trials_.erase(worker_index);
}

void FaultIsolation::extend_quarantines(BrainTime now) {
  for (const auto& [worker_index, trial] : failed_trials_) {
    Quarantine& quarantine = records_[trial.robot_key].quarantine;
    const Duration duration =
        std::min<Duration>(kFirstBackoffFactor * (now - trial.start_time), kMaxQuarantineDuration);
    if (now < quarantine.end_time && duration > quarantine.duration) {
      quarantine.end_time += duration - std::exchange(quarantine.duration, duration);
    }
  }
}

double FaultIsolation::get_max_stall_count() const {
  return std::log(kFalseTrialRate) / std::log(std::max(stall_rate_, kFalseTrialRate));
}

void FaultIsolation::clear_shared_failure(Record& record) {
  const std::optional<BrainTime> time = std::exchange(record.shared_failure_time, std::nullopt);
  for (auto& [robot_key, other] : records_) {
    if (time && other.shared_failure_time == time) {
      other.shared_failure_time.reset();
      other.required_trial_count /= kTrialGrowthFactor;
      other.trial_count = std::min(other.trial_count, 1U);
    }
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
                                           const RequestContext& request_context, Record& record) {
  stall_rate_ += std::exchange(record.overrun_count, 0) > 0 ? kStallRateWeight : 0;
  if (record.trial_count > 0 && request_context.sequence > record.quarantine.sequence &&
      (batch.is_trial || now >= record.quarantine.end_time)) {
    --record.trial_count;
    record.quarantine.is_cleared = true;
    record.quarantine.limit_end_time(now);
    if (record.quarantine.duration < 2 * get_period()) {
      record.quarantine.duration = {};
    }
  }
}

void FaultIsolation::handle_failed_input(BrainTime now, const WorkerBatch& batch,
                                         const RequestContext& request_context, Duration lost_time,
                                         const std::string& cause) {
  // A pause of the process can cause a timeout, but does not make a batch overdue.
  const bool has_failed_trial = batch.is_trial && get_trial_count(request_context.robot_key) > 0 &&
                                (!batch.was_paused || batch.is_overdue);
  std::uint32_t& required_count = records_[request_context.robot_key].required_trial_count;
  required_count = std::clamp(required_count * kTrialGrowthFactor, 1U, kMaxTrialCount);
  Record& record = require_trials(now, request_context.robot_key, required_count);
  if (has_failed_trial) {
    start_quarantine(now, request_context, kFirstBackoffFactor, lost_time, cause);
  } else {
    record.shared_failure_time = batch.start_time;
  }
}

void FaultIsolation::handle_slow_input(BrainTime now, const WorkerBatch& batch,
                                       const RequestContext& request_context) {
  Record& record = require_trials(now, request_context.robot_key, 1);
  // Policies stall by themselves, so a few overruns with usable chunks are no reason for trials.
  if (++record.overrun_count <= get_max_stall_count() && !batch.exceeds_limit &&
      record.quarantine.is_cleared) {
    record.trial_count -= batch.is_trial ? 0 : 1;
    return;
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
  Record& record = records_[request_context.robot_key];
  clear_shared_failure(record);
  Quarantine& quarantine = record.quarantine;
  // After consecutive failures with different tasks, the cause is not the task's payload.
  const bool is_task_specific =
      quarantine.is_cleared || quarantine.task_hash == request_context.task_hash;
  const Duration cost = std::max(lost_time, get_period());
  const Duration backoff = quarantine.duration * (now < quarantine.end_time ? 1 : 2);
  const Duration duration =
      std::min(std::clamp<Duration>(backoff, cost * min_backoff_factor, cost * kMaxBackoffFactor),
               kMaxQuarantineDuration);
  quarantine = {.sequence = request_context.sequence,
                .task_hash = is_task_specific ? request_context.task_hash : 0,
                .end_time = now + duration,
                .duration = duration,
                .cause = shorten_cause(cause),
                .is_imposed_here = true,
                .is_cleared = false};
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
    const Duration duration = message.duration_ms() * 1ms;
    if (message.sequence() == quarantine.sequence.value) {
      quarantine.end_time =
          merge_end_time(now, quarantine.end_time, quarantine.duration / 1ms, message);
      if (now < quarantine.end_time) {
        quarantine.duration = std::max(quarantine.duration, duration);
      }
    } else if (message.sequence() > quarantine.sequence.value) {
      quarantine = {.sequence = PlanSequence{message.sequence()},
                    .task_hash = message.task_hash(),
                    .end_time = get_end_time(now, message),
                    .duration = duration,
                    .cause = message.cause(),
                    .is_cleared = false};
      clear_shared_failure(require_trials(now, robot_key, 1));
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
    return now > std::max(record.failure_time, record.quarantine.end_time) + kRecordLifetime;
  });
}

}  // namespace fleetbrain
