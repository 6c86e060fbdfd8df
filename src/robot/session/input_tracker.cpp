#include "robot/session/input_tracker.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {
namespace {

// The intervals between the probes of a previous owner while requests wait for it, and afterwards.
constexpr Duration kAwaitedProbeInterval = 15ms;
constexpr Duration kBackgroundProbeInterval = 100ms;
// Requests stop waiting for a previous owner once this many consecutive probes have no reply.
constexpr int kMaxLostProbeCount = 8;
// Longer than a brain's restart, after which its new process answers.
constexpr Duration kPreviousOwnerLifetime = 60s;
constexpr std::size_t kMaxPreviousOwnerCount = 4;
constexpr IsolationState kOneTrial{.trial_count = 1};

}  // namespace

IsolationState InputTracker::TimedState::decode_state(RobotTime now) const {
  IsolationState state = IsolationState::decode_bits(bits);
  if (state.remaining_time > 0s) {
    state.remaining_time -= std::min(state.remaining_time, now - time);
  }
  return state;
}

IsolationState InputTracker::Report::decode_final_state() const {
  const IsolationState state = IsolationState::decode_bits(state_bits);
  return status.progress() == proto::InputStatus::PROGRESS_LATE ? IsolationState{state.trial_count}
                                                                : state;
}

IsolationState InputTracker::get_state(RobotTime now) const {
  IsolationState state = owner_state_.decode_state(now);
  state.merge_with(relayed_state_.decode_state(now));
  return state;
}

void InputTracker::handle_message(RobotTime now, const proto::DownlinkMessage& message) {
  update_owner(now);
  const auto handle_reply = [&](const auto& reply, bool has_policy_run) {
    if (owner_ && owner_->brain_id == BrainId{reply.brain_id()} &&
        Epoch{reply.epoch()} < leases_.get_active_epoch()) {
      return;  // It would hide the reply under the current lease.
    }
    handle_report(now, {.brain_id = BrainId{reply.brain_id()},
                        .status = reply.schedule().input_status(),
                        .state_bits = reply.schedule().trial_count(),
                        .sequence = PlanSequence{reply.sequence()},
                        .has_policy_run = has_policy_run});
  };
  if (message.has_chunk()) {
    handle_reply(message.chunk(), !message.chunk().is_hold());
  } else if (message.has_go_local()) {
    handle_reply(message.go_local(),
                 message.go_local().reason() == proto::GoLocal::REASON_INPUT_REFUSED);
  } else if (const proto::ProbeReply& reply = message.probe_reply();
             reply.has_send_time_ns() && reply.send_time_ns() >= to_nanoseconds(now - horizon_)) {
    handle_report(now, {.brain_id = BrainId{reply.brain_id()},
                        .status = reply.input_status(),
                        .state_bits = reply.trial_count(),
                        .probe_time = RobotTime{Duration{reply.send_time_ns()}}});
  }
}

// Of two copies that both answer, one stays chosen. Otherwise each would refuse the other's trial.
bool InputTracker::is_other_copy(RobotTime now, std::uint32_t process_id) const {
  return owner_ && process_id != 0 && process_id == owner_->other_process_id &&
         now < owner_->reply_time + round_trip_ + kMaxRecoveryStep;
}

void InputTracker::handle_report(RobotTime now, const Report& report) {
  if (report.sequence > request_sequence_ || report.probe_time > now) {
    return;  // A reply to another copy of this robot.
  }
  const std::uint32_t process_id = report.status.process_id();
  if (const auto& standby = leases_.get_standby_grant();
      standby && standby->lease.brain_id == report.brain_id) {
    standby_process_ = {report.brain_id, process_id};
  }
  const auto previous = std::ranges::find_if(previous_owners_, [&](const Owner& owner) {
    return owner.is_process(report.brain_id, process_id);
  });
  if (owner_ && owner_->brain_id == report.brain_id &&
      (previous == previous_owners_.end() || process_id == 0)) {
    handle_owner_report(now, *owner_, report);
  } else if (previous != previous_owners_.end()) {
    handle_previous_report(now, *previous, report);
    if (previous->progress == proto::InputStatus::PROGRESS_FINISHED) {
      previous_owners_.erase(previous);
    }
  }
}

void InputTracker::handle_previous_report(RobotTime now, Owner& owner, const Report& report) {
  // A reply to a probe from before the move can show a failure, but not its absence.
  const bool is_current = update_progress(now, owner, report);
  if (!is_current && report.sequence != PlanSequence{}) {
    return;
  }
  const IsolationState state = report.decode_final_state();
  relay_state(now, state, state.trial_count > 0 && !std::exchange(owner.has_failed, true));
  // It seemed silent, but holds the input, and no other process has that yet.
  const bool is_only_holder = owner.request_sequence == request_sequence_ &&
                              report.status.progress() != proto::InputStatus::PROGRESS_FINISHED;
  if (is_current || is_only_holder) {
    owner.reply_time = now;
    owner.is_silent = false;
    owner.is_awaited |= is_only_holder || owner.provisional_state.bits != 0;
  }
}

void InputTracker::handle_owner_report(RobotTime now, Owner& owner, const Report& report) {
  const std::uint32_t process_id = report.status.process_id();
  if (is_other_copy(now, process_id)) {
    relay_state(now, report.decode_final_state());
    return;
  }
  if (report.sequence == replied_sequence_ && report.sequence != PlanSequence{} &&
      !owner.is_process(report.brain_id, process_id)) {
    owner.other_process_id = process_id;  // Both have answered one request.
  }
  const bool is_new_reply = report.sequence > replied_sequence_;
  if (!is_new_reply && report.probe_time <= replied_probe_time_) {
    return;
  }
  replied_probe_time_ = std::max(replied_probe_time_, report.probe_time);
  // The brain has restarted, or a second copy of it runs.
  if (!owner.is_process(report.brain_id, process_id)) {
    owner.is_silent = true;
    add_previous_owner(now, owner);
    owner.progress = proto::InputStatus::PROGRESS_FINISHED;
    owner.runs_trial = false;
    owner.provisional_state = {};
    owner.other_process_id = owner.process_id;
  }
  owner.reply_time = now;
  owner.process_id = process_id != 0 ? process_id : owner.process_id;
  update_progress(now, owner, report);
  replied_sequence_ = std::max(replied_sequence_, report.sequence);
  // A process can refuse a request before it has read the robot's state.
  if (report.has_policy_run || report.state_bits != 0) {
    // Only a result can lower the state.
    IsolationState state = report.decode_final_state();
    if (!report.has_policy_run &&
        report.status.progress() != proto::InputStatus::PROGRESS_FINISHED) {
      state.merge_with(owner_state_.decode_state(now));
    }
    owner_state_ = {state.encode_bits(), now};
    relayed_state_ = report.sequence > relay_sequence_ ? TimedState{} : relayed_state_;
  }
  if (report.has_policy_run) {
    has_policy_run_ = true;
    failure_count_ = 0;
    owner.provisional_state = {};
  } else if (report.status.progress() == proto::InputStatus::PROGRESS_TRIAL) {
    failure_count_ = std::max(failure_count_, 1U);  // It can have been on this process.
  }
  if (report.has_policy_run && !is_suspect()) {
    std::erase_if(previous_owners_,
                  [&](const Owner& other) { return other.request_sequence < report.sequence; });
  }
}

bool InputTracker::update_progress(RobotTime now, Owner& owner, const Report& report) {
  if (IsolationState state = IsolationState::decode_bits(report.state_bits);
      report.status.progress() == proto::InputStatus::PROGRESS_LATE && state.remaining_time > 0s) {
    state.merge_with(owner.provisional_state.decode_state(now));  // Replies can be reordered.
    owner.provisional_state = {state.encode_bits(), now};
  }
  if (report.sequence != owner.request_sequence && report.probe_time <= owner.min_probe_time) {
    return false;
  }
  owner.min_probe_time = std::max(owner.min_probe_time, report.probe_time);
  owner.progress = report.status.progress();
  owner.runs_trial = owner.progress == proto::InputStatus::PROGRESS_TRIAL;
  if (owner.progress == proto::InputStatus::PROGRESS_FINISHED) {
    owner.provisional_state = {};
  }
  return true;
}

void InputTracker::update_owner(RobotTime now) {
  const std::optional<HeldGrant>& grant = leases_.get_active_grant();
  if (!grant) {
    return;
  }
  const BrainId brain_id = grant->lease.brain_id;
  if (owner_ && owner_->brain_id == brain_id) {
    owner_->endpoint = grant->endpoint;
    owner_->is_silent = leases_.get_detector().is_owner_silent();
    return;
  }
  Owner next{.brain_id = brain_id,
             .endpoint = grant->endpoint,
             .process_id = standby_process_.first == brain_id ? standby_process_.second : 0};
  if (const auto previous = std::ranges::find(previous_owners_, brain_id, &Owner::brain_id);
      previous != previous_owners_.end()) {
    next = *previous;
    previous_owners_.erase(previous);
  }
  if (const std::optional<Owner> previous = std::exchange(owner_, next)) {
    add_previous_owner(now, *previous);
  }
}

void InputTracker::add_previous_owner(RobotTime now, Owner owner) {
  owner.is_awaited = !owner.is_silent || owner.provisional_state.bits != 0 ||
                     (is_suspect() && get_reply_timeout() <= kMaxRecoveryStep);
  const IsolationState state = get_state(now);
  owner_state_ = relayed_state_ = {};
  relay_state(now, state);
  if (owner.progress == proto::InputStatus::PROGRESS_FINISHED) {
    failure_count_ = std::max(failure_count_, is_suspect() ? 1U : 0U);
    return;
  }
  ++failure_count_;
  // One unknown result is an ordinary crash, after which a trial for each robot would overload the
  // standbys. With two, the next failure can be the third.
  if (!previous_owners_.empty()) {
    relay_state(now, kOneTrial);
  }
  if (previous_owners_.size() == kMaxPreviousOwnerCount) {
    previous_owners_.erase(previous_owners_.begin());
  }
  owner.departure_time = owner.reply_time = next_probe_time_ = now;
  owner.is_probed = false;
  owner.min_probe_time = now - 1ns;  // A probe withdraws a request that it overtakes.
  previous_owners_.push_back(owner);
}

void InputTracker::relay_state(RobotTime now, const IsolationState& state, bool is_new_failure) {
  if (IsolationState merged_state = get_state(now);
      merged_state.merge_with(state) || is_new_failure) {
    relayed_state_ = {merged_state.encode_bits(), now};
    relay_sequence_ = request_sequence_;
    ++relay_count_;
    has_new_failure_ |= is_new_failure;
  }
}

Duration InputTracker::get_reply_timeout() const {
  return round_trip_ + kMaxLostProbeCount * kAwaitedProbeInterval;
}

RobotTime InputTracker::get_wait_end(const Owner& owner) const {
  const RobotTime silence_time = owner.reply_time + get_reply_timeout();
  if (owner.provisional_state.bits != 0) {
    return silence_time;
  }
  if (owner.progress == proto::InputStatus::PROGRESS_LATE) {
    return owner.reply_time;
  }
  // The bound leaves time for the next owner's chunk, within the horizon and within P4's limit.
  const RobotTime end_time = owner.departure_time + std::min(horizon_ / 2, kRecoveryTimeLimit / 3);
  return std::min(silence_time, end_time + (owner.runs_trial ? kMaxFailoverTime : 0ns));
}

void InputTracker::handle_timeout(RobotTime now, Duration round_trip) {
  round_trip_ = round_trip;
  update_owner(now);
  for (Owner& owner : previous_owners_) {
    if (owner.is_awaited && now >= get_wait_end(owner)) {
      owner.is_awaited = false;
      // It has confirmed that it holds the input, and has no result: assume a failure.
      relay_state(now, owner.reply_time > owner.departure_time ? kOneTrial : IsolationState{});
      relay_state(now, std::exchange(owner.provisional_state, {}).decode_state(now));
    }
  }
  std::erase_if(previous_owners_, [&](const Owner& owner) {
    return now > owner.reply_time + kPreviousOwnerLifetime;
  });
  if (needs_probes() && now >= next_probe_time_) {
    send_probes(now);
  }
}

void InputTracker::send_probes(RobotTime now) {
  proto::UplinkMessage message;
  // Round 0 is none of the FailoverDetector's.
  message.mutable_probe()->set_probe_id(make_plan_sequence(leases_.get_boot_count(), 0).value);
  message.mutable_probe()->set_send_time_ns(to_nanoseconds(now));
  for (Owner& owner : previous_owners_) {
    owner.is_probed = true;
    message.mutable_probe()->set_withdrawn_sequence(owner.request_sequence.value);
    message_sender_.send_message(now, owner.endpoint, message, round_trip_);
  }
  next_probe_time_ = now + std::max(is_waiting() ? kAwaitedProbeInterval : kBackgroundProbeInterval,
                                    message_sender_.get_link().get_min_probe_interval());
}

bool InputTracker::is_waiting() const {
  return std::ranges::any_of(previous_owners_, &Owner::is_awaited);
}

bool InputTracker::needs_probes() const {
  return std::ranges::any_of(previous_owners_, [&](const Owner& owner) {
    return is_suspect() || owner.is_awaited || !owner.is_probed;
  });
}

RobotTime InputTracker::get_next_deadline() const {
  RobotTime deadline = needs_probes() ? next_probe_time_ : RobotTime::max();
  for (const Owner& owner : previous_owners_) {
    deadline = owner.is_awaited ? std::min(deadline, get_wait_end(owner)) : deadline;
  }
  return deadline;
}

void InputTracker::encode_request(RobotTime now, proto::ChunkRequest& request) const {
  request.set_trial_count(is_suspect() ? get_state(now).encode_bits() : 0);
  if (!request.is_failover() && !is_suspect()) {
    request.clear_trial_count();
  }
  // The result of the last request before a restart is unknown too.
  request.set_has_unknown_result(!previous_owners_.empty() ||
                                 (!has_policy_run_ && leases_.get_boot_count() > BootCount{1}));
  request.set_failure_count(is_suspect() ? failure_count_ : 0);
  request.set_relay_count(relayed_state_.bits != 0 ? relay_count_ : 0);
  request.set_trial_process_id(owner_ && is_suspect() ? owner_->process_id : 0);
  if (is_suspect() && request.trial_process_id() == 0) {
    request.clear_trial_process_id();
  }
}

void InputTracker::record_request(PlanSequence sequence, RobotTime delivery_time) {
  request_sequence_ = sequence;
  if (owner_) {
    owner_->request_sequence = sequence;
    owner_->min_probe_time = delivery_time;
    owner_->progress = proto::InputStatus::PROGRESS_PENDING;
  }
}

}  // namespace fleetbrain
