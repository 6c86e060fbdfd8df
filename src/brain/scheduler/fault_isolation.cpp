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
// A process that ends before its worker has restarted cannot extend the quarantine, so the first
// estimate of a restart errs on the long side.
constexpr Duration kMinRestartTime = 1s;
// The weight of one input in stall_rate_.
constexpr double kStallRateWeight = 1.0 / 256;
// The accepted probability that the policy's own stalls give a robot's input a trial.
constexpr double kFalseTrialRate = 1e-6;
// Two bad tasks in a row can reach a healthy robot. This many failed tasks blame the robot.
constexpr std::size_t kMaxFailedTaskCount = 3;
// A task that has stopped a worker waits this many times as long as that worker was down.
constexpr int kRecoveryFactor = 2;

// A robot does not age what it carries, so after an outage it can carry a quarantine that has
// ended. It may have missed an extension, and the next quarantine is twice as long.
bool is_same_quarantine(Duration carried_duration, Duration duration) {
  return 2 * carried_duration > duration + duration / 50 &&
         carried_duration <= duration + duration / 50;
}

}  // namespace

void FaultIsolation::adopt_state(BrainTime now, const RequestContext& request_context,
                                 const proto::ChunkRequest& request, bool is_new_lease) {
  adopt_carried_state(now, request_context, request, is_new_lease);
  if (const auto entry = records_.find(request_context.robot_key);
      entry != records_.end() && request_context.task_hash != 0) {
    Record& record = entry->second;
    if (record.needs_task_trial || !record.quarantine.failed_task_hashes.empty()) {
      record.trial_count = std::max(record.trial_count, 1U);
      record.task_trial_sequence = request_context.sequence;
    }
  }
}

void FaultIsolation::adopt_carried_state(BrainTime now, const RequestContext& request_context,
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
  if (const auto ended = ended_quarantine_durations_.extract(robot_key);
      ended && quarantine.duration == 0s) {
    quarantine = {.duration = ended.mapped(), .is_cleared = false};
  }
  const bool has_ended = !quarantine.is_cleared && now >= quarantine.end_time &&
                         (quarantine.task_hash == 0 || state.is_task_specific) &&
                         is_same_quarantine(state.quarantine_duration, quarantine.duration);
  if (state.quarantine_duration > 0s && !has_ended &&
      (now >= quarantine.end_time || (quarantine.task_hash != 0 && !state.is_task_specific))) {
    // The original has a higher sequence, so it replaces this copy if the leader relays it.
    quarantine = {.sequence = PlanSequence{quarantine.sequence.value + 1},
                  .task_hash = state.is_task_specific ? request_context.task_hash : 0,
                  .end_time = now + state.remaining_time,
                  .duration = std::max(state.quarantine_duration, quarantine.duration),
                  .cause = "this robot's input failed a trial on a previous owner",
                  .failed_task_hashes = quarantine.failed_task_hashes,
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

bool FaultIsolation::awaits_clearance(RobotKey robot_key) const {
  const auto entry = records_.find(robot_key);
  return entry != records_.end() && entry->second.trial_count > 0 &&
         !entry->second.quarantine.is_cleared;
}

bool FaultIsolation::is_suspect(const RequestContext& request_context) const {
  const RobotKey robot_key = request_context.robot_key;
  return awaits_clearance(robot_key) ||
         (get_trial_count(robot_key) > 0 && records_.at(robot_key).has_failed &&
          (request_context.task_hash != 0) == had_failed_trial_task_);
}

void FaultIsolation::handle_overdue_batch(BrainTime now, const WorkerBatch& batch) {
  for (const RequestContext& request_context : batch.request_contexts) {
    require_trials(now, request_context.robot_key, 1);
  }
}

void FaultIsolation::handle_finished_batch(BrainTime now, const WorkerBatch& batch,
                                           const Result<>& result,
                                           std::span<const InputFault> faults) {
  if (!result && batch.request_contexts.empty()) {
    handle_failed_calibration(now, batch);
  }
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request_context = batch.request_contexts[index];
    const auto entry = records_.find(request_context.robot_key);
    stall_rate_ *= 1 - kStallRateWeight;
    const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
    if (!result) {
      handle_failed_input(
          now, batch, request_context,
          {batch.duration + std::max(batch.restart_time, kMinRestartTime), result.error().message});
      if (batch.is_trial) {
        failed_trials_[batch.worker_index] = {request_context.robot_key, batch.start_time};
      }
    } else if (fault != faults.end() && fault->has_raised) {
      handle_failed_input(now, batch, request_context,
                          {batch.duration, fault->message, /*has_raised=*/true});
    } else if (batch.is_too_slow) {
      handle_slow_input(now, batch, request_context);
    } else if (entry != records_.end() && !batch.exceeds_limit &&
               !(batch.was_paused && batch.is_overdue)) {
      // A pause or a slowdown can explain a long batch, but does not show that its input is fast.
      handle_harmless_input(now, batch, request_context, entry->second);
    }
  }
}

void FaultIsolation::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  failed_worker_indices_.insert(worker_index);
  excuse_trial(now, worker_index);
}

void FaultIsolation::handle_failed_calibration(BrainTime now, const WorkerBatch& batch) {
  calibration_failure_time_ = now;
  const BrainTime start_time = batch.start_time - control_.horizon;
  for (auto& [robot_key, record] : records_) {
    if (record.shared_failure_time >= start_time) {
      record.shared_failure_time.reset();
      record.required_trial_count /= kTrialGrowthFactor;
      record.trial_count = std::min(record.trial_count, 1U);
    }
  }
  for (const auto& [worker_index, trial] : std::map(failed_trials_)) {
    if (trial.start_time >= start_time) {
      excuse_trial(now, worker_index);
    }
  }
}

void FaultIsolation::excuse_trial(BrainTime now, std::size_t worker_index) {
  const auto trial = failed_trials_.extract(worker_index);
  if (const auto entry = trial ? records_.find(trial.mapped().robot_key) : records_.end();
      entry != records_.end()) {
    Quarantine& quarantine = entry->second.quarantine;
    quarantine.limit_end_time(now);
    quarantine.duration /= 2;
    quarantine.recovery_time = std::min(quarantine.recovery_time, now);
    quarantine.failed_task_hashes.clear();
  }
}

void FaultIsolation::handle_worker_ready(BrainTime now, std::size_t worker_index) {
  extend_quarantines(now);
  failed_trials_.erase(worker_index);
  failed_worker_indices_.erase(worker_index);
}

void FaultIsolation::extend_quarantines(BrainTime now) {
  for (const auto& [worker_index, trial] : failed_trials_) {
    Quarantine& quarantine = records_[trial.robot_key].quarantine;
    if (now < quarantine.recovery_time) {
      quarantine.recovery_time = std::max(
          quarantine.recovery_time, trial.start_time + kRecoveryFactor * (now - trial.start_time));
    }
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
  record.has_failed = false;
  stall_rate_ += std::exchange(record.overrun_count, 0) > 0 ? kStallRateWeight : 0;
  if (record.trial_count > 0 && request_context.sequence > record.quarantine.sequence &&
      (batch.is_trial || now >= record.quarantine.end_time)) {
    const bool has_task = request_context.task_hash != 0;
    record.trial_count -= has_task || request_context.sequence > record.task_trial_sequence ? 1 : 0;
    if (!std::exchange(record.quarantine.is_cleared, true) ||
        (has_task && !record.quarantine.failed_task_hashes.empty())) {
      record.quarantine.clearance_time = now;
    }
    if (has_task) {
      record.needs_task_trial = false;
      record.quarantine.failed_task_hashes.clear();
    }
    record.quarantine.limit_end_time(now);
    if (record.quarantine.duration < 2 * get_period()) {
      record.quarantine.duration = {};
    }
  }
}

void FaultIsolation::handle_failed_input(BrainTime now, const WorkerBatch& batch,
                                         const RequestContext& request_context,
                                         const Failure& failure) {
  // A pause of the process can cause a timeout, but does not make a batch overdue.
  const bool has_failed_trial = batch.is_trial && get_trial_count(request_context.robot_key) > 0 &&
                                (!batch.was_paused || batch.is_overdue) &&
                                calibration_failure_time_ <= batch.start_time;
  std::uint32_t& required_count = records_[request_context.robot_key].required_trial_count;
  // Repeated restarts must not keep robots in trials, one of which the next restart would fail.
  const bool is_explained =
      !has_failed_trial && (failed_worker_indices_.contains(batch.worker_index) ||
                            calibration_failure_time_ > batch.start_time);
  if (!is_explained) {
    required_count = std::clamp(required_count * kTrialGrowthFactor, 1U, kMaxTrialCount);
  }
  Record& record =
      require_trials(now, request_context.robot_key, is_explained ? 1 : required_count);
  record.has_failed = true;
  record.needs_task_trial |= request_context.task_hash != 0;
  if (has_failed_trial) {
    start_quarantine(now, request_context, kFirstBackoffFactor, failure);
    if (!failure.has_raised) {
      record.quarantine.recovery_time = batch.start_time + kRecoveryFactor * failure.lost_time;
    }
  } else if (!is_explained) {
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
  start_quarantine(
      now, request_context, is_first ? 1 : kFirstBackoffFactor,
      {is_first ? 0ns : batch.duration, "the policy took " + std::to_string(batch.duration / 1ms) +
                                            " ms for this robot's input alone"});
}

void FaultIsolation::start_quarantine(BrainTime now, const RequestContext& request_context,
                                      std::uint32_t min_backoff_factor, const Failure& failure) {
  Record& record = records_[request_context.robot_key];
  clear_shared_failure(record);
  had_failed_trial_task_ = request_context.task_hash != 0;
  Quarantine& quarantine = record.quarantine;
  // An exception stops no worker, so a run of malformed tasks must not blame their robot.
  std::vector<std::uint64_t> failed_task_hashes = quarantine.failed_task_hashes;
  if (request_context.task_hash != 0 && !failure.has_raised &&
      failed_task_hashes.size() < kMaxFailedTaskCount &&
      std::ranges::count(failed_task_hashes, request_context.task_hash) == 0) {
    failed_task_hashes.push_back(request_context.task_hash);
  }
  const bool is_same_task = quarantine.task_hash == request_context.task_hash;
  // After consecutive failures with different tasks, the cause is not the task's payload.
  const bool is_task_specific =
      (quarantine.is_cleared || is_same_task) && failed_task_hashes.size() < kMaxFailedTaskCount;
  const Duration cost = std::max(failure.lost_time, get_period());
  // A clearance has ended the quarantine of another task early.
  const bool has_run_out = now >= quarantine.end_time &&
                           (!quarantine.is_cleared || is_same_task || quarantine.task_hash == 0);
  const Duration backoff = quarantine.duration * (has_run_out ? 2 : 1);
  const Duration duration =
      std::min(std::clamp<Duration>(backoff, cost * min_backoff_factor, cost * kMaxBackoffFactor),
               kMaxQuarantineDuration);
  quarantine = {.sequence = request_context.sequence,
                .task_hash = is_task_specific ? request_context.task_hash : 0,
                .end_time = now + duration,
                .duration = duration,
                .cause = shorten_cause(failure.cause),
                .failed_task_hashes = std::move(failed_task_hashes),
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
    const BrainTime report_end_time =
        std::max({quarantine.is_imposed_here ? quarantine.end_time : BrainTime::min(),
                  quarantine.recovery_time, quarantine.clearance_time});
    if (quarantine.sequence.value != 0 && get_site_id(robot_key) == site_id &&
        now < report_end_time + kEndedQuarantineLifetime) {
      proto::Quarantine& message = *report.add_quarantines();
      message.set_robot_id(get_robot_id(robot_key).value);
      message.set_sequence(quarantine.sequence.value);
      message.set_task_hash(quarantine.task_hash);
      set_remaining_time(now, quarantine.end_time, message);
      message.set_duration_ms(static_cast<std::uint32_t>(quarantine.duration / 1ms));
      message.set_cause(quarantine.cause);
      message.set_is_cleared(quarantine.is_cleared);
      message.mutable_failed_task_hashes()->Add(quarantine.failed_task_hashes.begin(),
                                                quarantine.failed_task_hashes.end());
      message.set_recovery_ms(
          static_cast<std::uint32_t>((std::max(quarantine.recovery_time, now) - now) / 1ms));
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
                    .failed_task_hashes = {message.failed_task_hashes().begin(),
                                           message.failed_task_hashes().end()},
                    .is_cleared = false};
      clear_shared_failure(require_trials(now, robot_key, message.is_cleared() ? 0 : 1));
    }
    if (message.sequence() == quarantine.sequence.value && message.is_cleared()) {
      quarantine.is_cleared = true;
      if (message.failed_task_hashes().empty()) {
        quarantine.failed_task_hashes.clear();
      }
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
    const bool is_old =
        now > std::max(record.failure_time, record.quarantine.end_time) + kRecordLifetime;
    if (is_old && !record.quarantine.is_cleared) {
      ended_quarantine_durations_[entry.first] = record.quarantine.duration;
    }
    return is_old;
  });
}

}  // namespace fleetbrain
