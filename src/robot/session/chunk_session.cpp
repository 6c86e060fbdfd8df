#include "robot/session/chunk_session.h"

#include <algorithm>

#include "protocol/refusal.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using Reason = proto::GoLocal;

// Bounds what a faulty brain can ask for.
constexpr Duration kMaxRetryDelay = 5s;
constexpr std::uint32_t kSequenceCounterLimit = 0xF000'0000;

Duration clamp_nanoseconds(std::int64_t nanoseconds, Duration min_value, Duration max_value) {
  return std::clamp(Duration{nanoseconds}, min_value, max_value);
}

}  // namespace

ChunkSession::ChunkSession(const SessionContext& context, double phase_fraction)
    : context_(context),
      demand_(context.options, context.shared, context.attempts),
      pacer_(from_seconds(1 / context.options.rate_hz),
             from_seconds(phase_fraction / context.options.rate_hz)),
      delay_estimator_(pacer_.get_period(), context.options.horizon),
      encoder_(context),
      publisher_(context.options, context.shared) {}

void ChunkSession::handle_timeout(RobotTime now) {
  const std::uint64_t scene_version = context_.shared.scene_version.load(std::memory_order_acquire);
  if (std::exchange(scene_version_, scene_version) != scene_version) {
    publisher_.handle_scene_change();
    pacer_.schedule_extra_request();
  }
  while (const auto request = pending_requests_.poll_overdue_request(now)) {
    advance_next_request(request->header);
    context_.leases.get_detector().handle_overdue_request(now, request->header.observation_time);
  }
  if (context_.leases.get_active_grant() &&
      (now >= pacer_.get_next_request_time() ||
       (is_waiting_for_tick_ && context_.shared.snapshots.fetch_value()))) {
    refusal_.record_send_result(send_request(now));
  }
}

// Replaces the running chunk sooner after a miss. A saturated owner would refuse the early request.
void ChunkSession::advance_next_request(const ChunkHeader& missed_request) {
  const bool is_rate_reduced = pacer_.get_period() > from_seconds(1 / context_.options.rate_hz);
  const bool is_first_miss =
      missed_request.sequence.value == publisher_.get_newest_sequence().value + 1;
  if (!is_rate_reduced &&
      (is_first_miss || publisher_.get_coverage_end() < missed_request.start_time) &&
      missed_request.sequence == newest_sequence_ &&
      !context_.leases.get_detector().should_probe_owner()) {
    pacer_.advance_next_request();
    advanced_sequence_.value = newest_sequence_.value + 1;
  }
}

RobotTime ChunkSession::get_next_deadline() const {
  const RobotTime deadline =
      context_.leases.get_active_grant() ? pacer_.get_next_request_time() : RobotTime::max();
  return std::min(deadline, pending_requests_.get_next_deadline());
}

Result<> ChunkSession::send_request(RobotTime now) {
  const RobotOptions& options = context_.options;
  pacer_.record_request(now);
  // scene_version_ was read before the snapshot and the sensors are, so neither is older than it.
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  is_waiting_for_tick_ = !snapshot.time || now - *snapshot.time > options.horizon / 2;
  if (is_waiting_for_tick_) {
    return Error{"compute_command is not being called with a finite joint state"};
  }
  demand_.observe_motion(snapshot);
  if (is_request_fragmented_ && context_.leases.get_detector().is_owner_silent()) {
    return {};
  }

  const HeldGrant& grant = *context_.leases.get_active_grant();
  const Duration coverage =
      now < publisher_.get_gap_end() ? Duration{} : publisher_.get_coverage_end() - now;
  const Duration delay = delay_estimator_.choose_delay(coverage, pacer_.get_period());
  context_.leases.get_detector().set_fallback(coverage <= 0ns);
  newest_sequence_ =
      std::max(newest_sequence_, make_plan_sequence(context_.leases.get_boot_count(), 0));
  ++newest_sequence_.value;
  ChunkHeader header{newest_sequence_,
                     grant.lease,
                     now,
                     now + delay,
                     now + options.horizon,
                     scene_version_,
                     context_.attempts.get_permitted_attempt(),
                     snapshot.motion_lag};
  // Shared by all cores of a thread, so that a request allocates nothing and a core stays small.
  thread_local proto::UplinkMessage message;
  proto::ChunkRequest& request = *message.mutable_chunk_request();
  encode_scheduling_fields(header, request);
  RETURN_IF_ERROR(
      encoder_.encode_request(header, snapshot, demand_.get_observation_budget(), request));
  if (!context_.message_sender.send_message(now, grant.endpoint, message, delay)) {
    return Error{"request of " + std::to_string(message.ByteSizeLong()) +
                 " bytes exceeds the limit of " + std::to_string(kMaxMessageBytes)};
  }
  is_request_fragmented_ = static_cast<std::size_t>(message.GetCachedSize()) > kMaxPacketBytes;
  ++context_.counters.request_count;
  // A request without a reply supersedes an older refusal.
  if (pending_requests_.erase_requests_before(now - options.horizon) > newest_replied_sequence_) {
    clear_refusal();
  }
  pending_requests_.add_request(
      {header, now + std::min(delay, delay_estimator_.get_overdue_timeout())});
  return {};
}

void ChunkSession::encode_scheduling_fields(const ChunkHeader& header,
                                            proto::ChunkRequest& request) const {
  const RobotTime now = header.observation_time;
  request.set_activity(demand_.encode_activity());
  request.set_coverage_ns(std::max(publisher_.get_coverage_end() - now, Duration{}).count());
  request.set_round_trip_ns(delay_estimator_.choose_round_trip(header.start_time - now).count());
  request.set_is_failover(is_failover_);
  request.set_trial_count(context_.leases.get_detector().get_trial_count());
  if (!is_failover_ && request.trial_count() == 0) {
    request.clear_trial_count();
  }
  request.set_chunk_gap(header.sequence.value - publisher_.get_newest_sequence().value);
}

void ChunkSession::clear_refusal() {
  if (refusal_.clear_reply()) {
    newest_reply_time_ = {};
  }
}

std::optional<ChunkHeader> ChunkSession::claim_request(PlanSequence sequence,
                                                       const Lease& claimed_lease) {
  const std::optional<PendingRequest> request = pending_requests_.claim_request(
      sequence, claimed_lease, context_.shared.adopted_epoch.load(std::memory_order_acquire));
  return request ? std::optional(request->header) : std::nullopt;
}

void ChunkSession::handle_chunk(RobotTime now, const proto::Chunk& message) {
  const Lease claimed_lease{Epoch{message.epoch()}, BrainId{message.brain_id()}};
  std::optional<ChunkHeader> header =
      claim_request(PlanSequence{message.sequence()}, claimed_lease);
  if (!header) {
    const Epoch adopted_epoch = context_.shared.adopted_epoch.load(std::memory_order_acquire);
    context_.counters.fenced_chunk_count += claimed_lease.epoch < adopted_epoch ? 1 : 0;
    return;
  }
  header->lease = claimed_lease;
  delay_estimator_.add_turnaround(now - header->observation_time);
  Result<> result;
  if (now > header->start_time) {
    ++context_.counters.late_chunk_count;
    delay_estimator_.handle_missed_deadline(header->start_time - header->observation_time);
    result = Error{"chunk arrived " + std::to_string((now - header->start_time) / 1us) +
                   " us after its start time"};
  } else {
    result = publisher_.publish_chunk(*header, message.trajectory(), scene_version_);
    ++(result ? context_.counters.accepted_chunk_count : context_.counters.invalid_chunk_count);
  }
  if (accept_schedule(now, *header, message.schedule(), /*has_failed=*/!result)) {
    pacer_.suspend_until({});
    // A chunk with a shorter delay can end the fallback sooner.
    if (result && now + delay_estimator_.get_recent_delay() < publisher_.get_gap_end()) {
      pacer_.schedule_extra_request();
    }
    is_failover_ = is_failover_ && !result;
    refusal_.record_chunk_result(result);
  }
}

void ChunkSession::handle_go_local(RobotTime now, const proto::GoLocal& message) {
  const std::optional<ChunkHeader> header = claim_request(
      PlanSequence{message.sequence()}, {Epoch{message.epoch()}, BrainId{message.brain_id()}});
  if (!header) {
    return;
  }
  ++context_.counters.go_local_count;
  const Reason::Reason reason = message.reason();
  // An advanced request has probably met the same stall as the one before it.
  if (reason == Reason::REASON_DEADLINE && header->sequence == advanced_sequence_ &&
      publisher_.get_coverage_end() >= header->start_time) {
    return;
  }
  const bool requires_handover =
      reason == Reason::REASON_DRAINING || reason == Reason::REASON_INVALID_GRANT;
  if (!accept_schedule(now, *header, message.schedule(), is_owner_failure(message))) {
    return;
  }
  if (reason == Reason::REASON_DEADLINE) {
    delay_estimator_.handle_missed_deadline(header->start_time - header->observation_time);
  } else if (reason == Reason::REASON_SHED || reason == Reason::REASON_POLICY_FAILURE ||
             is_input_fault(reason)) {
    delay_estimator_.handle_refusal();
  }
  if (requires_handover) {
    context_.leases.get_detector().request_handover(now, proto::RequestSchedule::HANDOVER_REQUIRED);
  }
  pacer_.suspend_until(now + clamp_nanoseconds(message.retry_after_ns(), {}, kMaxRetryDelay));
  refusal_.record_go_local(message, context_.options.joints);
}

bool ChunkSession::accept_schedule(RobotTime now, const ChunkHeader& request,
                                   const proto::RequestSchedule& schedule, bool has_failed) {
  if (request.lease.epoch != context_.leases.get_active_epoch() ||
      request.sequence < newest_replied_sequence_) {
    return false;
  }
  newest_replied_sequence_ = request.sequence;
  newest_reply_time_ = now;
  pending_requests_.cancel_timeouts(request.sequence);
  const RobotOptions& options = context_.options;
  const Duration turnaround = now - request.observation_time;
  delay_estimator_.add_round_trip(turnaround -
                                  clamp_nanoseconds(schedule.hold_time_ns(), {}, turnaround));
  delay_estimator_.set_expected_hold_time(
      clamp_nanoseconds(schedule.expected_hold_time_ns(), {}, options.horizon));
  if (schedule.period_ns() > 0) {
    pacer_.set_period(
        clamp_nanoseconds(schedule.period_ns(), options.tick_period, options.horizon));
  }
  if (schedule.has_phase_ns()) {
    pacer_.set_grid_origin(request.observation_time +
                           Duration{schedule.phase_ns()} % pacer_.get_period());
  }
  FailoverDetector& detector = context_.leases.get_detector();
  detector.set_trial_count(schedule.trial_count());
  detector.handle_reply(has_failed, schedule.load());
  detector.request_handover(now, schedule.handover());
  return true;
}

void ChunkSession::handle_lease_change(RobotTime now, GrantManager::Change change) {
  using Change = GrantManager::Change;
  if (change == Change::kOwnerReplied && is_coverage_short(now)) {
    pacer_.schedule_extra_request();
  }
  if (change != Change::kNewOwner && change != Change::kNewOwnerAfterFailover) {
    return;
  }
  context_.counters.owner_change_count += newest_sequence_ != PlanSequence{} ? 1 : 0;
  delay_estimator_.handle_owner_change();
  clear_refusal();
  is_failover_ = change == Change::kNewOwnerAfterFailover;
  pending_requests_.cancel_timeouts(newest_sequence_);
  pacer_.suspend_until({});
  pacer_.schedule_extra_request();
}

// Coverage is short if the next periodic request would be the last one in time to extend it, and
// no request has been sent since the owner became reachable.
bool ChunkSession::is_coverage_short(RobotTime now) const {
  const PendingRequest* newest = pending_requests_.get_newest_request();
  const bool has_recent_request =
      newest != nullptr && newest->is_awaited &&
      now - newest->header.observation_time <= delay_estimator_.get_round_trip();
  return !has_recent_request && publisher_.get_coverage_end() < pacer_.get_next_request_time() +
                                                                    delay_estimator_.get_delay() +
                                                                    pacer_.get_period() / 2;
}

SessionState ChunkSession::get_state(RobotTime now) const {
  // The wait for the first chunk of a new scene is not a loss of cloud control.
  const bool is_refused = refusal_.is_refused();
  const bool is_served = publisher_.get_newest_sequence() != PlanSequence{} && !is_refused &&
                         now < newest_reply_time_ + 2 * pacer_.get_period();
  if (now < publisher_.get_coverage_end() || is_served) {
    return SessionState::kCloud;
  }
  if (is_refused && !context_.leases.get_detector().is_owner_silent()) {
    return SessionState::kRefused;
  }
  return newest_replied_sequence_ == PlanSequence{} ? SessionState::kStarting
                                                    : SessionState::kNoReply;
}

bool ChunkSession::needs_new_boot() const {
  return newest_sequence_ >
         make_plan_sequence(context_.leases.get_boot_count(), kSequenceCounterLimit);
}

}  // namespace fleetbrain
