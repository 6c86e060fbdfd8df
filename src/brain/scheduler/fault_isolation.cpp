#include "brain/scheduler/fault_isolation.h"

#include <algorithm>

namespace fleetbrain {
namespace {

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
// A task that has stopped a worker waits this many times as long as that worker was down.
constexpr int kRecoveryFactor = 2;
// An input can send SIGTERM too, so only this many of a robot's consecutive batches are excused.
constexpr std::uint32_t kMaxInterruptionCount = 2;

}  // namespace

const InputRecord& FaultIsolation::get_record(RobotKey robot_key) const {
  static const InputRecord kTrustedRecord;
  const auto entry = records_.find(robot_key);
  return entry != records_.end() ? entry->second : kTrustedRecord;
}

void FaultIsolation::adopt_state(BrainTime now, const RequestContext& request, bool is_new_lease,
                                 bool is_failover) {
  // The robot has passed its trial on the old version.
  if (is_new_lease && request.isolation_bits == 0 && excuses_trial(request)) {
    records_.erase(request.robot_key);
  }
  // Later requests repeat this brain's own state, unless it has restarted and then received a
  // delayed request first.
  if (const IsolationState carried = IsolationState::decode_bits(request.isolation_bits);
      records_.contains(request.robot_key)
          ? is_new_lease
          : carried.quarantine_duration > 0s || carried.token.process_number != 0 ||
                (is_new_lease && carried.trial_count > 0)) {
    InputRecord& record = records_[request.robot_key];
    record.adopt_quarantine(now, carried, request.task_hash);
    record.has_failed_proven_model = carried.trial_count > 0 && !carried.is_from_canary;
    // A robot moves by choice only while it awaits no trial.
    const bool is_lost = carried.token.process_number != 0 &&
                         (is_failover || carried.token.epoch == request.epoch.value % 8);
    record.has_failed_trial = carried.token.has_failed_trial != 0 || is_lost;
    // A round trip for a token could cost the robots of a hung brain their coverage.
    record.needs_token =
        record.has_failed_trial || (request.coverage == 0ns && record.trial_count > 0);
  }
  if (const InputRecord& known = get_record(request.robot_key);
      request.task_hash != 0 &&
      (known.task_trial_sequence || !known.quarantine.failed_task_hashes.empty())) {
    InputRecord& record = records_[request.robot_key];
    record.require_trials(record.failure_time, 1);
    record.task_trial_sequence = request.sequence;
  }
}

bool FaultIsolation::require_trial(BrainTime now, const RequestContext& request) {
  if (!is_excusing_) {
    records_[request.robot_key].require_trials(now, 1);
  }
  return !is_excusing_;
}

TrialPermission FaultIsolation::announce_trial(BrainTime now, const RequestContext& request) {
  const IsolationState carried_state = IsolationState::decode_bits(request.isolation_bits);
  if (is_quarantined(now, request.robot_key)) {
    records_[request.robot_key].quarantine.has_announced_trial = true;
    return carried_state.remaining_time > 0s && !carried_state.is_task_specific
               ? TrialPermission::kGranted
               : TrialPermission::kMissing;
  }
  const TrialToken own = get_state(now, request.robot_key, request.epoch, false).token;
  const TrialToken carried = carried_state.token;
  if (own.process_number == 0 || own == carried) {
    return TrialPermission::kGranted;
  }
  return carried.process_number != 0 && carried.process_number != own.process_number &&
                 carried.epoch == own.epoch
             ? TrialPermission::kOtherProcess
             : TrialPermission::kMissing;
}

std::optional<FaultIsolation::Refusal> FaultIsolation::find_refusal(
    BrainTime now, const RequestContext& request_context) const {
  const Quarantine& quarantine = get_record(request_context.robot_key).quarantine;
  // The cause may be the task's payload, so a request with another task_hash gets a trial.
  if (now >= quarantine.end_time ||
      (quarantine.task_hash != 0 && quarantine.task_hash != request_context.task_hash)) {
    return std::nullopt;
  }
  return Refusal{std::min(quarantine.end_time - now, kMaxRetryTime), quarantine.cause};
}

IsolationState FaultIsolation::get_state(BrainTime now, RobotKey robot_key,
                                         std::optional<Epoch> epoch, bool is_running) const {
  const InputRecord& record = get_record(robot_key);
  const Quarantine& quarantine = record.quarantine;
  IsolationState state{
      .trial_count = record.trial_count,
      .is_from_canary = record.trial_count > 0 && is_excusing_ && !record.has_failed_proven_model};
  if (record.state == InputState::kQuarantined) {
    state = {record.trial_count, quarantine.task_hash != 0 && !quarantine.has_announced_trial,
             std::max(quarantine.end_time, now) - now, quarantine.duration};
  }
  state.token.has_failed_trial = record.has_failed_trial;
  if (epoch && state.remaining_time == 0s &&
      (record.needs_token || is_running || record.state == InputState::kQuarantined)) {
    state.token.epoch = epoch->value & 7;
    state.token.process_number = process_number_ & 63;
  }
  return state;
}

bool FaultIsolation::is_input_at_fault(const RequestContext& request) const {
  const InputRecord& record = get_record(request.robot_key);
  return record.state == InputState::kQuarantined ||
         record.quarantine.sequence >= request.sequence ||
         (record.state != InputState::kTrusted && record.has_failed_proven_model);
}

bool FaultIsolation::is_suspect(const RequestContext& request_context) const {
  const InputState state = get_record(request_context.robot_key).state;
  return state == InputState::kQuarantined ||
         (state == InputState::kSuspected &&
          (request_context.task_hash != 0) == had_failed_trial_task_);
}

void FaultIsolation::handle_overdue_batch(BrainTime now, const WorkerBatch& batch) {
  for (const RequestContext& request_context : batch.request_contexts) {
    records_[request_context.robot_key].require_trials(now, 1);
    records_[request_context.robot_key].needs_token = true;
  }
}

void FaultIsolation::handle_finished_batch(BrainTime now, const FinishedBatch& batch,
                                           const Result<>& result,
                                           std::span<const InputFault> faults) {
  if (!result && batch.kind == BatchKind::kCalibration) {
    // A known good input has failed, so the failures around that time were the policy's.
    calibration_failure_time_ = now;
    excuse_failures(now, [&](const Blame& blame) {
      return blame.batch_start_time >= batch.start_time - control_.horizon;
    });
  }
  for (std::size_t index = 0; index < batch.request_contexts.size(); ++index) {
    const RequestContext& request = batch.request_contexts[index];
    stall_rate_ *= 1 - kStallRateWeight;
    const auto fault = std::ranges::find(faults, index, &InputFault::input_index);
    if (!result || (fault != faults.end() && fault->has_raised)) {
      handle_failed_input(now, batch, request, result ? fault->message : result.error().message);
    } else if (batch.is_too_slow()) {
      handle_slow_input(now, batch, request);
    } else if (batch.verdict == BatchVerdict::kInconclusive &&
               batch.start_time + batch.duration > batch.late_time) {
      records_[request.robot_key].require_trials(now, 1);
    } else if (const auto entry = records_.find(request.robot_key);
               entry != records_.end() && batch.verdict == BatchVerdict::kTimely) {
      InputRecord& record = entry->second;
      stall_rate_ += record.overrun_count > 0 ? kStallRateWeight : 0;
      record.record_success(now, request, batch.is_trial());
      // The quarantine of a first slow trial starts no backoff.
      if (record.state != InputState::kQuarantined &&
          record.quarantine.duration < 2 * get_period()) {
        record.quarantine.duration = {};
      }
    }
  }
}

void FaultIsolation::handle_failed_input(BrainTime now, const FinishedBatch& batch,
                                         const RequestContext& request, const std::string& cause) {
  InputRecord& record = records_[request.robot_key];
  const bool is_trial = batch.is_trial() && record.state != InputState::kTrusted;
  const bool is_excused =
      (is_excusing_ && !is_input_at_fault(request)) ||
      calibration_failure_time_ > batch.start_time ||
      (batch.verdict == BatchVerdict::kInterrupted &&
       (record.record_interruption(request) <= kMaxInterruptionCount || !is_trial));
  record.record_failure(now, request, /*is_blamed=*/!is_excused);
  if (is_excused) {
    return;
  }
  if (!is_trial) {
    record.blame = {batch.start_time};
    return;
  }
  const Duration lost_time =
      batch.duration + (batch.has_failed() ? std::max(batch.restart_time, kMinRestartTime) : 0ns);
  start_quarantine(now, request, lost_time, cause, /*has_raised=*/!batch.has_failed());
  if (batch.has_failed()) {
    record.quarantine.recovery_time = batch.start_time + kRecoveryFactor * lost_time;
    record.blame = {batch.start_time, batch.worker_index};
  }
}

void FaultIsolation::handle_slow_input(BrainTime now, const FinishedBatch& batch,
                                       const RequestContext& request) {
  InputRecord& record = records_[request.robot_key];
  record.require_trials(now, 1);
  // Policies stall by themselves, so a few overruns with usable chunks are no reason for trials.
  const double max_stall_count =
      std::log(kFalseTrialRate) / std::log(std::max(stall_rate_, kFalseTrialRate));
  if (++record.overrun_count <= max_stall_count && batch.verdict == BatchVerdict::kSlow &&
      record.state != InputState::kQuarantined) {
    if (!batch.is_trial()) {
      record.end_trial();
    }
    return;
  }
  record.needs_token = true;
  if (batch.kind == BatchKind::kTimedTrial && (!is_excusing_ || is_input_at_fault(request))) {
    // Two consecutive stalls also fail a timed trial, so the first quarantine lasts one period.
    const bool is_first = !record.has_failed_trial && record.quarantine.duration == 0s;
    start_quarantine(now, request, is_first ? 0ns : batch.duration,
                     "the policy took " + std::to_string(batch.duration / 1ms) +
                         " ms for this robot's input alone",
                     /*has_raised=*/false);
    record.has_failed_trial = is_first;
  }
}

void FaultIsolation::start_quarantine(BrainTime now, const RequestContext& request,
                                      Duration lost_time, const std::string& cause,
                                      bool has_raised) {
  InputRecord& record = records_[request.robot_key];
  excuse_batch_members(now, record);
  had_failed_trial_task_ = request.task_hash != 0;
  const Duration cost = std::max(lost_time, get_period());
  record.start_quarantine(now, request, cost, cost * (lost_time > 0ns ? kFirstBackoffFactor : 1),
                          has_raised);
  record.quarantine.cause = shorten_cause(cause);
  record.quarantine.model_version_hash = model_version_hash_;
  environment_.observe_quarantine({get_site_id(request.robot_key), get_robot_id(request.robot_key),
                                   record.quarantine.duration, record.quarantine.cause});
}

void FaultIsolation::excuse_failures(BrainTime now,
                                     const std::function<bool(const Blame&)>& is_excused) {
  for (auto& [robot_key, record] : records_) {
    if (record.blame && is_excused(*record.blame)) {
      record.excuse_failure(now);
    }
  }
}

void FaultIsolation::excuse_batch_members(BrainTime now, InputRecord& culprit) {
  if (const std::optional<Blame> shared = std::exchange(culprit.blame, std::nullopt)) {
    excuse_failures(now, [&](const Blame& blame) {
      return !blame.stopped_worker_index && blame.batch_start_time == shared->batch_start_time;
    });
  }
}

void FaultIsolation::handle_worker_failure(BrainTime now, std::size_t worker_index) {
  excuse_failures(now,
                  [&](const Blame& blame) { return blame.stopped_worker_index == worker_index; });
}

void FaultIsolation::extend_quarantines(BrainTime now, const WorkerPool& workers) {
  for (auto& [robot_key, record] : records_) {
    if (!record.blame || !record.blame->stopped_worker_index) {
      continue;
    }
    Quarantine& quarantine = record.quarantine;
    const Duration lost_time = now - record.blame->batch_start_time;
    if (now < quarantine.recovery_time) {
      quarantine.recovery_time =
          std::max(quarantine.recovery_time, now + (kRecoveryFactor - 1) * lost_time);
    }
    const Duration duration = std::min(kFirstBackoffFactor * lost_time, kMaxQuarantineDuration);
    if (now < quarantine.end_time && duration > quarantine.duration) {
      quarantine.end_time += duration - std::exchange(quarantine.duration, duration);
    }
    if (workers.get_state(*record.blame->stopped_worker_index) != WorkerState::kDown) {
      record.blame.reset();
    }
  }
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
      record.encode_quarantine(now, message);
    }
  }
}

void FaultIsolation::merge_quarantines(BrainTime now, SiteId site_id,
                                       const proto::LoadReportReply& reply) {
  for (const proto::Quarantine& message : reply.quarantines()) {
    InputRecord& record = records_[make_robot_key(site_id, RobotId{message.robot_id()})];
    if (message.sequence() > record.quarantine.sequence.value) {
      excuse_batch_members(now, record);
    }
    record.merge_quarantine(now, message);
  }
}

std::size_t FaultIsolation::count_quarantines(BrainTime now) const {
  return std::ranges::count_if(records_, [&](const auto& entry) {
    return entry.second.quarantine.is_imposed_here && now < entry.second.quarantine.end_time;
  });
}

// A robot that has passed no trial since its quarantine may still carry that, however long ago.
void FaultIsolation::erase_old_records(BrainTime now) {
  std::erase_if(records_, [&](const auto& entry) {
    const InputRecord& record = entry.second;
    return record.state != InputState::kQuarantined &&
           now > std::max(record.failure_time, record.quarantine.end_time) + kRecordLifetime;
  });
}

}  // namespace fleetbrain
