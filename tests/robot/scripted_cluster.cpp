#include "robot/scripted_cluster.h"

#include <algorithm>

#include "protocol/conversion.h"
#include "protocol/grant.h"
#include "robot/allocation_counter.h"
#include "robot/picks/outcome_journal.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr SecretKey kRobotKey{2};
constexpr std::uint16_t kFirstPort = 7000;
constexpr Duration kWaypointStep = 50ms;

Endpoint get_endpoint(std::uint32_t brain_index) {
  return make_ipv4_endpoint(INADDR_LOOPBACK, static_cast<std::uint16_t>(kFirstPort + brain_index));
}

// Continues the committed motion, at half of each joint's limits.
void plan_motion(const JointSample& start, const RobotOptions& options,
                 const std::array<double, 2>& goals, proto::Trajectory& output) {
  output.set_joint_count(2);
  output.set_step_ns(kWaypointStep.count());
  for (std::size_t joint = 0; joint < 2; ++joint) {
    output.add_positions(static_cast<float>(start.positions[joint]));
    output.add_velocities(static_cast<float>(start.velocities[joint]));
  }
  const double step = to_seconds(kWaypointStep);
  // Longer than the horizon, which the robot must enforce.
  for (int index = 0; index < 2 * 24; ++index) {
    const JointSpecification& joint = options.joints[index % 2];
    const double position = output.positions(index);
    const double velocity = output.velocities(index);
    const double max_change = joint.max_acceleration * step / 2;
    const double desired = std::clamp((goals[index % 2] - position - velocity * step / 2) / step,
                                      -joint.max_velocity / 2, joint.max_velocity / 2);
    const double next = std::clamp(desired, velocity - max_change, velocity + max_change);
    output.add_positions(static_cast<float>(position + (velocity + next) * step / 2));
    output.add_velocities(static_cast<float>(next));
  }
}

}  // namespace

RobotOptions make_test_options() {
  return {.joints = {{"shoulder", JointType::kRevolute, -100, 100, 2, 10},
                     {"gripper", JointType::kGripper, 0, kOpenWidth, 0.2, 4}},
          .horizon = 500ms};
}

MotionPlan decode_committed_motion(const proto::ChunkRequest& request) {
  const proto::Trajectory& motion = request.committed_motion();
  const RobotTime observation_time{Duration{request.observation_time_ns()}};
  MotionPlan plan;
  plan.clear_knots(2);
  for (int knot = 0; knot < motion.times_us_size(); ++knot) {
    plan.append_knot(observation_time + 1us * motion.times_us(knot),
                     to_span(motion.positions()).subspan(2UL * knot, 2),
                     to_span(motion.velocities()).subspan(2UL * knot, 2));
  }
  return plan;
}

ScriptedCluster::ScriptedCluster(RobotOptions options, Fallback* fallback)
    : options_(std::make_shared<const RobotOptions>(std::move(options))),
      fallback_(fallback),
      brain_channel_(ChannelRole::kBrain, {}, kRobotKey, random_, downlink_) {
  reboot_robot();
}

void ScriptedCluster::reboot_robot() {
  if (has_write_failed_) {
    mark_grip_record_stale(journal);  // As JournalFile does.
  }
  uplink_index_ = 0;
  core_.emplace(options_, RobotCredentials{{}, kRobotKey, {get_endpoint(2), get_endpoint(3)}},
                journal, random_, static_cast<RobotEnvironment&>(*this), fallback_);
}

void ScriptedCluster::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool ScriptedCluster::run_until(const std::function<bool()>& predicate, Duration timeout) {
  const RobotTime deadline = now_ + timeout;
  while (!predicate()) {
    if (now_ >= deadline) {
      return false;
    }
    run_next_event();
  }
  return true;
}

bool ScriptedCluster::run_until(PickState state) {
  const std::size_t tick_count = ticks.size();
  return run_until([&] { return ticks.size() > tick_count && ticks.back().pick_state == state; });
}

void ScriptedCluster::run_next_event() {
  const RobotTime event_time = events_.empty() ? RobotTime::max() : events_.begin()->first;
  const RobotTime deadline = core_->has_pending_events() ? now_ : core_->get_next_deadline();
  now_ = std::max(now_, std::min({event_time, deadline, next_tick_time_}));
  if (event_time <= now_) {
    events_.extract(events_.begin()).mapped()();
  } else if (deadline <= now_) {
    core_->handle_timeout(now_);
  } else {
    run_tick();
  }
}

void ScriptedCluster::run_tick() {
  next_tick_time_ += options_->tick_period;
  if (!runs_ticks) {
    return;
  }
  std::array positions = positions_;
  std::array velocities = velocities_;
  if (measure_joints) {
    measure_joints({positions, velocities});
  }
  const std::size_t allocation_count = get_allocation_count();
  const TickOutput output = core_->compute_command(now_, {positions, velocities});
  recorded_ticks_.add_tick(now_, {positions, velocities}, output);
  tick_allocation_count += get_allocation_count() - allocation_count;
  std::ranges::copy(output.command.positions, positions_.begin());
  std::ranges::copy(output.command.velocities, velocities_.begin());
  ticks.push_back({now_, output.source, output.epoch, output.sequence, output.observation_time,
                   positions_[kArmJoint], positions_[kGripperJoint], output.pick_state,
                   velocities_[kArmJoint], output.stop_cause});
  for (const auto& [name, value] : output.outputs) {
    CHECK(output.find_output(name) == value);
    ticks.back().outputs.emplace(name, value);
  }
}

std::size_t ScriptedCluster::count_fallback_ticks(RobotTime start_time) const {
  return std::ranges::count_if(ticks, [&](const TickRecord& tick) {
    return tick.time >= start_time && tick.source == CommandSource::kFallback;
  });
}

std::vector<SentMessage> ScriptedCluster::find_messages(MessageFilter has_body,
                                                        RobotTime start_time) const {
  std::vector<SentMessage> matches;
  std::ranges::copy_if(sent_messages, std::back_inserter(matches), [&](const SentMessage& sent) {
    return sent.time >= start_time && (sent.message.*has_body)();
  });
  return matches;
}

void ScriptedCluster::write_journal(JournalWriteMode mode, std::string_view bytes) {
  has_write_failed_ = !is_disk_working;
  if (is_disk_working) {
    journal = (mode == JournalWriteMode::kAppend ? journal : "") + std::string(bytes);
  }
  events_.emplace(now_ + 1ms, [this, is_synced = is_disk_working] {
    core_->handle_journal_completion(now_, is_synced);
  });
}

Result<> ScriptedCluster::capture_observation(
    RobotTime /*now*/, std::size_t /*byte_budget*/,
    google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) {
  tensors.Add()->set_data(std::string(observation_bytes, 'x'));
  return {};
}

void ScriptedCluster::observe_uplink(RobotTime now, const Endpoint& destination,
                                     const proto::UplinkMessage& message) {
  const std::uint32_t brain_index = destination.port - kFirstPort;
  sent_messages.push_back({now, brain_index, message});
  const ScriptedInterface& interface = interfaces.at(uplink_index_);
  if (is_link_up && interface.is_up && interface.unreachable_brain_index != brain_index &&
      !(interface.loses_requests && message.has_chunk_request())) {
    events_.emplace(now + link_delay + interface.delay + brains.at(brain_index).route_delay,
                    [this, brain_index, message, index = uplink_index_] {
                      reply_index_ = index;
                      reply_to_message(brain_index, message);
                      reply_index_.reset();
                    });
  }
}

void ScriptedCluster::send_to_robot(std::uint32_t brain_index,
                                    const proto::DownlinkMessage& message, Duration delay) {
  downlink_.brain_index = brain_index;
  downlink_.delay = delay + brains.at(brain_index).route_delay;
  brain_channel_.send_message(now_.time_since_epoch(), {}, message);
}

void ScriptedCluster::Downlink::send_datagram(const Endpoint& /*destination*/,
                                              std::string_view packet) {
  const std::size_t index = cluster.reply_index_.value_or(cluster.uplink_index_);
  cluster.events_.emplace(
      cluster.now_ + delay + cluster.interfaces.at(index).delay,
      [this, index, source = get_endpoint(brain_index), bytes = std::string(packet)] {
        if (cluster.is_link_up && cluster.interfaces.at(index).is_up) {
          cluster.core_->handle_datagram(cluster.now_, source, bytes, index);
        }
      });
}

void ScriptedCluster::reply_to_message(std::uint32_t brain_index,
                                       const proto::UplinkMessage& message) {
  const ScriptedBrain& brain = brains.at(brain_index);
  if (brain.is_silent || (message.has_chunk_request() && brain.loses_request &&
                          brain.loses_request(message.chunk_request()))) {
    return;
  }
  if (message.has_probe() && brain.loses_probe && brain.loses_probe()) {
    return;
  }
  proto::DownlinkMessage response;
  if (message.has_chunk_request() && brain.replies_to_requests) {
    reply_to_request(brain_index, message.chunk_request());
  } else if (message.has_probe()) {
    proto::ProbeReply& reply = *response.mutable_probe_reply();
    reply.set_probe_id(message.probe().probe_id());
    reply.set_brain_id(brain_index);
    reply.set_can_serve(true);
    reply.set_is_stalled(brain.is_stalled);
    if (!brain.is_outdated) {
      reply.set_planned_hold_time_ms(brain.schedule.planned_hold_time_ms() > 0
                                         ? brain.schedule.planned_hold_time_ms()
                                         : static_cast<std::uint32_t>(brain.hold_time / 1ms));
      reply.set_send_time_ns(message.probe().send_time_ns());
    }
    reply.set_pending_sequence(now_ < brain.reply_time ? brain.sequence : 0);
    reply.set_sent_sequence(brain.sent_sequence);
    if (brain.loses_chunk && brain.sent_sequence != 0) {  // The brain resends the chunk.
      reply.set_pending_sequence(brain.sequence);
    }
    reply.set_has_capacity(brain.has_capacity && message.probe().has_owner_load());
    reply.set_model_version_hash(hash_model_version("v" + std::to_string(reply.brain_id())));
  } else if (message.has_boot_request() && is_ledger_available) {
    reply_to_boot(message.boot_request(), *response.mutable_boot_reply());
  } else if (message.has_sync_request() && is_ledger_available) {
    reply_to_sync(message.sync_request(), *response.mutable_sync_reply());
  }
  if (response.body_case() != proto::DownlinkMessage::BODY_NOT_SET) {
    send_to_robot(brain_index, response, link_delay);
  }
}

void ScriptedCluster::reply_to_request(std::uint32_t brain_index,
                                       const proto::ChunkRequest& request) {
  ScriptedBrain& brain = brains.at(brain_index);
  brain.sequence = request.sequence();
  brain.reply_time = now_ + brain.hold_time;
  proto::DownlinkMessage response;
  proto::Chunk& chunk = *response.mutable_chunk();
  chunk.set_sequence(request.sequence());
  chunk.set_epoch(request.grant().epoch());
  chunk.set_brain_id(brain_index);
  const RobotTime observation_time{Duration{request.observation_time_ns()}};
  proto::RequestSchedule& schedule = *chunk.mutable_schedule();
  schedule.set_period_ns(from_seconds(1 / options_->rate_hz).count());
  schedule.set_active_period_ns(schedule.period_ns());
  // The minimum rates are the nominal ones, so link control has no slow start.
  schedule.set_max_active_period_ms(static_cast<std::uint32_t>(1000 / options_->rate_hz));
  schedule.set_max_idle_period_ms(schedule.max_active_period_ms());
  schedule.set_expected_hold_time_ns(brain.hold_time.count());
  schedule.set_planned_hold_time_ms(static_cast<std::uint32_t>(brain.hold_time / 1ms));
  schedule.set_hold_time_ns(brain.hold_time.count());
  schedule.set_reply_delay_us(static_cast<std::uint32_t>(brain.hold_time / 1us));
  schedule.MergeFrom(brain.schedule);

  const Duration delay = std::max(
      brain.hold_time + Duration{request.round_trip_ns()} + 1us * request.extra_margin_us(),
      std::max(Duration{request.delay_ns()}, brain.min_delay));
  chunk.set_start_delay_ns(delay.count());
  chunk.set_parent_gap(request.chunk_gap());
  const Duration motion_lag = 1us * request.motion_lag_us();
  brain.plan.shift_times(motion_lag - std::exchange(brain.motion_lag, motion_lag));
  if (request.has_committed_motion()) {
    brain.plan = decode_committed_motion(request);
  }
  JointSample start(2);
  brain.plan.sample_state(observation_time + delay, start.get_target());
  plan_motion(start, *options_, {arm_goal, gripper_goal}, *chunk.mutable_trajectory());
  Trajectory trajectory;
  CHECK(decode_trajectory(chunk.trajectory(), 2, trajectory));
  brain.plan.erase_before(observation_time);
  brain.plan.splice_chunk(trajectory, observation_time + delay, observation_time + delay);
  if (brain.modify_reply) {
    brain.modify_reply(request, response);
  }
  if (brain.loses_chunk && brain.loses_chunk(request)) {
    events_.emplace(brain.reply_time,
                    [&brain, sequence = request.sequence()] { brain.sent_sequence = sequence; });
    return;
  }
  for (std::uint32_t index = 0; index <= request.extra_reply_count(); ++index) {
    send_to_robot(brain_index, response, brain.hold_time + link_delay);
  }
}

proto::Grant ScriptedCluster::issue_grant(std::uint32_t brain_index) {
  return GrantAuthority({}).issue_grant({}, {}, BootCount{boot_count_}, Epoch{++epoch_},
                                        BrainId{brain_index}, get_endpoint(brain_index));
}

void ScriptedCluster::reply_to_boot(const proto::BootRequest& request, proto::BootReply& reply) {
  if (request.nonce() == accepted_boot_.nonce()) {
    reply = accepted_boot_;
    return;
  }
  reply.set_nonce(request.nonce());
  reply.set_accepted(request.expected_boot_count() == boot_count_);
  reply.set_boot_count(reply.accepted() ? ++boot_count_ : boot_count_);
  reply.set_last_permit_number(0);
  reply.set_ledger_id(ledger_id);
  if (reply.accepted()) {
    *reply.mutable_active_grant() = issue_grant(0);
    *reply.mutable_standby_grant() = issue_grant(1);
    accepted_boot_ = reply;
  }
}

void ScriptedCluster::assign_task(const std::string& task_id) {
  assignment.emplace().mutable_key()->set_task_id(task_id);
  assignment->mutable_key()->set_attempt(++attempt_);
  assignment->set_payload(R"({"bin":3})");
}

void ScriptedCluster::reply_to_sync(const proto::SyncRequest& request, proto::SyncReply& reply) {
  reply.set_sync_id(request.sync_id());
  for (const proto::Outcome& outcome : request.outcomes()) {
    saved_outcomes.push_back(outcome);
    *reply.add_saved_outcomes() = outcome.key();
    if (assignment && is_same_attempt(assignment->key(), outcome.key())) {
      assignment.reset();
    }
  }
  if (assignment && (request.accepts_task() || request.has_current_attempt())) {
    *reply.mutable_assignment() = *assignment;
    reply.set_permit_duration_ns(request.requests_permit() ? permit_duration.count() : 0);
  }
  if (modify_sync_reply) {
    modify_sync_reply(request, reply);
  }
}

}  // namespace fleetbrain
