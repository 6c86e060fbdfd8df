#include "brain/brain_harness.h"

#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr SecretKey kClusterSecret{1};
constexpr BrainId kBrainId{7};
constexpr BootCount kBootCount{3};
// The robots' clock is unrelated to the brain's.
constexpr Duration kRobotClockOffset = -777s;

Trajectory make_trajectory(float position) { return {1, 100ms, {position, position}, {0, 0}}; }

}  // namespace

BrainHarness::BrainHarness() : config_(std::make_shared<ClusterConfig>()) {
  config_->brains = {{.id = kBrainId}};
  config_->sites = {{.id = SiteId{0}}, {.id = SiteId{1}}};
  config_->policy.joints = {{"joint", JointType::kRevolute, -1, 1, 1, 1}};
  core = std::make_unique<BrainCore>(now, config_, kBrainId, kClusterSecret, SecretKey{3}, *this);
  core->handle_worker_ready(now, 0);
}

void BrainHarness::update_config(const ControlConfig& control, std::uint32_t max_batch) {
  config_->control = control;
  config_->policy.max_batch = max_batch;
  core->update_config(now, config_);
}

BrainHarness::Robot& BrainHarness::add_robot(SiteId site_id) {
  const RobotIdentity identity{site_id, RobotId{static_cast<std::uint32_t>(robots.size())}};
  robots.push_back(
      {identity, Channel(ChannelRole::kRobot, identity, derive_robot_key(kClusterSecret, identity),
                         random_, uplink_)});
  return robots.back();
}

void BrainHarness::start_robots(int count, SiteId site_id) {
  for (int index = 0; index < count; ++index) {
    Robot& robot = add_robot(site_id);
    robot.is_running = true;
    robot.next_request_time = now;
  }
}

proto::UplinkMessage BrainHarness::make_request(Robot& robot) {
  proto::UplinkMessage message;
  proto::ChunkRequest& request = *message.mutable_chunk_request();
  *request.mutable_grant() = GrantAuthority(kClusterSecret)
                                 .issue_grant(robot.identity.site_id, robot.identity.robot_id,
                                              kBootCount, Epoch{5}, kBrainId, {});
  request.set_sequence(
      make_plan_sequence(kBootCount, static_cast<std::uint32_t>(robot.request_times.size())).value);
  robot.request_times.push_back(now);
  request.set_observation_time_ns(to_nanoseconds(now + kRobotClockOffset));
  request.set_delay_ns(delay.count());
  request.set_activity(robot.activity);
  request.set_min_period_ns(robot.min_period.count());
  request.set_horizon_ns(config_->control.horizon.count());
  request.set_round_trip_ns(1);
  request.add_joint_positions(0);
  request.add_joint_velocities(0);
  encode_trajectory(make_trajectory(0), *request.mutable_committed_motion());
  request.set_joint_fingerprint(compute_joint_fingerprint(config_->policy.joints));
  request.set_coverage_ns(std::max(robot.coverage_end - now, 0ns).count());
  if (robot.has_task) {
    request.mutable_task()->set_task_id("task");
  }
  return message;
}

std::string BrainHarness::seal_message(Robot& robot, const proto::UplinkMessage& message) {
  robot.channel.send_message(now.time_since_epoch(), {}, message);
  return uplink_.packet;
}

void BrainHarness::deliver_packet(const std::string& packet, Duration age) {
  core->handle_datagram(now, now - age, {}, packet);
}

void BrainHarness::send_message(Robot& robot, const proto::UplinkMessage& message) {
  deliver_packet(seal_message(robot, message));
}

proto::ProbeReply BrainHarness::send_probe(Robot& robot) {
  proto::UplinkMessage message;
  message.mutable_probe()->set_probe_id(1);
  send_message(robot, message);
  CHECK(!robot.replies.empty() && robot.replies.back().has_probe_reply());
  return robot.replies.back().probe_reply();
}

void BrainHarness::run_for(Duration duration) {
  const BrainTime end_time = now + duration;
  while (true) {
    BrainTime next_time = std::min({batch_end_time_, restart_time_, core->get_next_deadline()});
    for (const Robot& robot : robots) {
      next_time = robot.is_running ? std::min(next_time, robot.next_request_time) : next_time;
    }
    now = std::clamp(next_time, now, end_time);
    if (now == end_time) {
      return;
    }
    for (Robot& robot : robots) {
      if (robot.is_running && robot.next_request_time <= now) {
        robot.next_request_time = now + robot.period;
        send_message(robot, make_request(robot));
      }
    }
    if (batch_end_time_ <= now) {
      batch_end_time_ = BrainTime::max();
      restart_time_ = chunks_ ? BrainTime::max() : now + kSimulatedRestartTime;
      core->handle_batch_completion(now, 0, std::exchange(chunks_, Error{}), {},
                                    std::exchange(faults_, {}));
    }
    if (restart_time_ <= now) {
      restart_time_ = BrainTime::max();
      core->handle_worker_ready(now, 0, kSimulatedRestartTime);
    }
    core->handle_timeout(now);
  }
}

void BrainHarness::reset_counts() {
  for (Robot& robot : robots) {
    robot.chunk_count = robot.go_local_count = 0;
    robot.uncovered_time = robot.max_hold_time = {};
    robot.replies.clear();
  }
}

void BrainHarness::send_datagram(const Endpoint& /*destination*/, std::string_view packet) {
  Robot& robot = robots.at(parse_packet_identity(packet)->robot_id.value);
  proto::DownlinkMessage& reply = robot.replies.emplace_back();
  CHECK(robot.channel.receive_packet(now.time_since_epoch(), {}, packet, reply) ==
        Channel::ReceiveStatus::kComplete);
  if (reply.has_chunk()) {
    const BrainTime request_time = robot.request_times.at(reply.chunk().sequence() & UINT32_MAX);
    ++robot.chunk_count;
    robot.late_chunk_count += now > request_time + delay ? 1 : 0;
    robot.uncovered_time += std::max(request_time + delay - robot.coverage_end, 0ns);
    robot.coverage_end = request_time + config_->control.horizon;
    robot.max_hold_time = std::max(robot.max_hold_time, now - request_time);
    apply_schedule(robot, reply.chunk().sequence(), reply.chunk().schedule());
  } else if (reply.has_go_local()) {
    ++robot.go_local_count;
    apply_schedule(robot, reply.go_local().sequence(), reply.go_local().schedule());
    robot.next_request_time =
        std::max(robot.next_request_time, now + Duration{reply.go_local().retry_after_ns()});
  }
}

void BrainHarness::apply_schedule(Robot& robot, std::uint64_t sequence,
                                  const proto::RequestSchedule& schedule) {
  if (!schedule.has_phase_ns()) {
    return;
  }
  const Duration period = robot.period = Duration{schedule.period_ns()};
  if (robot.activity != proto::ACTIVITY_UNSPECIFIED &&
      (sequence & UINT32_MAX) + 1 == robot.request_times.size()) {
    robot.next_request_time = robot.request_times.back() + Duration{schedule.next_request_ns()};
    return;
  }
  BrainTime time = robot.request_times.at(sequence & UINT32_MAX) + Duration{schedule.phase_ns()};
  while (time < std::max(now, robot.request_times.back() + period * 3 / 10)) {
    time += period;
  }
  robot.next_request_time = time;
}

void BrainHarness::start_batch(std::size_t /*worker_index*/, std::vector<PolicyInput> inputs) {
  batch_sizes.push_back(inputs.size());
  batch_end_time_ =
      now + batch_base +
      per_robot * ((std::ssize(inputs) + padding_size - 1) / padding_size * padding_size);
  chunks_ = std::vector(inputs.size(), make_trajectory(kPlannedPosition));
  for (std::size_t index = 0; index < inputs.size() && chunks_; ++index) {
    newest_input = inputs[index];
    const std::optional<InputEffect> effect = robots.at(newest_input.robot_id.value).effect;
    effect_count += effect ? 1 : 0;
    if (effect == InputEffect::kCrash || effect == InputEffect::kHang) {
      chunks_ = Error{"signal 11"};
      batch_end_time_ += effect == InputEffect::kHang ? kSimulatedBatchTimeout : 0s;
    } else if (effect == InputEffect::kSlow) {
      batch_end_time_ += slow_input_delay;
    } else if (effect == InputEffect::kNan) {
      (*chunks_)[index] = make_trajectory(std::numeric_limits<float>::quiet_NaN());
    } else if (effect) {
      (*chunks_)[index] = {};
      faults_.push_back({index, effect == InputEffect::kRaise, "no camera"});
      batch_end_time_ = inputs.size() == 1 ? now + 100us : batch_end_time_;
    }
  }
}

void BrainHarness::submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) {
  ledger_requests[request_id] = std::move(request);
}

}  // namespace fleetbrain
