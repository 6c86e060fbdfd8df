#include "brain/scheduler/reply_sender.h"

#include "motion/interpolation.h"
#include "protocol/conversion.h"
#include "protocol/refusal.h"

namespace fleetbrain {
namespace {

constexpr Duration kShortReplyLifetime = 100ms;

std::uint32_t encode_arrival_time(BrainTime time) {
  return static_cast<std::uint32_t>(time.time_since_epoch() / 1us);
}

// A trajectory without velocities is assumed not to end at rest.
Duration compute_chunk_horizon(const RequestContext& request_context,
                               const Trajectory& trajectory) {
  if (trajectory.joint_count == 0 || trajectory.positions.size() < trajectory.joint_count) {
    return request_context.horizon;  // The robot rejects the chunk.
  }
  const Duration delay = request_context.start_time - request_context.robot_observation_time;
  const Duration duration =
      trajectory.velocities.size() == trajectory.positions.size()
          ? get_valid_duration(trajectory)
          : trajectory.step *
                static_cast<std::int64_t>(trajectory.positions.size() / trajectory.joint_count - 1);
  return delay + std::clamp(duration, 0ns, request_context.horizon - delay);
}

}  // namespace

void ReplySender::update_config(const ClusterConfig& config) {
  joint_descriptions_ = describe_joints(config.policy.joints);
}

bool ReplySender::refuse_if_quarantined(BrainTime now, const RequestContext& request_context) {
  const std::optional<FaultIsolation::Refusal> refusal =
      state_.isolation.find_refusal(now, request_context);
  if (refusal) {
    send_go_local(now, request_context, proto::GoLocal::REASON_QUARANTINED, refusal->cause,
                  refusal->retry_after);
  }
  return refusal.has_value();
}

// Refusals can move a robot before the batch that holds its input is overdue.
std::uint32_t ReplySender::get_handover_trial_count(RobotKey robot_key) const {
  return std::max(state_.isolation.get_trial_count(robot_key),
                  state_.workers.is_computing(robot_key) ? 1U : 0U);
}

void ReplySender::reply_to_probe(BrainTime now, const Endpoint& source, const RobotEntry& robot,
                                 const proto::Probe& probe) {
  ++state_.counters.probe_count;
  state_.detect_overdue_batches(now);
  proto::DownlinkMessage message;
  proto::ProbeReply& reply = *message.mutable_probe_reply();
  reply.set_arrival_time_us(encode_arrival_time(now));
  reply.set_probe_id(probe.probe_id());
  reply.set_brain_id(state_.brain_id.value);
  const bool is_quarantined = state_.isolation.forbids_handover(now, robot.service.key);
  reply.set_trial_count(get_handover_trial_count(robot.service.key));
  reply.set_can_serve(is_quarantined ? !state_.is_draining : state_.can_serve(now));
  reply.set_has_capacity(reply.can_serve() && !is_quarantined && state_.admission.has_capacity());
  const BrainTime arrival_time =
      now + std::clamp<Duration>(Duration{probe.round_trip_ns()}, 0s, 1min);
  if (const BrainTime finish_time = state_.predict_finish_time(
          now, state_.planner.find_announced_start_time(arrival_time), kHoldDeviationCount);
      finish_time != BrainTime::max()) {
    state_.planner.expect_request(now, arrival_time, robot.service);
    reply.set_hold_time_ns((finish_time - arrival_time).count());
  }
  state_.robots.send_message(now, robot.service.key, source, message, kShortReplyLifetime);
}

void ReplySender::fill_schedule(BrainTime now, const RequestContext& request_context,
                                std::optional<Duration> chunk_horizon,
                                proto::RequestSchedule& schedule) {
  schedule.Clear();
  schedule.set_arrival_time_us(encode_arrival_time(request_context.first_packet_time));
  const RequestRates& min_rates = state_.admission.get_min_rates();
  schedule.set_max_active_period_ms(static_cast<std::uint32_t>(1000 / min_rates.active_hz));
  schedule.set_max_idle_period_ms(static_cast<std::uint32_t>(1000 / min_rates.idle_hz));
  schedule.set_hold_time_ns((now - request_context.arrival_time).count());
  schedule.set_trial_count(state_.isolation.get_trial_count(request_context.robot_key));
  RobotEntry* robot = state_.robots.find_robot(request_context.robot_key);
  if (robot == nullptr) {
    return;
  }
  robot->last_reply_time = now;
  RobotService& service = robot->service;
  schedule.set_load(static_cast<float>(state_.admission.get_load()));
  service.chunk_horizon = chunk_horizon.value_or(service.chunk_horizon);
  state_.planner.fill_schedule(request_context, chunk_horizon.value_or(request_context.coverage),
                               service, schedule);
  if (!state_.can_serve(now)) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_REQUIRED);
  } else if (service.state == ServiceState::kShed) {
    schedule.set_handover(proto::RequestSchedule::HANDOVER_IF_CAPACITY);
  }
}

void ReplySender::send_chunk(BrainTime now, const RequestContext& request_context,
                             const Trajectory& trajectory) {
  hold_times_[state_.counters.chunk_count++ % hold_times_.size()] =
      now - request_context.arrival_time;
  proto::Chunk& chunk = *chunk_message_.mutable_chunk();
  chunk.set_sequence(request_context.sequence.value);
  chunk.set_epoch(request_context.epoch.value);
  chunk.set_brain_id(state_.brain_id.value);
  encode_trajectory(trajectory, *chunk.mutable_trajectory());
  fill_schedule(now, request_context, compute_chunk_horizon(request_context, trajectory),
                *chunk.mutable_schedule());
  for (std::uint32_t index = 0; index <= request_context.extra_reply_count; ++index) {
    state_.robots.send_message(now, request_context.robot_key, request_context.source,
                               chunk_message_, request_context.deadline - now);
  }
}

void ReplySender::send_go_local(BrainTime now, const RequestContext& request_context,
                                proto::GoLocal::Reason reason, const std::string& detail,
                                Duration retry_after) {
  ++state_.counters.go_local_count;
  proto::DownlinkMessage message;
  proto::GoLocal& go_local = *message.mutable_go_local();
  go_local.set_sequence(request_context.sequence.value);
  go_local.set_epoch(request_context.epoch.value);
  go_local.set_brain_id(state_.brain_id.value);
  go_local.set_reason(reason);
  go_local.set_detail(detail);
  if (reason == proto::GoLocal::REASON_JOINT_MISMATCH) {
    go_local.mutable_policy_joints()->Add(joint_descriptions_.begin(), joint_descriptions_.end());
  }
  go_local.set_retry_after_ns(retry_after.count());
  go_local.set_is_link_fault(reason == proto::GoLocal::REASON_DEADLINE &&
                             request_context.arrival_time > request_context.deadline);
  fill_schedule(now, request_context, std::nullopt, *go_local.mutable_schedule());
  go_local.mutable_schedule()->set_trial_count(get_handover_trial_count(request_context.robot_key));
  if (is_input_fault(reason) && !state_.is_draining) {
    go_local.mutable_schedule()->clear_handover();
  }
  state_.robots.send_message(now, request_context.robot_key, request_context.source, message,
                             kShortReplyLifetime);
}

Duration ReplySender::compute_hold_time_p99() const {
  auto hold_times = hold_times_;
  const auto quantile = hold_times.begin() + std::ssize(hold_times) * 99 / 100;
  std::ranges::nth_element(hold_times, quantile);
  return *quantile;
}

}  // namespace fleetbrain
