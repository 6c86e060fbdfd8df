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

Duration clamp_nanoseconds(std::int64_t nanoseconds, Duration max_value) {
  return std::clamp(Duration{nanoseconds}, 0ns, max_value);
}

}  // namespace

ChunkSession::ChunkSession(const SessionContext& context)
    : context_(context),
      demand_(context.options, context.shared, context.attempts),
      cycle_(from_seconds(1 / context.options.rate_hz), context.options.horizon),
      publisher_(context.options, context.shared),
      encoder_(context, publisher_),
      timing_(context.options.horizon, cycle_, publisher_, context.message_sender.get_link()),
      deliveries_(context, timing_, publisher_),
      results_(cycle_, timing_, context.leases.get_detector()),
      active_period_(cycle_.get_period()) {}

void ChunkSession::handle_timeout(RobotTime now) {
  const std::uint64_t scene_version = context_.shared.scene_version.load(std::memory_order_acquire);
  if (std::exchange(scene_version_, scene_version) != scene_version) {
    publisher_.handle_scene_change();
    timing_.require_request(now + kMaxRecoveryStep);
    cycle_.schedule_extra_request();
  }
  if (const Activity activity = demand_.get_activity();
      std::exchange(activity_, activity) == Activity::kIdle && activity == Activity::kActive) {
    cycle_.set_schedule({}, active_period_, std::nullopt);
    if (refusal_.get_reason() == Reason::REASON_SHED) {
      cycle_.suspend_until(now);
    }
    cycle_.schedule_extra_request();
  }
  // The observation can depend on the task, which the integrator gets from the next tick.
  if (const AttemptNumber attempt = context_.attempts.get_attempt();
      std::exchange(attempt_, attempt) != attempt && attempt != AttemptNumber{}) {
    cycle_.suspend_until(now + context_.options.tick_period);
    task_tick_count_ = context_.shared.tick_count + 2;
    task_deadline_ = now + context_.options.horizon / 2;
    cycle_.schedule_extra_request();
  }
  // A brain whose rate leaves no coverage to spare has no capacity for a second extra request.
  if (const AttemptNumber attempt = context_.attempts.get_permitted_attempt();
      std::exchange(permitted_attempt_, attempt) != attempt && attempt != AttemptNumber{} &&
      cycle_.get_periodic_time() > now + get_turnaround() && !timing_.is_coverage_critical()) {
    cycle_.schedule_extra_request();
  }
  cycle_.set_link_limits(get_link().get_min_period(activity_),
                         timing_.get_earliest_request_time(now, activity_));
  while (const std::optional<RobotTime> send_time = cycle_.poll_overdue_request(now)) {
    update_detector().suspect_owner(now);
    deliveries_.record_overdue_request(now, *send_time);
    // A retry waits for the reply to a probe, unless that takes longer than the computation.
    if (!is_request_fragmented_ && now >= timing_.get_failover_deadline() &&
        (now < publisher_.get_coverage_end() || timing_.is_route_long()) &&
        get_round_trip() > timing_.get_hold_time()) {
      schedule_retry(now);
    }
  }
  deliveries_.handle_timeout(now);
  if (timing_.is_next_start_outdated(now)) {
    cycle_.schedule_retry();
  }
  // A reply that has waited for a paused process is no sample, so the probes continue.
  if (context_.leases.get_active_grant() && !get_round_trips().has_sample()) {
    update_detector().suspect_owner(now);
  }
  if (can_send_request() && prepare_observation(now) &&
      (now >= cycle_.get_next_request_time() ||
       (is_waiting_for_tick_ && context_.shared.snapshots.fetch_value()))) {
    refusal_.record_send_result(send_request(now));
    prepare_observation(now);
  }
}

bool ChunkSession::prepare_observation(RobotTime now) {
  encoder_.get_references().select_owner(context_.leases.get_active_grant()->lease.brain_id);
  const UpcomingRequest request{
      omits_observation() ? RobotTime::max() : cycle_.get_next_request_time(),
      get_link().get_observation_budget(activity_),
      scene_version_,
      attempt_.value,
      now < task_deadline_ && context_.shared.tick_count < task_tick_count_,
      encoder_.get_references().get_encoding(),
      get_link().has_spare_airtime()};
  is_observation_ready_ =
      context_.environment.prepare_observation(now, request) || omits_observation();
  return is_observation_ready_;
}

RobotTime ChunkSession::get_next_deadline() const {
  const RobotTime deadline = can_send_request() && is_observation_ready_
                                 ? cycle_.get_next_request_time()
                                 : RobotTime::max();
  return std::min({deadline, cycle_.get_next_overdue_time(), deliveries_.get_next_deadline()});
}

PlanSequence ChunkSession::get_next_sequence() const {
  const PlanSequence first_sequence = make_plan_sequence(context_.leases.get_boot_count(), 0);
  return {std::max({cycle_.get_newest_sequence(), reserved_sequence_, first_sequence}).value + 1};
}

Result<> ChunkSession::send_request(RobotTime now) {
  const RobotOptions& options = context_.options;
  cycle_.start_period(now, timing_.get_hold_time());
  is_link_stalled_ = false;
  // scene_version_ was read before the snapshot and the sensors are, so neither is older than it.
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  is_waiting_for_tick_ = !snapshot.time || now - *snapshot.time > options.horizon / 2;
  if (is_waiting_for_tick_) {
    return Error{"compute_command is not being called with a finite joint state"};
  }
  const bool was_omitted = omits_observation();
  demand_.observe_motion(snapshot);
  activity_ = demand_.get_activity();
  if (was_omitted && !prepare_observation(now)) {
    cycle_.schedule_extra_request();
    return {};
  }
  if (is_request_fragmented_ && context_.leases.get_detector().is_owner_silent()) {
    return {};
  }
  if (get_link().is_stalled(now)) {
    is_link_stalled_ = true;
    update_detector().suspect_owner(now);
    return Error{"the access point has no airtime for this robot's requests"};
  }

  const HeldGrant& grant = *context_.leases.get_active_grant();
  ChunkHeader header{.sequence = get_next_sequence(),
                     .lease = grant.lease,
                     .observation_time = now,
                     .start_time = choose_earliest_start_time(now),
                     .expiry_time = now + options.horizon,
                     .scene_version = scene_version_,
                     .permitted_attempt = context_.attempts.get_permitted_attempt(),
                     .motion_lag = snapshot.motion_lag,
                     .attempt = context_.attempts.get_attempt()};
  // Shared by all cores of a thread, so that a request allocates nothing and a core stays small.
  thread_local proto::UplinkMessage message;
  proto::ChunkRequest& request = *message.mutable_chunk_request();
  encode_scheduling_fields(now, header.sequence, request);
  RETURN_IF_ERROR(encoder_.encode_request(
      header, snapshot, get_link().get_observation_budget(activity_), get_turnaround(), request));
  const CaptureTime capture =
      request.omits_observation() ? CaptureTime{} : context_.environment.get_capture_time(now);
  context_.timings.fill_chunk_request(snapshot, request);
  if (!context_.message_sender.send_message(
          now, grant.endpoint, message,
          std::min(Duration{request.max_delay_ns()}, get_period() + get_turnaround()),
          get_period())) {
    return Error{"request of " + std::to_string(message.ByteSizeLong()) +
                 " bytes exceeds the limit of " + std::to_string(kMaxMessageBytes)};
  }
  is_request_fragmented_ = static_cast<std::size_t>(message.GetCachedSize()) >=
                           kMinMtuPacketBytes - kPacketOverheadBytes;
  if (const Duration gap = publisher_.get_policy_state().record_request(request, get_period());
      gap > 0ns) {
    cycle_.suspend_until(now + gap);
  }
  ++context_.counters.request_count;
  timing_.record_request();
  deliveries_.record_request(now);
  const RobotTime overdue_time =
      now + timing_.choose_reply_timeout(now, is_request_fragmented_, request.omits_observation()) +
      get_link().get_pacing_time(message.GetCachedSize());
  // A request without a reply supersedes an older refusal.
  if (cycle_.add_request({header, activity_, overdue_time, capture}) > newest_replied_sequence_) {
    clear_refusal();
  }
  return {};
}

RobotTime ChunkSession::choose_earliest_start_time(RobotTime now) const {
  const Duration min_delay = is_failover_ ? 0ns : get_link().get_min_start_delay(activity_);
  return std::max(now + get_round_trips().get_likely_round_trip(),
                  std::min(now + min_delay, publisher_.get_coverage_end()));
}

// A lost chunk is not worth resending at the active rate, if the next one is soon and in time.
PlanSequence ChunkSession::get_awaited_sequence(RobotTime now) const {
  const PlanSequence sequence{newest_replied_sequence_.value + 1};
  const bool is_needed = timing_.is_loss_costly(Activity::kActive, active_period_) ||
                         cycle_.get_period() > active_period_ ||
                         cycle_.get_periodic_time() > now + get_turnaround();
  return sequence <= cycle_.get_newest_sequence() && is_needed ? sequence : PlanSequence{};
}

void ChunkSession::encode_scheduling_fields(RobotTime now, PlanSequence sequence,
                                            proto::ChunkRequest& request) {
  results_.encode_request(now, request);
  request.set_activity(demand_.encode_activity());
  request.set_omits_observation(omits_observation());
  request.set_min_period_ns(get_link().get_min_period(activity_).count());
  const bool is_loss_costly = timing_.is_loss_costly(activity_, active_period_);
  // Every later chunk continues the one that restarts the chain.
  const bool has_dropped_chunk =
      newest_received_sequence_ > publisher_.get_newest_header().sequence;
  const bool needs_copy =
      is_failover_ || (!get_link().get_path().is_brain_at_packet_limit() &&
                       timing_.needs_chunk_copy(now, activity_, has_dropped_chunk));
  request.set_extra_reply_count(
      std::max<int>(get_link().get_copy_count(is_loss_costly) - 1, needs_copy));
  const Duration round_trip =
      std::max(get_round_trips().get_likely_round_trip() - get_link().get_drained_delay(),
               get_round_trips().get_min_round_trip() + get_link().get_queueing_allowance() / 2);
  request.set_round_trip_ns(round_trip.count());
  request.set_extra_margin_us(
      static_cast<std::uint32_t>((timing_.get_margin() - round_trip) / 1us));
  request.set_has_dropped_chunk(has_dropped_chunk);
  request.set_dropped_chunk_gap(has_dropped_chunk ? sequence.value - newest_received_sequence_.value
                                                  : 0);
  request.set_is_failover(is_failover_);
  request.set_trial_count(context_.leases.get_detector().get_trial_count());
  if (!is_failover_ && request.trial_count() == 0) {
    request.clear_trial_count();
  }
}

void ChunkSession::clear_refusal() {
  if (refusal_.clear_reply()) {
    newest_reply_time_ = {};
  }
}

std::optional<PendingRequest> ChunkSession::claim_request(const auto& reply) {
  return cycle_.claim_request(PlanSequence{reply.sequence()},
                              {Epoch{reply.epoch()}, BrainId{reply.brain_id()}},
                              context_.shared.adopted_epoch.load(std::memory_order_acquire));
}

void ChunkSession::handle_chunk(RobotTime now, const proto::Chunk& message) {
  std::optional<PendingRequest> request = claim_request(message);
  if (!request) {
    const Epoch adopted_epoch = context_.shared.adopted_epoch.load(std::memory_order_acquire);
    context_.counters.fenced_chunk_count += Epoch{message.epoch()} < adopted_epoch ? 1 : 0;
    return;
  }
  ChunkHeader& header = request->header;
  newest_received_sequence_ = std::max(newest_received_sequence_, header.sequence);
  const Duration delay = clamp_nanoseconds(message.start_delay_ns(), context_.options.horizon);
  header.lease = {Epoch{message.epoch()}, BrainId{message.brain_id()}};
  header.start_time = header.observation_time + delay;
  header.trimmed_time = clamp_nanoseconds(message.trimmed_ns(), delay);
  const Result<bool> result = accept_chunk(now, header, message);
  context_.timings.record_chunk(now, header, request->capture, message, result && *result);
  if (!accept_schedule(now, *request, message.schedule())) {
    return;
  }
  // A brain stamps no start that has passed, so a late chunk is the link's fault.
  const bool is_late = header.start_time < now;
  update_detector().handle_reply(now, !result && !is_late, message.schedule());
  deliveries_.handle_reply(now, is_late);
  results_.record_reply(/*has_chunk=*/true);
  refusal_.record_chunk_result(result ? Result<>() : result.error());
  is_held_ = message.is_hold();
  cycle_.suspend_until(now);
  // The chunks of the requests in flight continue the late one, so none of them ends a fallback.
  if (is_late && timing_.is_in_fallback(now) && get_link().has_spare_airtime()) {
    cycle_.schedule_retry();
  }
  if (!result || !*result) {
    schedule_retry(now);
    return;
  }
  start_delay_ = delay;
  is_failover_ = false;
  cycle_.reset_backoff();
}

Result<bool> ChunkSession::accept_chunk(RobotTime now, const ChunkHeader& header,
                                        const proto::Chunk& message) {
  RobotCounters& counters = context_.counters;
  if (now > header.start_time) {
    ++counters.late_chunk_count;
    return Error{"chunk arrived " + std::to_string((now - header.start_time) / 1us) +
                 " us after its start time"};
  }
  if (header.start_time >= header.expiry_time) {
    ++counters.late_chunk_count;
    return Error{"chunk starts after its expiry"};
  }
  Result<bool> result = publisher_.publish_chunk(header, message, scene_version_);
  if (result) {
    ++(*result ? counters.accepted_chunk_count : counters.dropped_chunk_count);
  } else {
    ++counters.invalid_chunk_count;
  }
  return result;
}

void ChunkSession::handle_go_local(RobotTime now, const proto::GoLocal& message) {
  const std::optional<PendingRequest> request = claim_request(message);
  if (!request) {
    return;
  }
  ++context_.counters.go_local_count;
  const Reason::Reason reason = message.reason();
  if (!accept_schedule(now, *request, message.schedule())) {
    return;
  }
  FailoverDetector& detector = update_detector();
  detector.handle_reply(now, is_owner_failure(message), message.schedule());
  deliveries_.handle_reply(now, /*is_late=*/message.is_link_fault());
  results_.record_reply(/*has_chunk=*/false);
  if (reason == Reason::REASON_DRAINING || reason == Reason::REASON_INVALID_GRANT) {
    detector.request_handover(now, proto::RequestSchedule::HANDOVER_REQUIRED);
  }
  is_held_ = false;
  cycle_.suspend_until(now + clamp_nanoseconds(message.retry_after_ns(), kMaxRetryDelay));
  publisher_.get_policy_state().handle_go_local(now, message);
  refusal_.record_go_local(message, context_.options.joints);
  if (reason != Reason::REASON_SHED || message.retry_after_ns() > 0) {
    schedule_retry(now);
  }
}

bool ChunkSession::accept_schedule(RobotTime now, const PendingRequest& request,
                                   const proto::RequestSchedule& schedule) {
  const ChunkHeader& header = request.header;
  const RobotTime send_time = header.observation_time + 1us * schedule.reply_delay_us();
  encoder_.get_references().record_reply(now, header.lease.brain_id, header.observation_time,
                                         schedule);
  if (header.lease.epoch != context_.leases.get_active_epoch() ||
      header.sequence < newest_replied_sequence_ || timing_.is_overtaken(now, send_time)) {
    results_.record_late_reply(header.sequence, schedule);
    return false;
  }
  newest_replied_sequence_ = header.sequence;
  newest_reply_time_ = now;
  cycle_.cancel_timeouts(header.sequence);
  if (!schedule.has_reply_delay_us()) {
    refusal_.record_outdated_owner();
    update_detector().request_handover(now, proto::RequestSchedule::HANDOVER_REQUIRED);
    return false;
  }

  const RobotOptions& options = context_.options;
  const auto read_period = [&](std::int64_t nanoseconds) {
    return std::max(clamp_nanoseconds(nanoseconds, options.horizon), options.tick_period);
  };
  active_period_ = read_period(schedule.active_period_ns());
  // The schedule of an idle request does not apply after an activation.
  if (request.activity == Activity::kActive || activity_ == Activity::kIdle) {
    const RobotTime next_time = header.observation_time + read_period(schedule.next_request_ns());
    cycle_.set_schedule(header.sequence, read_period(schedule.period_ns()),
                        schedule.has_next_request_ns() ? std::optional(next_time) : std::nullopt);
  }
  add_round_trip(now, now - send_time);
  timing_.record_reply(Duration{schedule.expected_hold_time_ns()});
  return true;
}

void ChunkSession::add_round_trip(RobotTime now, Duration round_trip) {
  if (!context_.message_sender.is_reading_backlog(now)) {
    timing_.add_round_trip(now, round_trip);
  }
}

void ChunkSession::handle_invitation(RobotTime now, const proto::Invitation& message) {
  if (Epoch{message.epoch()} == context_.leases.get_active_epoch()) {
    cycle_.accept_invitation(
        RobotTime{Duration{message.observation_time_ns()}},
        now - get_round_trips().get_min_round_trip(),
        message.has_request_counter() ? std::optional(message.request_counter()) : std::nullopt);
  }
}

void ChunkSession::handle_probe_reply(RobotTime now, proto::ProbeReply message) {
  const RobotTime send_time{Duration{message.send_time_ns()}};
  encoder_.get_references().record_reply(now, BrainId{message.brain_id()}, send_time, message);
  if (message.has_send_time_ns() && timing_.is_overtaken(now, send_time)) {
    return;
  }
  if (message.has_send_time_ns() && timing_.record_probe_reply(now, send_time)) {
    add_round_trip(now, now - send_time);
  }
  const bool is_outdated = !message.has_planned_hold_time_ms();
  if (is_outdated || timing_.is_stall_critical(now, message)) {
    message.set_can_serve(false);
  }
  // An attempt keeps its model version, unless the owner leaves the arm without a chunk.
  if (now < publisher_.get_newest_expiry_time() && !refusal_.is_refused() &&
      context_.timings.get_tracer().would_change_version(message.model_version_hash())) {
    message.set_has_capacity(false);
  }
  deliveries_.handle_probe_reply(now);
  message.set_has_capacity(deliveries_.accepts_standby(
      now, message, cycle_.get_newest_sequence() > newest_replied_sequence_));
  const bool was_owner_silent = update_detector().is_owner_silent();
  const bool was_leaving = update_detector().get_state() == FailoverDetector::State::kLeaving;
  const GrantManager::Change change = context_.leases.handle_probe_reply(now, message);
  if (change == GrantManager::Change::kNewOwner ||
      (change == GrantManager::Change::kNewOwnerAfterFailover && was_leaving &&
       !was_owner_silent)) {
    results_.await_result(newest_replied_sequence_);
  }
  if (const auto& grant = context_.leases.get_active_grant();
      grant && grant->lease.brain_id.value == message.brain_id()) {
    results_.record_probe_reply(message, newest_replied_sequence_);
    if (is_outdated) {
      refusal_.record_outdated_owner();
    }
  }
  if (change != GrantManager::Change::kOwnerReplied) {
    handle_lease_change(now, change);
    return;
  }
  deliveries_.handle_owner_probe_reply(now, message, was_owner_silent, newest_received_sequence_);
  // The owner lacks a request that the probe cannot have overtaken, so the retry need not wait.
  if (!is_request_fragmented_) {
    cycle_.cancel_lost_requests(send_time - (get_round_trips().get_likely_round_trip() -
                                             get_round_trips().get_min_round_trip()),
                                PlanSequence{message.pending_sequence()});
  }
  if (!cycle_.restart_timeout(PlanSequence{message.pending_sequence()},
                              now + timing_.choose_pending_timeout(now))) {
    schedule_retry(now);
  }
}

void ChunkSession::handle_lease_change(RobotTime now, GrantManager::Change change) {
  using Change = GrantManager::Change;
  if (change != Change::kNewOwner && change != Change::kNewOwnerAfterFailover) {
    return;
  }
  context_.counters.owner_change_count += cycle_.get_newest_sequence() != PlanSequence{} ? 1 : 0;
  clear_refusal();
  is_failover_ = deliveries_.handle_owner_change(now) || change == Change::kNewOwnerAfterFailover;
  if (is_failover_) {
    timing_.require_request(now);
  }
  cycle_.cancel_timeouts(cycle_.get_newest_sequence());
  cycle_.suspend_until(now);
  cycle_.schedule_extra_request();
  if (!can_send_request()) {
    update_detector().suspect_owner(now);
  }
}

void ChunkSession::handle_interface_failover(RobotTime now) {
  deliveries_.handle_interface_change(now);
  context_.leases.handle_interface_change();
  timing_.require_request(now);
  cycle_.cancel_timeouts(cycle_.get_newest_sequence());
  cycle_.schedule_extra_request();
  // The owner may have failed too, or may hold a chunk that the old interface has lost.
  if (context_.leases.get_active_grant()) {
    update_detector().suspect_owner(now);
  }
}

// An idle robot, and one whose link limits its rate, retries only to stay covered.
void ChunkSession::schedule_retry(RobotTime now) {
  const bool has_failed =
      cycle_.get_next_overdue_time() == RobotTime::max() &&
      (publisher_.get_newest_header().sequence != cycle_.get_newest_sequence() ||
       publisher_.get_coverage_end() <= now);
  const bool is_urgent = cycle_.get_period() <= active_period_ || timing_.is_coverage_critical();
  if (has_failed && is_urgent) {
    cycle_.schedule_retry();
  }
}

FailoverDetector& ChunkSession::update_detector() {
  FailoverDetector& detector = context_.leases.get_detector();
  detector.set_timing(timing_.get_detector_timing());
  return detector;
}

bool ChunkSession::needs_new_boot() const {
  return cycle_.get_newest_sequence() >
         make_plan_sequence(context_.leases.get_boot_count(), kSequenceCounterLimit);
}

}  // namespace fleetbrain
