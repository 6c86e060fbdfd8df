#include "robot/session/chunk_session.h"

#include <algorithm>

#include "protocol/refusal.h"
#include "robot/session/continuity_check.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using Reason = proto::GoLocal;

// Bounds what a faulty brain can ask for.
constexpr Duration kMaxRetryDelay = 5s;
// Coverage is short unless it leaves one start delay each for the next periodic request, a retry
// and a failover.
constexpr int kReservedDelayCount = 3;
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
      publisher_(context.options, context.shared),
      active_period_(pacer_.get_period()) {}

void ChunkSession::handle_timeout(RobotTime now) {
  const std::uint64_t scene_version = context_.shared.scene_version.load(std::memory_order_acquire);
  if (std::exchange(scene_version_, scene_version) != scene_version) {
    handle_scene_change(now);
  }
  if (const Activity activity = demand_.get_activity();
      std::exchange(activity_, activity) == Activity::kIdle && activity == Activity::kActive) {
    handle_activation(now);
  }
  pacer_.set_min_period(get_link().get_min_period(activity_));
  while (const auto request = pending_requests_.poll_overdue_request(now)) {
    update_detector(now).handle_overdue_request(now, request->header.observation_time,
                                                is_request_fragmented_);
    // A retry waits for the reply to a probe, unless that round trip alone would cause fallback.
    const Duration spare_time = publisher_.get_coverage_end() - now - delay_estimator_.get_delay();
    if (!is_request_fragmented_ && spare_time >= 0ns &&
        spare_time < delay_estimator_.get_round_trip()) {
      schedule_retry(now);
    }
  }
  if (can_send_request() && prepare_observation(now) &&
      (now >= pacer_.get_next_request_time() ||
       (is_waiting_for_tick_ && context_.shared.snapshots.fetch_value()))) {
    refusal_.record_send_result(send_request(now));
    prepare_observation(now);
  }
}

bool ChunkSession::prepare_observation(RobotTime now) {
  is_observation_ready_ = context_.environment.prepare_observation(
      now, {pacer_.get_next_request_time(), get_link().get_observation_budget(activity_),
            scene_version_});
  return is_observation_ready_;
}

// The arm holds for the whole delay of the next request. Up to half of the announced hold time is
// the wait for a worker. A probe costs one round trip, and halves that wait on average.
void ChunkSession::handle_scene_change(RobotTime now) {
  publisher_.handle_scene_change();
  const Duration round_trip = delay_estimator_.get_round_trip() + kSchedulingSlack;
  const bool should_probe = context_.leases.get_active_grant() &&
                            delay_estimator_.get_hold_time(/*is_scheduled=*/false) / 4 > round_trip;
  if (should_probe) {
    update_detector(now).suspect_owner(now);
  }
  pacer_.reset_backoff();
  pacer_.schedule_extra_request(should_probe ? now + round_trip : now);
}

void ChunkSession::handle_activation(RobotTime now) {
  pacer_.set_period(active_period_);
  if (refusal_.get_reason() == Reason::REASON_SHED) {
    pacer_.suspend_until({});
  }
  pacer_.schedule_extra_request(now);
}

RobotTime ChunkSession::get_next_deadline() const {
  const RobotTime deadline = can_send_request() && is_observation_ready_
                                 ? pacer_.get_next_request_time()
                                 : RobotTime::max();
  return std::min(deadline, pending_requests_.get_next_deadline());
}

Result<> ChunkSession::send_request(RobotTime now) {
  const RobotOptions& options = context_.options;
  const Duration lateness = now - pacer_.get_periodic_time();
  const bool is_scheduled =
      lateness >= 0ns && lateness <= kSchedulingSlack && !pacer_.is_link_limited();
  pacer_.record_request(now);
  // scene_version_ was read before the snapshot and the sensors are, so neither is older than it.
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  is_waiting_for_tick_ = !snapshot.time || now - *snapshot.time > options.horizon / 2;
  if (is_waiting_for_tick_) {
    return Error{"compute_command is not being called with a finite joint state"};
  }
  demand_.observe_motion(snapshot);
  activity_ = demand_.get_activity();
  if (is_request_fragmented_ && context_.leases.get_detector().is_owner_silent()) {
    return {};
  }
  if (!get_link().admits_request(now, activity_)) {
    update_detector(now).suspect_owner(now);
    return Error{"the access point has no airtime for this robot's requests"};
  }

  PendingRequest pending = create_request(now, snapshot, is_scheduled);
  ChunkHeader& header = pending.header;
  // Shared by all cores of a thread, so that a request allocates nothing and a core stays small.
  thread_local proto::UplinkMessage message;
  proto::ChunkRequest& request = *message.mutable_chunk_request();
  encode_scheduling_fields(pending, request);
  RETURN_IF_ERROR(encoder_.encode_request(header, snapshot,
                                          get_link().get_observation_budget(activity_), request));
  if (!context_.message_sender.send_message(now, context_.leases.get_active_grant()->endpoint,
                                            message, header.start_time - now)) {
    return Error{"request of " + std::to_string(message.ByteSizeLong()) +
                 " bytes exceeds the limit of " + std::to_string(kMaxMessageBytes)};
  }
  is_request_fragmented_ = static_cast<std::size_t>(message.GetCachedSize()) >=
                           kMinMtuPacketBytes - kPacketOverheadBytes;
  ++context_.counters.request_count;
  // A request without a reply supersedes an older refusal.
  if (pending_requests_.erase_requests_before(now - options.horizon) > newest_replied_sequence_) {
    clear_refusal();
  }
  if (pending_requests_.contains_start_time(now, RobotTime::max())) {
    pending.start_state = copy_final_state(request.committed_motion());
  }
  // A periodic request would replace this one in the owner's queue, with a later start.
  if (!is_scheduled) {
    pacer_.skip_until(now + std::min(pending.hold_time, pacer_.get_period()));
  }
  if (is_coverage_short() && !is_request_fragmented_ &&
      delay_estimator_.get_round_trips().get_minimum() > 2 * pacer_.get_period()) {
    context_.leases.get_detector().schedule_paired_probe(pending.overdue_time);
  }
  pending_requests_.add_request(std::move(pending));
  return {};
}

PendingRequest ChunkSession::create_request(RobotTime now, const MotionSnapshot& snapshot,
                                            bool is_scheduled) {
  const Duration horizon = context_.options.horizon;
  const Duration hold_time = get_hold_time(now, is_scheduled);
  Duration coverage = publisher_.get_coverage(now);
  delay_estimator_.set_covered(coverage > 0ns);
  if (coverage > 0ns && pending_requests_.is_chunk_awaited(scene_version_)) {
    coverage += pacer_.get_period();
  }
  // While requests miss their deadlines, the assumed hold time grows with the duration of the
  // failure. It reaches any true hold time within as long again.
  const Duration backoff =
      std::min(now - failure_time_.value_or(now), std::min(horizon, kRecoveryTimeLimit / 2) / 2);
  // A queue can be newer than the round trips that the estimator knows.
  const Duration queue_margin =
      std::max(delay_estimator_.get_round_trips().get_minimum() +
                   get_link().get_queueing_allowance() - delay_estimator_.get_round_trip(),
               0ns);
  const Duration delay = delay_estimator_.choose_delay(hold_time + queue_margin, coverage, backoff);
  newest_sequence_ =
      std::max(newest_sequence_, make_plan_sequence(context_.leases.get_boot_count(), 0));
  ++newest_sequence_.value;
  return {.header = {newest_sequence_, context_.leases.get_active_grant()->lease, now, now + delay,
                     now + horizon, scene_version_, context_.attempts.get_permitted_attempt(),
                     snapshot.motion_lag},
          .hold_time = hold_time,
          .overdue_time = now + delay_estimator_.choose_overdue_timeout(
                                    hold_time + get_link().get_queueing_allowance(), delay),
          .activity = activity_,
          .base_sequence = publisher_.get_base_sequence()};
}

void ChunkSession::encode_scheduling_fields(const PendingRequest& pending,
                                            proto::ChunkRequest& request) const {
  const ChunkHeader& header = pending.header;
  const RobotTime now = header.observation_time;
  request.set_activity(demand_.encode_activity());
  request.set_min_period_ns(get_link().get_min_period(activity_).count());
  request.set_extra_reply_count(get_link().get_reply_copy_count() - 1);
  request.set_coverage_ns(std::max(publisher_.get_coverage_end() - now, Duration{}).count());
  const Duration round_trip =
      delay_estimator_.choose_round_trip(pending.hold_time, header.start_time - now);
  request.set_round_trip_ns(std::max(round_trip, get_link().get_queueing_allowance() / 2).count());
  request.set_is_failover(is_failover_);
  request.set_trial_count(context_.leases.get_detector().get_trial_count());
  if (!is_failover_ && request.trial_count() == 0) {
    request.clear_trial_count();
  }
  request.set_chunk_gap(header.sequence.value - publisher_.get_splice_floor().value);
}

void ChunkSession::clear_refusal() {
  if (refusal_.clear_reply()) {
    newest_reply_time_ = {};
  }
}

std::optional<PendingRequest> ChunkSession::claim_request(const auto& reply) {
  return pending_requests_.claim_request(
      PlanSequence{reply.sequence()}, {Epoch{reply.epoch()}, BrainId{reply.brain_id()}},
      context_.shared.adopted_epoch.load(std::memory_order_acquire));
}

void ChunkSession::handle_chunk(RobotTime now, const proto::Chunk& message) {
  std::optional<PendingRequest> request = claim_request(message);
  if (!request) {
    const Epoch adopted_epoch = context_.shared.adopted_epoch.load(std::memory_order_acquire);
    context_.counters.fenced_chunk_count += Epoch{message.epoch()} < adopted_epoch ? 1 : 0;
    return;
  }
  request->header.lease = {Epoch{message.epoch()}, BrainId{message.brain_id()}};
  const Result<> result = accept_chunk(now, *request, message.trajectory());
  if (!accept_schedule(now, *request, message.schedule())) {
    return;
  }
  // A brain sends no chunk after its deadline, so a late chunk is the link's fault.
  const bool is_invalid = !result && now <= request->header.start_time;
  update_detector(now).handle_reply(now, is_invalid, message.schedule());
  refusal_.record_chunk_result(result);
  pacer_.suspend_until({});
  if (!result) {
    if (is_coverage_short()) {
      schedule_retry(now);
    }
    return;
  }
  is_failover_ = false;
  failure_time_.reset();
  pacer_.reset_backoff();
  // A request with a shorter delay can end the fallback before this chunk starts.
  const Duration delay =
      delay_estimator_.choose_delay(delay_estimator_.get_hold_time(/*is_scheduled=*/false), {});
  if (now + delay + pacer_.get_min_gap() < publisher_.get_gap_end() &&
      !pending_requests_.contains_start_time(now, now + delay)) {
    pacer_.schedule_extra_request(now);
  }
}

Result<> ChunkSession::accept_chunk(RobotTime now, const PendingRequest& request,
                                    const proto::Trajectory& trajectory) {
  const ChunkHeader& header = request.header;
  if (now > header.start_time) {
    ++context_.counters.late_chunk_count;
    return Error{"chunk arrived " + std::to_string((now - header.start_time) / 1us) +
                 " us after its start time"};
  }
  Result<> result = publisher_.publish_chunk(request, trajectory, scene_version_);
  // The brain would splice each dropped chunk into the next one.
  if (publisher_.needs_splice_floor()) {
    publisher_.set_splice_floor(newest_sequence_);
    pacer_.schedule_extra_request(now);
  }
  ++(result ? context_.counters.accepted_chunk_count : context_.counters.invalid_chunk_count);
  return result;
}

void ChunkSession::handle_go_local(RobotTime now, const proto::GoLocal& message) {
  const std::optional<PendingRequest> request = claim_request(message);
  if (!request) {
    return;
  }
  ++context_.counters.go_local_count;
  const Reason::Reason reason = message.reason();
  const bool has_failed = is_owner_failure(message);
  if (!accept_schedule(now, *request, message.schedule())) {
    return;
  }
  // A brain with slots refuses a request for a full one, and names another. A longer delay would
  // only postpone that chunk's start.
  const bool is_slot_full = reason == Reason::REASON_DEADLINE && !message.is_link_fault() &&
                            message.schedule().unscheduled_wait_ns() > 0 &&
                            now < request->header.start_time;
  if ((has_failed || reason == Reason::REASON_DEADLINE) && !is_slot_full && !failure_time_) {
    failure_time_ = now;
  }
  FailoverDetector& detector = update_detector(now);
  detector.handle_reply(now, has_failed, message.schedule());
  if (reason == Reason::REASON_DRAINING || reason == Reason::REASON_INVALID_GRANT) {
    detector.request_handover(now, proto::RequestSchedule::HANDOVER_REQUIRED);
  }
  pacer_.suspend_until(now + clamp_nanoseconds(message.retry_after_ns(), {}, kMaxRetryDelay));
  refusal_.record_go_local(message, context_.options.joints);
  const bool is_transient = reason == Reason::REASON_DEADLINE ||
                            reason == Reason::REASON_POLICY_FAILURE || message.retry_after_ns() > 0;
  if (is_transient && is_coverage_short()) {
    schedule_retry(now);
  }
}

bool ChunkSession::accept_schedule(RobotTime now, const PendingRequest& request,
                                   const proto::RequestSchedule& schedule) {
  const ChunkHeader& header = request.header;
  if (header.lease.epoch != context_.leases.get_active_epoch() ||
      header.sequence < newest_replied_sequence_) {
    return false;
  }
  newest_replied_sequence_ = header.sequence;
  newest_reply_time_ = now;
  pending_requests_.cancel_timeouts(header.sequence);

  const RobotOptions& options = context_.options;
  const auto read_duration = [&](std::int64_t nanoseconds) {
    return clamp_nanoseconds(nanoseconds, {}, options.horizon);
  };
  if (schedule.active_period_ns() > 0) {
    active_period_ = std::max(read_duration(schedule.active_period_ns()), options.tick_period);
  }
  // The schedule of an idle request does not apply after an activation.
  if (request.activity == Activity::kActive || activity_ == Activity::kIdle) {
    if (schedule.period_ns() > 0) {
      pacer_.set_period(std::max(read_duration(schedule.period_ns()), options.tick_period));
    }
    pacer_.set_min_period(get_link().get_min_period(activity_));
    if (pacer_.is_link_limited()) {
      // The schedule reflects the limit of one period ago, and that lag makes the queue oscillate.
      pacer_.restart_period();
    } else if (schedule.has_next_request_ns() && header.sequence == newest_sequence_) {
      pacer_.set_periodic_time(header.observation_time + read_duration(schedule.next_request_ns()));
    } else if (schedule.has_phase_ns()) {
      pacer_.align_schedule(header.observation_time +
                            read_duration(schedule.phase_ns()) % pacer_.get_period());
    }
  }

  const Duration turnaround = now - header.observation_time;
  delay_estimator_.add_round_trip(turnaround -
                                  clamp_nanoseconds(schedule.hold_time_ns(), {}, turnaround));
  // A brain that has measured no batch announces no hold time.
  const Duration hold_time =
      read_duration(schedule.expected_hold_time_ns() > 0 ? schedule.expected_hold_time_ns()
                                                         : schedule.hold_time_ns());
  delay_estimator_.set_schedule(pacer_.get_period(), hold_time,
                                read_duration(schedule.unscheduled_wait_ns()));
  return true;
}

void ChunkSession::handle_probe_reply(RobotTime now, const proto::ProbeReply& message) {
  update_detector(now);
  const GrantManager::Change change = context_.leases.handle_probe_reply(now, message);
  if (const auto round_trip = context_.leases.get_detector().take_probe_round_trip()) {
    delay_estimator_.add_probe_round_trip(*round_trip, is_request_fragmented_);
  }
  if (change != GrantManager::Change::kNone) {
    probe_reply_time_ = now;
    probed_hold_time_ = clamp_nanoseconds(message.hold_time_ns(), {}, context_.options.horizon);
    // The failed owner's other robots arrive together with this one, and add a batch.
    if (change == GrantManager::Change::kNewOwnerAfterFailover) {
      probed_hold_time_ += std::min(probed_hold_time_, pacer_.get_period() / 2);
    }
    handle_lease_change(now, change);
  }
}

void ChunkSession::handle_lease_change(RobotTime now, GrantManager::Change change) {
  using Change = GrantManager::Change;
  // At the active rate, a lost request is retried for the plan's age too.
  if (change == Change::kOwnerReplied &&
      (is_coverage_short() || pacer_.get_period() <= active_period_)) {
    schedule_retry(now);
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
  pacer_.reset_backoff();
  pacer_.schedule_extra_request(now);
  if (!can_send_request()) {
    update_detector(now).suspect_owner(now);
  }
}

Duration ChunkSession::get_hold_time(RobotTime now, bool is_scheduled) const {
  return now == probe_reply_time_ && probed_hold_time_ > 0ns
             ? probed_hold_time_
             : delay_estimator_.get_hold_time(is_scheduled);
}

// Does nothing unless the retry's chunk would start before that of the next periodic request.
void ChunkSession::schedule_retry(RobotTime now) {
  const bool has_failed =
      publisher_.get_newest_sequence() != newest_sequence_ || publisher_.get_coverage_end() <= now;
  if (has_failed && get_link().admits_request(now, activity_) &&
      !pending_requests_.is_chunk_awaited(scene_version_) &&
      now + get_hold_time(now, /*is_scheduled=*/false) <
          pacer_.get_periodic_time() + delay_estimator_.get_hold_time(/*is_scheduled=*/true)) {
    pacer_.schedule_retry();
  }
}

bool ChunkSession::is_coverage_short() const {
  return publisher_.get_coverage_end() <
         pacer_.get_periodic_time() + kReservedDelayCount * delay_estimator_.get_delay();
}

FailoverDetector& ChunkSession::update_detector(RobotTime now) {
  delay_estimator_.set_covered(publisher_.get_coverage(now) > 0ns);
  FailoverDetector& detector = context_.leases.get_detector();
  const Duration delay = delay_estimator_.get_delay();
  const Duration round_trip = can_send_request() ? delay_estimator_.get_round_trip() : delay;
  // A probe of the standby, and a request to it.
  const Duration failover_time =
      2 * round_trip + delay_estimator_.get_hold_time(/*is_scheduled=*/false);
  const RobotTime coverage_end = publisher_.get_coverage_end();
  detector.set_timing(
      {.min_round_trip = delay_estimator_.get_round_trips().get_minimum(),
       .round_trip = round_trip,
       .start_delay = delay,
       .min_round_interval = get_link().get_min_probe_interval(),
       .coverage_end = coverage_end,
       .is_coverage_critical = coverage_end < pacer_.get_periodic_time() + delay + failover_time});
  return detector;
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
