#include "brain/brain_harness.h"

#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr SecretKey kClusterSecret{1};
constexpr BrainId kBrainId{7};
// The robots' clock is unrelated to the brain's.
constexpr Duration kRobotClockOffset = -777s;
constexpr Duration kRetryGap = 15ms;

Trajectory make_trajectory(float position) { return {1, 100ms, {position, position}, {0, 0}}; }

// It continues the committed motion, and ends at a velocity of 0.05.
Trajectory make_short_trajectory(const PolicyInput& input, Duration duration) {
  const float position = input.committed_motion.positions.back();
  return {1,
          duration / 3,
          {position, position, position, position},
          {input.committed_motion.velocities.back(), 0, 0, 0.05F}};
}

}  // namespace

BrainHarness::BrainHarness(std::uint32_t worker_count)
    : config_(std::make_shared<ClusterConfig>()),
      shard_(kClusterSecret, SecretKey{4}, *this),
      workers_(worker_count) {
  config_->brains = {{.id = kBrainId, .worker_count = worker_count}};
  config_->sites = {{.id = SiteId{0}}, {.id = SiteId{1}}};
  config_->policy.joints = {{"joint", JointType::kRevolute, -1, 1, 1, 1}};
  core = std::make_unique<BrainCore>(now, config_, kBrainId, kClusterSecret, SecretKey{3}, *this);
  for (std::size_t index = 0; index < worker_count; ++index) {
    core->handle_worker_ready(now, index);
  }
}

void BrainHarness::update_config(const ControlConfig& control, std::uint32_t max_batch,
                                 IdleMode idle_mode) {
  config_->policy.idle_mode = idle_mode;
  config_->policy.cache = cache_config;
  config_->policy.model_version = model_version;
  if (!model_version.empty()) {
    config_->policy.versions = {{"v1", {}}, {"v2", {}}};
  }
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

void BrainHarness::start_fleet(int count, proto::Activity activity) {
  for (int index = 0; index < count; ++index) {
    start_robots(1);
    robots.back().activity = activity;
  }
}

proto::UplinkMessage BrainHarness::make_request(Robot& robot) {
  proto::UplinkMessage message;
  proto::ChunkRequest& request = *message.mutable_chunk_request();
  *request.mutable_grant() = GrantAuthority(kClusterSecret)
                                 .issue_grant(robot.identity.site_id, robot.identity.robot_id,
                                              robot.boot_count, Epoch{5}, kBrainId, {});
  request.set_sequence(
      make_plan_sequence(robot.boot_count, static_cast<std::uint32_t>(robot.request_times.size()))
          .value);
  robot.request_times.push_back(now);
  request.set_observation_time_ns(to_nanoseconds(now + kRobotClockOffset));
  request.set_activity(robot.activity);
  const Duration max_delay = config_->control.horizon * 7 / 8;
  request.set_delay_ns(1);
  request.set_max_delay_ns(max_delay.count());
  request.set_chunk_gap(request.sequence() - robot.accepted_sequence);
  request.set_min_period_ns(robot.min_period.count());
  request.set_omits_observation(robot.omits_observation);
  request.set_horizon_ns(config_->control.horizon.count());
  request.set_round_trip_ns(robot.round_trip.count());
  request.add_joint_positions(0);
  request.add_joint_velocities(0);
  encode_trajectory(make_trajectory(0), *request.mutable_committed_motion());
  request.set_joint_fingerprint(compute_joint_fingerprint(config_->policy.joints));
  request.set_coverage_ns(std::max(robot.coverage_end - now, 0ns).count());
  request.set_trial_count(robot.isolation_bits);
  if (robot.has_task) {
    request.mutable_task()->set_task_id(robot.task_id);
  }
  if (robot.tensor_size > 0) {
    proto::Tensor& tensor = *request.add_tensors();
    tensor.set_name("camera");
    tensor.set_element_type(static_cast<std::uint32_t>(ElementType::kUint8));
    tensor.add_shape(robot.tensor_size);
    tensor.set_data(std::string(robot.tensor_size, 'x'));
  }
  return message;
}

std::vector<std::string> BrainHarness::seal_fragments(Robot& robot,
                                                      const proto::UplinkMessage& message) {
  uplink_.packets.clear();
  robot.channel.send_message(now.time_since_epoch(), {}, message);
  return uplink_.packets;
}

std::string BrainHarness::seal_message(Robot& robot, const proto::UplinkMessage& message) {
  return seal_fragments(robot, message).back();
}

void BrainHarness::deliver_packet(const std::string& packet, Duration age) {
  core->handle_datagram(now, {now - age, source, packet}, shard_);
}

void BrainHarness::send_message(Robot& robot, const proto::UplinkMessage& message) {
  deliver_packet(seal_message(robot, message));
}

proto::ProbeReply BrainHarness::send_probe(Robot& robot, const proto::Probe& probe) {
  proto::UplinkMessage message;
  *message.mutable_probe() = probe;
  message.mutable_probe()->set_probe_id(make_plan_sequence(robot.boot_count, 1).value);
  message.mutable_probe()->set_send_time_ns(to_nanoseconds(now + kRobotClockOffset));
  send_message(robot, message);
  CHECK(!robot.replies.empty() && robot.replies.back().has_probe_reply());
  return robot.replies.back().probe_reply();
}

void BrainHarness::run_for(Duration duration) {
  const BrainTime end_time = now + duration;
  while (true) {
    BrainTime next_time = std::min(core->get_next_deadline(), shard_.get_next_deadline());
    for (const Worker& worker : workers_) {
      next_time = std::min({next_time, worker.batch_end_time, worker.restart_time});
    }
    for (const Robot& robot : robots) {
      next_time = robot.is_running
                      ? std::min({next_time, robot.next_request_time, robot.invited_time})
                      : next_time;
    }
    now = std::clamp(next_time, now, end_time);
    if (now == end_time) {
      return;
    }
    for (Robot& robot : robots) {
      if (robot.is_running && std::min(robot.next_request_time, robot.invited_time) <= now) {
        robot.invited_time = BrainTime::max();
        robot.next_request_time = now + std::max(robot.period, robot.min_period);
        send_message(robot, make_request(robot));
      }
    }
    for (std::size_t index = 0; index < workers_.size(); ++index) {
      advance_worker(index);
    }
    core->handle_shard_timeout(now, now, shard_);
    core->handle_timeout(now);
  }
}

void BrainHarness::advance_worker(std::size_t worker_index) {
  Worker& worker = workers_[worker_index];
  if (worker.batch_end_time <= now) {
    worker.batch_end_time = BrainTime::max();
    worker.restart_time = worker.chunks ? BrainTime::max() : now + kSimulatedRestartTime;
    core->handle_batch_completion(now, worker_index, std::exchange(worker.chunks, Error{}), {},
                                  std::exchange(worker.faults, {}));
  }
  if (worker.restart_time <= now) {
    worker.restart_time = BrainTime::max();
    core->handle_worker_ready(now, worker_index, kSimulatedRestartTime);
  }
}

void BrainHarness::reset_counts() {
  for (Robot& robot : robots) {
    robot.chunk_count = robot.go_local_count = robot.invitation_count = 0;
    robot.uncovered_time = robot.max_hold_time = {};
    robot.replies.clear();
  }
}

void BrainHarness::send_datagram(const Endpoint& destination, std::string_view packet) {
  newest_destination = destination;
  Robot& robot = robots.at(parse_packet_identity(packet)->robot_id.value);
  proto::DownlinkMessage& reply = robot.replies.emplace_back();
  CHECK(robot.channel.receive_packet(now.time_since_epoch(), {}, packet, reply) ==
        Channel::ReceiveStatus::kComplete);
  if (reply.has_chunk()) {
    accept_chunk(robot, reply.chunk());
    apply_schedule(robot, reply.chunk().sequence(), reply.chunk().schedule());
  } else if (reply.has_go_local()) {
    ++robot.go_local_count;
    apply_schedule(robot, reply.go_local().sequence(), reply.go_local().schedule());
    if (reply.go_local().reason() == proto::GoLocal::REASON_DEADLINE) {
      robot.next_request_time =
          std::min(robot.next_request_time, robot.request_times.back() + kRetryGap);
    }
    robot.next_request_time =
        std::max(robot.next_request_time, now + Duration{reply.go_local().retry_after_ns()});
  } else if (reply.probe_reply().trial_count() != 0) {
    robot.isolation_bits = reply.probe_reply().trial_count();
  } else if (reply.has_invitation()) {
    ++robot.invitation_count;
    const BrainTime time{Duration{reply.invitation().observation_time_ns()} - kRobotClockOffset};
    if (robot.receives_invitations && time > robot.request_times.back()) {
      robot.invited_time = time;
    }
    robot.replies.pop_back();
  }
}

void BrainHarness::accept_chunk(Robot& robot, const proto::Chunk& chunk) {
  const BrainTime request_time = robot.request_times.at(chunk.sequence() & UINT32_MAX);
  const BrainTime start_time = request_time + Duration{chunk.start_delay_ns()};
  ++robot.chunk_count;
  robot.accepted_sequence = chunk.sequence();
  robot.late_chunk_count += now > start_time ? 1 : 0;
  robot.uncovered_time += std::max(start_time - robot.coverage_end, 0ns);
  robot.coverage_end = short_chunk_duration > 0ns && !chunk.is_hold()
                           ? start_time - Duration{chunk.trimmed_ns()} + short_chunk_duration
                           : request_time + config_->control.horizon;
  robot.max_hold_time = std::max(robot.max_hold_time, now - request_time);
}

void BrainHarness::apply_schedule(Robot& robot, std::uint64_t sequence,
                                  const proto::RequestSchedule& schedule) {
  robot.isolation_bits = schedule.trial_count();
  if (!schedule.has_next_request_ns()) {
    return;
  }
  robot.period = Duration{schedule.period_ns()};
  if ((sequence & UINT32_MAX) + 1 == robot.request_times.size()) {
    robot.next_request_time = robot.request_times.back() +
                              std::max(Duration{schedule.next_request_ns()}, robot.min_period);
  }
}

void BrainHarness::start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) {
  Worker& worker = workers_.at(worker_index);
  batch_sizes.push_back(inputs.size());
  worker.batch_end_time =
      now + batch_base +
      per_robot * ((std::ssize(inputs) + padding_size - 1) / padding_size * padding_size);
  worker.chunks = std::vector<PolicyChunk>(inputs.size(), {make_trajectory(kPlannedPosition)});
  for (std::size_t index = 0; index < inputs.size() && short_chunk_duration > 0ns; ++index) {
    (*worker.chunks)[index] = {make_short_trajectory(inputs[index], short_chunk_duration)};
  }
  for (std::size_t index = 0; index < inputs.size() && worker.chunks; ++index) {
    newest_input = inputs[index];
    if (modify_chunk) {
      modify_chunk(newest_input, (*worker.chunks)[index]);
    }
    computed_robot_ids.push_back(newest_input.robot_id.value);
    const bool is_harmless =
        skips_idle_inputs && (!newest_input.task || newest_input.task->id == "good");
    const std::optional<InputEffect> effect =
        is_harmless ? std::nullopt : robots.at(newest_input.robot_id.value).effect;
    effect_count += effect ? 1 : 0;
    if (corrupt_worker_indices.contains(worker_index) ||
        (newest_input.task && robots.at(newest_input.robot_id.value).gets_invalid_chunks)) {
      (*worker.chunks)[index] = {make_trajectory(1e4F)};
    }
    if (effect == InputEffect::kCrash || effect == InputEffect::kHang) {
      worker.chunks = Error{"signal 11"};
      worker.batch_end_time += effect == InputEffect::kHang ? kSimulatedBatchTimeout : 0s;
    } else if (effect == InputEffect::kSlow) {
      worker.batch_end_time += slow_input_delay;
    } else if (effect == InputEffect::kNan) {
      (*worker.chunks)[index] = {make_trajectory(std::numeric_limits<float>::quiet_NaN())};
    } else if (effect) {
      (*worker.chunks)[index] = {};
      worker.faults.push_back({index, effect == InputEffect::kRaise, "no camera"});
      worker.batch_end_time = inputs.size() == 1 ? now + raise_time : worker.batch_end_time;
    }
  }
  if (std::exchange(crashes_next_batch, false)) {
    worker.chunks = Error{"signal 9"};
  }
}

void BrainHarness::submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) {
  ledger_requests[request_id] = std::move(request);
}

}  // namespace fleetbrain
