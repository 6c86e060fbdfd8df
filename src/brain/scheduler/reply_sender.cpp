#include "brain/scheduler/reply_sender.h"

#include "brain/scheduler/request_decoder.h"
#include "protocol/conversion.h"
#include "protocol/refusal.h"

namespace fleetbrain {
namespace {

constexpr Duration kShortReplyLifetime = 100ms;
// Of the packet limit, for the probes of shed robots that look for another brain.
constexpr double kOfferFraction = 0.01;

std::uint32_t to_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(duration / 1us);
}

// `reply` is a RequestSchedule or a ProbeReply.
void confirm_picture(RobotTable& robots, const RobotEntry* robot, auto& reply) {
  if (robots.get_picture_memory().max_bytes > 0) {
    reply.set_picture_sequence(robot != nullptr ? robot->pictures.get_newest_sequence().value : 0);
  }
}

}  // namespace

void ReplySender::update_config(const ClusterConfig& config) {
  joint_descriptions_ = describe_joints(config.policy.joints);
}

bool ReplySender::refuse_if_quarantined(BrainTime now, const RequestContext& request_context) {
  // A canary leaves its robots' trials to the old version.
  if (state_.isolation.excuses_trial(request_context)) {
    send_go_local(now, request_context, proto::GoLocal::REASON_DRAINING);
    return true;
  }
  std::optional<FaultIsolation::Refusal> refusal =
      state_.isolation.find_refusal(now, request_context);
  if (const WorkerBatch* trial = state_.find_timed_trial(request_context.robot_key);
      !refusal && trial != nullptr && trial->is_overdue()) {
    refusal = {.cause = "the policy is still computing an earlier input of this robot"};
  }
  if (refusal) {
    send_go_local(now, request_context, proto::GoLocal::REASON_QUARANTINED, refusal->cause,
                  refusal->retry_after);
  }
  return refusal.has_value();
}

IsolationState ReplySender::get_isolation_state(BrainTime now, RobotKey robot_key) const {
  if (state_.isolation.get_trial_count(robot_key) == 0) {
    return {};
  }
  const RobotEntry* robot = state_.robots.find_robot(robot_key);
  const bool is_running = state_.find_timed_trial(robot_key) != nullptr;
  const bool has_trial =
      robot != nullptr && (is_running || (state_.workers.count_usable_workers(now) > 0 &&
                                          !state_.workers.is_stalled(now)));
  return state_.isolation.get_state(
      now, robot_key, has_trial ? std::optional(robot->verified_epoch) : std::nullopt, is_running);
}

// Refusals can move a robot before the batch that holds its input is overdue.
IsolationState ReplySender::get_handover_state(BrainTime now, RobotKey robot_key) const {
  IsolationState state = get_isolation_state(now, robot_key);
  const WorkerBatch* batch = state_.workers.find_batch(robot_key);
  if (batch == nullptr || (now <= batch->late_time && !batch->is_overdue())) {
    return state;
  }
  const bool is_repeated = state.token.has_failed_trial != 0;
  if (batch->kind == BatchKind::kTimedTrial && (batch->is_overdue() || is_repeated)) {
    // The next owner must wait for the result, which the leader relays.
    const Duration lost_time = std::max(now - batch->start_time,
                                        is_repeated ? state_.admission.get_control().horizon : 0ns);
    state.remaining_time =
        std::max(state.remaining_time, FaultIsolation::kFirstBackoffFactor * lost_time);
    // The doubled duration tells this quarantine from the previous one, which has ended.
    state.quarantine_duration = std::max(2 * state.quarantine_duration, state.remaining_time);
  }
  state.trial_count = std::max(state.trial_count, 1U);
  return state;
}

void ReplySender::reply_to_probe(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                                 RobotEntry& robot, const proto::Probe& probe) {
  ++state_.counters.probe_count;
  state_.detect_overdue_batches(now);
  if (probe.has_send_time_ns() && is_valid_clock_value(probe.send_time_ns())) {
    robot.clock.record_sample(get_boot_count(PlanSequence{probe.probe_id()}),
                              RobotTime{Duration{probe.send_time_ns()}}, arrival_time);
  }
  const RobotKey key = robot.service.key;
  proto::DownlinkMessage message;
  proto::ProbeReply& reply = *message.mutable_probe_reply();
  reply.set_arrival_time_us(to_microseconds(now.time_since_epoch()));
  reply.set_probe_id(probe.probe_id());
  if (probe.has_send_time_ns()) {
    reply.set_send_time_ns(probe.send_time_ns());
  }
  reply.set_brain_id(state_.brain_id.value);
  const bool is_quarantined =
      state_.isolation.is_quarantined(now, key) || state_.find_timed_trial(key) != nullptr;
  reply.set_trial_count(get_handover_state(now, key).encode_bits());
  reply.set_can_serve(is_quarantined ? !state_.is_draining : state_.can_serve(now));
  reply.set_is_stalled(!is_quarantined && state_.workers.is_stalled(now));
  reply.set_has_capacity(probe.has_owner_load() && reply.can_serve() && !reply.is_stalled() &&
                         !is_quarantined && state_.admission.reserve_capacity(now, robot.service));
  reply.set_model_version_hash(reply.has_capacity() ? state_.timings.get_model_version_hash() : 0);
  reply.set_planned_hold_time_ms(
      static_cast<std::uint32_t>(state_.planner.get_planned_hold_time(robot.service) / 1ms));
  confirm_picture(state_.robots, &robot, reply);
  reply.set_sent_sequence(robot.plan.get_sent_sequence().value);
  if (const WorkerBatch* batch = state_.workers.find_batch(key);
      state_.queue.contains_robot(key) ||
      (batch != nullptr && (!batch->is_overdue() || reply.is_stalled()))) {
    reply.set_pending_sequence(robot.last_sequence.value);
  } else if (const SentChunk* chunk =
                 robot.plan.find_sent_chunk(now, PlanSequence{probe.awaited_sequence()})) {
    reply.set_pending_sequence(chunk->request.sequence.value);
    if (robot.plan.restamp_chunk(now, state_.policy.joints,
                                 RobotTime{Duration{probe.send_time_ns()}})) {
      RequestContext request_context = chunk->request;
      request_context.source = source;
      request_context.extra_reply_count = 0;  // Later probes repeat it, and the link may be full.
      transmit_chunk(now, request_context, chunk->trajectory, chunk->stamp);
    }
  }
  state_.channels.send_message(now, key, source, message, kShortReplyLifetime);
}

void ReplySender::send_invitations(BrainTime now) {
  for (const auto& [key, origin_time] : state_.planner.invite_robots(now)) {
    const RobotEntry& robot = *state_.robots.find_robot(key);
    proto::DownlinkMessage message;
    message.mutable_invitation()->set_epoch(robot.verified_epoch.value);
    message.mutable_invitation()->set_observation_time_ns(
        to_nanoseconds(robot.clock.to_robot_time(origin_time)));
    message.mutable_invitation()->set_request_counter(
        static_cast<std::uint32_t>(robot.last_sequence.value));
    const RobotTiming& timing = robot.service.timing;
    for (std::uint32_t index = 0; index <= limit_copy_count(timing.extra_reply_count); ++index) {
      state_.channels.send_message(now, key, timing.source, message, kShortReplyLifetime);
    }
  }
}

// SDKs before 0.5.0 count a missing copy as a loss, and then send more copies themselves. So the
// brain withholds copies only once they could displace the chunks of the minimum rates.
std::uint32_t ReplySender::limit_copy_count(std::uint32_t extra_count) const {
  const DriverLimits& limits = state_.workers.get_driver_limits();
  return limits.is_at_packet_limit &&
                 2 * state_.admission.get_served_min_demand_hz() >= limits.get_request_capacity_hz()
             ? 0
             : extra_count;
}

// Each offer makes the robot probe its standby, which in a pool at its packet limit is as full.
bool ReplySender::may_offer_move(BrainTime now) {
  const DriverLimits& limits = state_.workers.get_driver_limits();
  if (limits.is_at_packet_limit && now < next_offer_time_) {
    return false;
  }
  next_offer_time_ =
      std::max(next_offer_time_, now - kShortReplyLifetime) +
      (limits.is_at_packet_limit ? from_seconds(1 / (kOfferFraction * limits.capacity_hz)) : 0ns);
  return true;
}

void ReplySender::fill_schedule(BrainTime now, const RequestContext& request_context,
                                proto::RequestSchedule& schedule) {
  schedule.Clear();
  schedule.set_arrival_time_us(
      to_microseconds(request_context.first_packet_time.time_since_epoch()));
  schedule.set_reassembly_time_us(
      to_microseconds(request_context.get_last_packet_time() - request_context.first_packet_time));
  schedule.set_reply_delay_us(to_microseconds(now - request_context.origin_time));
  schedule.set_is_at_packet_limit(state_.workers.get_driver_limits().is_at_packet_limit);
  schedule.set_hold_time_ns((now - request_context.get_last_packet_time()).count());
  schedule.set_trial_count(get_isolation_state(now, request_context.robot_key).encode_bits());
  RobotEntry* robot = state_.robots.find_robot(request_context.robot_key);
  confirm_picture(state_.robots, robot, schedule);
  if (robot == nullptr) {
    return;
  }
  const RobotService& service = robot->service;
  schedule.set_load(static_cast<float>(state_.admission.get_load()));
  state_.planner.fill_schedule(request_context, service, schedule);
  if (!state_.can_serve(now)) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_REQUIRED);
  } else if ((service.state == ServiceState::kShed || now < service.evacuation_end_time ||
              state_.admission.should_evict(now, service)) &&
             may_offer_move(now)) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
    if (state_.admission.should_evict(now, service)) {
      state_.admission.record_eviction(now, robot->service);
    }
  }
}

void ReplySender::record_stamp(BrainTime now, const RequestContext& request_context,
                               const std::optional<ChunkStamp>& stamp) {
  RobotEntry* robot = state_.robots.find_robot(request_context.robot_key);
  RobotService& service = robot->service;
  service.timing.finish_time = now;
  service.timing.coverage_deadline = request_context.get_coverage_deadline();
  if (stamp) {
    ++service.chunk_count;
    robot->input_check = stamp->is_hold ? robot->input_check : InputCheck::kPassed;
    service.chunk_horizon = stamp->expiry_delay;
    service.short_chunk_duration =
        stamp->expiry_delay < request_context.horizon
            ? stamp->expiry_delay - stamp->start_delay + stamp->trimmed_time
            : Duration::max();
    service.timing.coverage_deadline += stamp->expiry_delay - request_context.coverage;
  }
}

void ReplySender::send_chunk(BrainTime now, const RequestContext& request_context,
                             const Trajectory& trajectory, const std::optional<ChunkStamp>& stamp) {
  if (!stamp) {
    ++state_.counters.late_result_count;
    send_go_local(now, request_context, proto::GoLocal::REASON_DEADLINE);
    return;
  }
  if (stamp->is_hold) {
    ++state_.counters.held_chunk_count;
  } else {
    state_.timings.record_chunk(request_context);
    hold_times_[state_.counters.chunk_count++ % hold_times_.size()] =
        now - request_context.get_last_packet_time();
  }
  transmit_chunk(now, request_context, trajectory, *stamp);
}

void ReplySender::transmit_chunk(BrainTime now, const RequestContext& request_context,
                                 const Trajectory& trajectory, const ChunkStamp& stamp) {
  proto::Chunk& chunk = *chunk_message_.mutable_chunk();
  chunk.set_is_hold(stamp.is_hold);
  chunk.set_parent_gap(request_context.sequence.value - stamp.parent_sequence.value);
  chunk.set_start_delay_ns(stamp.start_delay.count());
  chunk.set_trimmed_ns(stamp.trimmed_time.count());
  chunk.set_sequence(request_context.sequence.value);
  chunk.set_epoch(request_context.epoch.value);
  chunk.set_brain_id(state_.brain_id.value);
  state_.timings.fill_chunk(request_context, chunk);
  encode_trajectory(trajectory, *chunk.mutable_trajectory());
  chunk.clear_input_summary();
  if (request_context.is_recorded && !stamp.is_hold) {
    const InputSummary& summary = stamp.input_summary;
    chunk.mutable_input_summary()->set_delay_ns(summary.delay.count());
    chunk.mutable_input_summary()->set_plan_step_ns(summary.plan_step.count());
    chunk.mutable_input_summary()->set_content_hash(summary.content_hash);
    if (summary.cache) {
      chunk.mutable_input_summary()->set_cache_id(summary.cache->id);
      chunk.mutable_input_summary()->set_cache_age_ns(
          summary.cache->needs_refresh ? 0 : summary.cache->age.count());
    }
  }
  chunk.clear_outputs();
  chunk.clear_policy_state();
  if (const RobotEntry* robot = state_.robots.find_robot(request_context.robot_key)) {
    robot->attachments.encode_attachments(request_context.sequence, chunk);
  }
  fill_schedule(now, request_context, *chunk.mutable_schedule());
  state_.channels.send_chunk(now, request_context.robot_key, request_context.source, chunk_message_,
                             request_context.origin_time + stamp.start_delay - now,
                             limit_copy_count(request_context.extra_reply_count));
}

// Unlike REASON_DEADLINE, REASON_QUARANTINED does not count toward a failover.
void ReplySender::refuse_expired_request(BrainTime now, const RequestContext& request_context) {
  send_go_local(now, request_context,
                state_.find_timed_trial(request_context.robot_key) != nullptr
                    ? proto::GoLocal::REASON_QUARANTINED
                    : proto::GoLocal::REASON_DEADLINE);
}

void ReplySender::send_go_local(BrainTime now, const RequestContext& request_context,
                                proto::GoLocal::Reason reason, const std::string& detail,
                                Duration retry_after, bool needs_policy_state) {
  ++state_.counters.go_local_count;
  // A handover during the robot's trial would repeat that trial on another brain.
  if (reason == proto::GoLocal::REASON_POLICY_FAILURE &&
      state_.find_timed_trial(request_context.robot_key) != nullptr) {
    reason = proto::GoLocal::REASON_QUARANTINED;
  }
  if (reason == proto::GoLocal::REASON_INPUT_REFUSED) {
    if (RobotEntry* robot = state_.robots.find_robot(request_context.robot_key)) {
      robot->input_check = InputCheck::kRefused;
    }
  }
  proto::DownlinkMessage message;
  proto::GoLocal& go_local = *message.mutable_go_local();
  go_local.set_sequence(request_context.sequence.value);
  go_local.set_epoch(request_context.epoch.value);
  go_local.set_brain_id(state_.brain_id.value);
  go_local.set_reason(reason);
  go_local.set_detail(detail);
  go_local.set_needs_policy_state(needs_policy_state);
  if (reason == proto::GoLocal::REASON_JOINT_MISMATCH) {
    go_local.mutable_policy_joints()->Add(joint_descriptions_.begin(), joint_descriptions_.end());
  }
  go_local.set_retry_after_ns(retry_after.count());
  go_local.set_is_link_fault(reason == proto::GoLocal::REASON_DEADLINE &&
                             request_context.get_last_packet_time() >
                                 request_context.get_deadline());
  fill_schedule(now, request_context, *go_local.mutable_schedule());
  go_local.mutable_schedule()->set_trial_count(
      get_handover_state(now, request_context.robot_key).encode_bits());
  if (is_input_fault(reason) && !state_.is_draining) {
    go_local.mutable_schedule()->clear_handover();
  }
  // Only the old version can show whose fault a canary's refusal is. A robot without coverage has
  // reported the refusal to its leader, which compares the two results.
  if (reason == proto::GoLocal::REASON_INPUT_REFUSED && state_.isolation.is_excusing() &&
      request_context.task_hash != 0 && request_context.coverage == 0ns && !state_.is_draining) {
    go_local.mutable_schedule()->set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
  state_.channels.send_message(now, request_context.robot_key, request_context.source, message,
                               kShortReplyLifetime);
}

Duration ReplySender::compute_hold_time_p99() const {
  auto hold_times = hold_times_;
  const auto quantile = hold_times.begin() + std::ssize(hold_times) * 99 / 100;
  std::ranges::nth_element(hold_times, quantile);
  return *quantile;
}

}  // namespace fleetbrain
