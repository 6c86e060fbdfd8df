#include "load_arm.h"

#include <fmt/format.h>

#include "policy/simulated/toy_planner.h"
#include "policy/simulated/toy_scene.h"
#include "protocol/sync_delays.h"
#include "support/common/bytes.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

// Those of a good Wi-Fi link. On loopback they cover the generator's own delays.
constexpr Duration kRoundTrip = 10ms;
constexpr Duration kExtraMargin = 20ms;
constexpr Duration kProbeInterval = 30ms;
constexpr Duration kBootRetryInterval = 300ms;
// Of the motion to one of an arm's two goals, which it never reaches.
constexpr Duration kMoveDuration = 2s;
// A brain computes in double precision what a committed motion carries in single precision.
constexpr double kPositionTolerance = 1e-4;

}  // namespace

LoadArm::LoadArm(LoadGroup& group, RobotId robot_id, RobotTime boot_time, RobotTime start_time,
                 RobotTime end_time)
    : group_(group),
      identity_{group.config.sites.at(0).id, robot_id},
      channel_(ChannelRole::kRobot, identity_, derive_robot_key(group.cluster_secret, identity_),
               group.secure_random, *this),
      period_(from_seconds(1 / group.config.control.rate_hz)),
      reply_timeout_(group.config.control.horizon / 4),
      call_time_(boot_time),
      request_time_(start_time),
      end_time_(end_time) {
  append_fields(*call_.mutable_boot_request()->mutable_nonce(), group.secure_random.draw_integer(),
                group.secure_random.draw_integer());
  plan_.clear_knots(toy_arm::kJointCount);
  plan_.append_knot(boot_time, toy_arm::solve_pose({1, 0, 0.6}).value(), toy_arm::JointVector{});
}

RobotTime LoadArm::get_next_deadline() const {
  const bool can_request = grant_.epoch() > 0 && request_time_ < end_time_;
  const RobotTime deadline =
      std::min({call_time_, probe_time_, can_request ? request_time_ : RobotTime::max(),
                RobotTime{channel_.get_next_deadline()}});
  return deadline < end_time_ ? deadline : RobotTime::max();
}

void LoadArm::handle_timeout(RobotTime now) {
  if (grant_.epoch() > 0 && now >= request_time_) {
    send_request(now);
  }
  if (now >= call_time_) {
    send_ledger_call(now);
  }
  if (now >= probe_time_) {
    send_probe(now);
  }
  channel_.handle_timeout(now.time_since_epoch());
}

void LoadArm::send_datagram(const Endpoint& /*destination*/, std::string_view packet) {
  group_.socket.send_packet(identity_.robot_id, packet);
}

void LoadArm::send_ledger_call(RobotTime now) {
  const bool is_periodic = grant_.epoch() > 0;
  if (call_.has_sync_request()) {
    proto::SyncRequest& sync = *call_.mutable_sync_request();
    sync.set_sync_id(sync.sync_id() + 1);
    sync.set_is_periodic(is_periodic);
    sync.set_active_epoch(grant_.epoch());
    sync.set_adopted_epoch(grant_.epoch());
  }
  channel_.send_message(now.time_since_epoch(), group_.brain, call_);
  call_time_ = now + scale_duration(is_periodic ? kSyncInterval : kBootRetryInterval,
                                    std::uniform_real_distribution(0.75, 1.25)(group_.random));
  // An arm that starts late is powered off until then.
  if (is_periodic && sequence_ % (std::uint64_t{1} << 32) == 0) {
    call_time_ += std::max(request_time_ - now, 0ns);
  }
}

// The goal identifies the arm, and the speed the request.
void LoadArm::encode_request_scene(const Request& request, Tensor& tensor) const {
  const std::uint32_t id = identity_.robot_id.value;
  const double side = request.observation_time.time_since_epoch() / kMoveDuration % 2 == 0 ? 1 : -1;
  const toy_arm::Point goal{1 + side * 0.4, 0.2 + 1e-5 * (id % 10'000), 0.5 + 1e-3 * (id % 97)};
  toy_arm::encode_scene(
      {.bin = goal,
       .is_holding = true,
       .speed_fraction = 0.05 + 1e-3 * static_cast<double>(request.sequence % 16)},
      tensor);
}

void LoadArm::send_request(RobotTime now) {
  ++sequence_;
  const Request& record = requests_[sequence_ % requests_.size()] = {sequence_, now};
  const Duration horizon = group_.config.control.horizon;
  group_.uplink.Clear();
  proto::ChunkRequest& request = *group_.uplink.mutable_chunk_request();
  *request.mutable_grant() = grant_;
  request.set_sequence(sequence_);
  request.set_observation_time_ns(to_nanoseconds(now));
  request.set_delay_ns(kRoundTrip.count());
  request.set_max_delay_ns((horizon * 3 / 4).count());
  request.set_horizon_ns(horizon.count());
  request.set_joint_fingerprint(group_.joint_fingerprint);
  request.set_activity(proto::ACTIVITY_ACTIVE);
  request.set_coverage_ns(std::max(expiry_time_ - now, 0ns).count());
  request.set_round_trip_ns(kRoundTrip.count());
  request.set_extra_margin_us(kExtraMargin / 1us);
  request.set_chunk_gap(sequence_ - accepted_sequence_);
  request.set_has_dropped_chunk(dropped_sequence_ > accepted_sequence_);
  request.set_extra_reply_count(group_.copy_count);
  plan_.erase_before(now);
  plan_.sample_state(now, group_.state.get_target());
  request.mutable_joint_positions()->Add(group_.state.positions.begin(),
                                         group_.state.positions.end());
  request.mutable_joint_velocities()->Add(group_.state.velocities.begin(),
                                          group_.state.velocities.end());
  if (request.chunk_gap() > 1 || now >= expiry_time_) {
    encode_committed_motion(now, *request.mutable_committed_motion());
  }
  encode_request_scene(record, group_.input.tensors.front());
  encode_tensor(group_.input.tensors.front(), *request.add_tensors());
  encode_tensor(group_.padding, *request.add_tensors());
  for (std::uint32_t index = 0; index <= group_.copy_count; ++index) {
    channel_.send_message(now.time_since_epoch(), group_.brain, group_.uplink);
  }
  ++group_.counts.request_count;
  request_time_ = now + period_;
  probe_time_ = std::min(probe_time_, now + reply_timeout_);
}

// Requires that group_.state is the state at `now`.
void LoadArm::encode_committed_motion(RobotTime now, proto::Trajectory& motion) const {
  const auto append_knot = [&](RobotTime time, auto positions, auto velocities) {
    motion.add_times_us(static_cast<std::uint32_t>((time - now) / 1us));
    motion.mutable_positions()->Add(positions, positions + toy_arm::kJointCount);
    motion.mutable_velocities()->Add(velocities, velocities + toy_arm::kJointCount);
  };
  append_knot(now, group_.state.positions.data(), group_.state.velocities.data());
  for (std::size_t index = 0; index < plan_.get_times().size(); ++index) {
    if (const RobotTime time = plan_.get_times()[index]; time > now) {
      append_knot(time, &plan_.get_knots().positions[index * toy_arm::kJointCount],
                  &plan_.get_knots().velocities[index * toy_arm::kJointCount]);
    }
  }
}

void LoadArm::send_probe(RobotTime now) {
  group_.uplink.Clear();
  group_.uplink.mutable_probe()->set_probe_id(sequence_);
  group_.uplink.mutable_probe()->set_send_time_ns(to_nanoseconds(now));
  channel_.send_message(now.time_since_epoch(), group_.brain, group_.uplink);
  ++group_.counts.probe_count;
  probe_time_ = now + kProbeInterval;
}

void LoadArm::prefetch_buffers() const {
  channel_.prefetch_state();
  prefetch_elements(plan_.get_times());
  prefetch_elements(plan_.get_knots().positions);
  prefetch_elements(plan_.get_knots().velocities);
  prefetch_elements(grant_.mac());
}

void LoadArm::receive_packet(RobotTime now, std::string_view packet) {
  proto::DownlinkMessage& message = group_.downlink;
  if (channel_.receive_packet(now.time_since_epoch(), group_.brain, packet, message) !=
      Channel::ReceiveStatus::kComplete) {
    return;
  }
  if (message.has_chunk()) {
    if (const Request* request =
            record_reply(message.chunk().sequence(), message.chunk().schedule())) {
      handle_chunk(now, message.chunk(), *request);
    }
  } else if (const proto::GoLocal& refusal = message.go_local(); message.has_go_local()) {
    group_.counts.refusal_count += record_reply(refusal.sequence(), refusal.schedule()) ? 1 : 0;
    request_time_ = std::max(request_time_, now + Duration{refusal.retry_after_ns()});
  } else if (message.has_invitation()) {
    if (message.invitation().request_counter() == static_cast<std::uint32_t>(sequence_)) {
      request_time_ = RobotTime{Duration{message.invitation().observation_time_ns()}};
    }
  } else if (message.has_sync_reply() && call_.has_sync_request()) {
    proto::SyncRequest& sync = *call_.mutable_sync_request();
    sync.set_leader_term(message.sync_reply().leader_term());
    sync.set_standby_epoch(
        std::max(sync.standby_epoch(), message.sync_reply().standby_grant().epoch()));
    accept_grant(message.sync_reply().active_grant());
  } else if (const proto::BootReply& reply = message.boot_reply();
             reply.accepted() && call_.has_boot_request()) {
    sequence_ = make_plan_sequence(BootCount{reply.boot_count()}, 0).value;
    call_.Clear();
    call_.mutable_sync_request()->set_sync_id(sequence_);
    call_.mutable_sync_request()->set_leader_term(reply.leader_term());
    accept_grant(reply.active_grant());
  }
}

void LoadArm::accept_grant(const proto::Grant& grant) {
  if (grant.epoch() > grant_.epoch()) {
    grant_ = grant;
    grant_.clear_brain_address();
    grant_.clear_brain_port();
  }
}

const LoadArm::Request* LoadArm::record_reply(std::uint64_t sequence,
                                              const proto::RequestSchedule& schedule) {
  Request& request = requests_[sequence % requests_.size()];
  if (request.sequence != sequence || std::exchange(request.is_answered, true)) {
    return nullptr;
  }
  probe_time_ = RobotTime::max();
  if (schedule.expected_hold_time_ns() > 0) {
    reply_timeout_ = Duration{schedule.expected_hold_time_ns()} + kRoundTrip + kExtraMargin;
  }
  if (schedule.has_next_request_ns()) {
    period_ = Duration{schedule.period_ns()};
    request_time_ = request.observation_time + Duration{schedule.next_request_ns()} +
                    period_ * static_cast<std::int64_t>(sequence_ - sequence);
  }
  return &request;
}

void LoadArm::handle_chunk(RobotTime now, const proto::Chunk& chunk, const Request& request) {
  const RobotTime start_time = request.observation_time + Duration{chunk.start_delay_ns()};
  const RobotTime origin = start_time - Duration{chunk.trimmed_ns()};
  if (!decode_trajectory(chunk.trajectory(), toy_arm::kJointCount, group_.chunk) ||
      !is_planned_chunk(request)) {
    return report_wrong_chunk(chunk, "it differs from the policy's plan");
  }
  if (now > start_time || chunk.sequence() - chunk.parent_gap() != accepted_sequence_) {
    ++group_.counts.unusable_count;
    dropped_sequence_ = std::max(dropped_sequence_, chunk.sequence());
    return;
  }
  // A later request may have erased the plan at `origin`.
  if (origin >= requests_[sequence_ % requests_.size()].observation_time) {
    plan_.sample_state(origin, group_.state.get_target());
    for (std::size_t joint = 0; joint < toy_arm::kJointCount; ++joint) {
      if (const double error = group_.state.positions[joint] - group_.chunk.positions[joint];
          std::abs(error) > kPositionTolerance) {
        return report_wrong_chunk(chunk, fmt::format("joint {} jumps by {}", joint, error));
      }
    }
  }
  ++group_.counts.chunk_count;
  accepted_sequence_ = chunk.sequence();
  expiry_time_ = request.observation_time + group_.config.control.horizon;
  plan_.splice_chunk(group_.chunk, origin, start_time);
  plan_.splice_braking(toy_arm::get_joints(), expiry_time_);
}

void LoadArm::report_wrong_chunk(const proto::Chunk& chunk, std::string_view cause) const {
  ++group_.counts.wrong_count;
  fmt::print(
      stderr,
      "wrong chunk: robot_id={} counter={} parent_gap={} start_delay_ns={} trimmed_ns={}: {}\n",
      identity_.robot_id.value, chunk.sequence() & UINT32_MAX, chunk.parent_gap(),
      chunk.start_delay_ns(), chunk.trimmed_ns(), cause);
}

bool LoadArm::is_planned_chunk(const Request& request) {
  const Trajectory& chunk = group_.chunk;
  if (chunk.velocities.empty()) {
    return false;
  }
  PolicyInput& input = group_.input;
  input.joint_positions.assign(chunk.positions.begin(),
                               chunk.positions.begin() + toy_arm::kJointCount);
  input.joint_velocities.assign(chunk.velocities.begin(),
                                chunk.velocities.begin() + toy_arm::kJointCount);
  input.horizon = chunk.step * (std::ssize(chunk.positions) / toy_arm::kJointCount - 1);
  encode_request_scene(request, input.tensors.front());
  toy_arm::plan_chunk(input, group_.expected_chunk);
  return input.horizon > 0ns && group_.expected_chunk.positions == chunk.positions &&
         group_.expected_chunk.velocities == chunk.velocities;
}

}  // namespace fleetbrain
