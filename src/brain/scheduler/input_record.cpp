#include "brain/scheduler/input_record.h"

#include <algorithm>

namespace fleetbrain {
namespace {

// An input that fails only sometimes can pass one trial, so each further failure requires more.
constexpr std::uint32_t kTrialGrowthFactor = 8;
constexpr std::uint32_t kMaxTrialCount = 64;
constexpr std::uint32_t kMaxBackoffFactor = 128;
// Two bad tasks in a row can reach a healthy robot. This many failed tasks blame the robot.
constexpr std::size_t kMaxFailedTaskCount = 3;

}  // namespace

void InputRecord::require_trials(BrainTime now, std::uint32_t count) {
  failure_time = now;
  trial_count = std::clamp(count, trial_count, kMaxTrialCount);
  state = trial_count > 0 ? std::max(state, InputState::kOnTrial) : state;
}

void InputRecord::end_trial() {
  needs_token = false;
  state = --trial_count > 0 ? InputState::kOnTrial : InputState::kTrusted;
}

std::uint32_t InputRecord::record_interruption(const RequestContext& request) {
  const bool has_later_chunk = request.plan_sequence > interrupted_sequence;
  interrupted_sequence = request.sequence;
  return interruption_count = has_later_chunk ? 1 : interruption_count + 1;
}

void InputRecord::record_failure(BrainTime now, const RequestContext& request, bool is_blamed) {
  if (is_blamed) {
    required_trial_count =
        std::clamp(required_trial_count * kTrialGrowthFactor, 1U, kMaxTrialCount);
  }
  require_trials(now, is_blamed ? required_trial_count : 1);
  state = std::max(state, InputState::kSuspected);
  needs_token = true;
  if (request.task_hash != 0 && !task_trial_sequence) {
    task_trial_sequence = request.sequence;
  }
}

void InputRecord::record_success(BrainTime now, const RequestContext& request, bool is_trial) {
  overrun_count = interruption_count = 0;
  if (state == InputState::kTrusted || request.sequence <= quarantine.sequence ||
      (!is_trial && now < quarantine.end_time)) {
    return;
  }
  const bool has_task = request.task_hash != 0;
  if (state == InputState::kQuarantined || (has_task && !quarantine.failed_task_hashes.empty())) {
    quarantine.clearance_time = now;
  }
  quarantine.end_time = std::min(quarantine.end_time, now);
  state = InputState::kOnTrial;
  needs_token = has_failed_trial = has_failed_proven_model = false;
  if (has_task) {
    task_trial_sequence.reset();
    quarantine.failed_task_hashes.clear();
  }
  if (request.sequence > task_trial_sequence) {
    end_trial();
  }
}

void InputRecord::excuse_failure(BrainTime now) {
  if (std::exchange(blame, std::nullopt).value_or(Blame{}).stopped_worker_index) {
    quarantine.end_time = std::min(quarantine.end_time, now);
    quarantine.recovery_time = std::min(quarantine.recovery_time, now);
    quarantine.duration /= 2;
    quarantine.failed_task_hashes.clear();
  }
  required_trial_count /= kTrialGrowthFactor;
  trial_count = std::min(trial_count, 1U);
}

void InputRecord::start_quarantine(BrainTime now, const RequestContext& request, Duration cost,
                                   Duration min_duration, bool has_raised) {
  // An exception stops no worker, so a run of malformed tasks must not blame their robot.
  std::vector<std::uint64_t> task_hashes = quarantine.failed_task_hashes;
  if (request.task_hash != 0 && !has_raised && task_hashes.size() < kMaxFailedTaskCount &&
      std::ranges::count(task_hashes, request.task_hash) == 0) {
    task_hashes.push_back(request.task_hash);
  }
  const bool was_cleared =
      std::exchange(state, InputState::kQuarantined) != InputState::kQuarantined;
  has_failed_trial = false;
  const bool is_same_task = quarantine.task_hash == request.task_hash;
  // After consecutive failures with different tasks, the cause is not the task's payload.
  const bool is_task_specific =
      (was_cleared || is_same_task) && task_hashes.size() < kMaxFailedTaskCount;
  // A clearance has ended the quarantine of another task early.
  const bool has_run_out =
      now >= quarantine.end_time && (!was_cleared || is_same_task || quarantine.task_hash == 0);
  const Duration duration =
      std::min({std::max(quarantine.duration * (has_run_out ? 2 : 1), min_duration),
                cost * kMaxBackoffFactor, kMaxQuarantineDuration});
  quarantine = {.sequence = request.sequence,
                .task_hash = is_task_specific ? request.task_hash : 0,
                .end_time = now + duration,
                .duration = duration,
                .failed_task_hashes = std::move(task_hashes),
                .is_imposed_here = true};
}

void InputRecord::adopt_quarantine(BrainTime now, const IsolationState& carried,
                                   std::uint64_t task_hash) {
  // A robot does not age what it carries, so after an outage it can carry a quarantine that has
  // ended. It may have missed an extension, and the next quarantine is twice as long.
  const Duration known_duration = quarantine.duration + quarantine.duration / 50;
  const bool is_known = state == InputState::kQuarantined &&
                        2 * carried.quarantine_duration > known_duration &&
                        carried.quarantine_duration <= known_duration;
  const bool is_wider = quarantine.task_hash != 0 && !carried.is_task_specific;
  if (carried.quarantine_duration > 0s && (is_wider || (now >= quarantine.end_time && !is_known))) {
    // The original has a higher sequence, so it replaces this copy if the leader relays it.
    quarantine = {.sequence = PlanSequence{quarantine.sequence.value + 1},
                  .task_hash = carried.is_task_specific ? task_hash : 0,
                  .end_time = now + carried.remaining_time,
                  .duration = std::max(carried.quarantine_duration, quarantine.duration),
                  .cause = "this robot's input failed a trial on a previous owner",
                  .failed_task_hashes = quarantine.failed_task_hashes};
    state = InputState::kQuarantined;
  }
  require_trials(now, std::max(carried.trial_count, state == InputState::kQuarantined ? 1U : 0U));
  // A new leader, and so an operator, must see the quarantine even if the previous owner is down.
  quarantine.is_imposed_here |= now < quarantine.end_time;
}

void InputRecord::merge_quarantine(BrainTime now, const proto::Quarantine& message) {
  const Duration duration = message.duration_ms() * 1ms;
  if (message.sequence() < quarantine.sequence.value) {
    return;
  }
  if (message.sequence() == quarantine.sequence.value) {
    quarantine.end_time =
        merge_end_time(now, quarantine.end_time, quarantine.duration / 1ms, message);
    quarantine.duration = std::max(quarantine.duration, now < quarantine.end_time ? duration : 0ns);
  } else {
    const auto& task_hashes = message.failed_task_hashes();
    quarantine = {.sequence = PlanSequence{message.sequence()},
                  .task_hash = message.task_hash(),
                  .end_time = get_end_time(now, message),
                  .duration = duration,
                  .cause = message.cause(),
                  .model_version_hash = message.model_version_hash(),
                  .failed_task_hashes = {task_hashes.begin(), task_hashes.end()}};
    require_trials(now, message.is_cleared() ? 0 : 1);
    state = InputState::kQuarantined;
  }
  if (message.is_cleared() && state == InputState::kQuarantined) {
    state = trial_count > 0 ? InputState::kOnTrial : InputState::kTrusted;
  }
  if (message.is_cleared() && message.failed_task_hashes().empty()) {
    quarantine.failed_task_hashes.clear();
  }
}

void InputRecord::encode_quarantine(BrainTime now, proto::Quarantine& message) const {
  message.set_sequence(quarantine.sequence.value);
  message.set_task_hash(quarantine.task_hash);
  set_remaining_time(now, quarantine.end_time, message);
  message.set_duration_ms(static_cast<std::uint32_t>(quarantine.duration / 1ms));
  message.set_cause(quarantine.cause);
  message.set_model_version_hash(quarantine.model_version_hash);
  message.set_is_cleared(state != InputState::kQuarantined);
  message.mutable_failed_task_hashes()->Add(quarantine.failed_task_hashes.begin(),
                                            quarantine.failed_task_hashes.end());
  message.set_recovery_ms(
      static_cast<std::uint32_t>((std::max(quarantine.recovery_time, now) - now) / 1ms));
}

}  // namespace fleetbrain
