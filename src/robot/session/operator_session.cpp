#include "robot/session/operator_session.h"

#include <algorithm>
#include <cmath>

#include "motion/target_motion.h"
#include "protocol/conversion.h"
#include "protocol/recovery_limit.h"
#include "robot/session/frame_age.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A chunk starts on time or never, so its start must follow the tick that may be running.
constexpr int kCommandLeadTickCount = 2;

}  // namespace

void OperatorSession::handle_takeover(RobotTime now, Epoch epoch) {
  unanswered_time_ = RobotTime::max();
  const bool is_new = context_.leases.start_takeover(epoch);
  journal_.get_coverage().set_taken_over(is_active());
  const bool was_active =
      context_.shared.is_taken_over.exchange(is_active(), std::memory_order_relaxed);
  if (is_new) {
    context_.shared.takeover_epoch.store(epoch, std::memory_order_relaxed);
  }
  if (is_new || was_active != is_active()) {
    // The chunks of the previous owner or operator end at once, and the arm brakes.
    context_.shared.scene_version.fetch_add(1, std::memory_order_acq_rel);
    observations_.clear();
    command_sequence_ = {};
    refusal_.clear();
    next_observation_time_ = now;
    was_journaled_ = false;
  }
}

bool OperatorSession::is_journaled() const {
  return is_active() && (was_journaled_ || journal_.has_failed() ||
                         (journal_.is_synced() && !journal_.get_coverage().is_modified()));
}

bool OperatorSession::prepare_observation(RobotTime now) {
  was_journaled_ = is_journaled();
  if (!was_journaled_) {
    return false;
  }
  scene_version_ = context_.shared.scene_version.load(std::memory_order_acquire);
  // No video belongs to this generation.
  is_observation_ready_ = context_.environment.prepare_observation(
      now,
      {.send_time = next_observation_time_,
       .byte_budget = context_.message_sender.get_link().get_observation_budget(Activity::kActive),
       .scene_version = scene_version_,
       .attempt_number = context_.attempts.get_attempt().value,
       .encoding = {.generation = UINT64_MAX}});
  return is_observation_ready_ && now >= next_observation_time_;
}

void OperatorSession::fill_sync_request(RobotTime now, proto::SyncRequest& request) {
  if (!prepare_observation(now)) {
    return;
  }
  const RobotOptions& options = context_.options;
  next_observation_time_ = now + from_seconds(1 / options.rate_hz);
  // On a path that drops large messages, only a small sync can fetch the end of the takeover.
  if (now - 2 * kMaxRecoveryStep > unanswered_time_) {
    return;
  }
  unanswered_time_ = std::min(unanswered_time_, now);
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  if (!snapshot.time || now - *snapshot.time > options.horizon / 2) {
    return;
  }
  ChunkHeader header{.sequence = chunks_.reserve_sequence(),
                     .lease = {context_.leases.get_takeover_epoch()},
                     .observation_time = now,
                     .expiry_time = now + options.horizon,
                     .scene_version = scene_version_,
                     .permitted_attempt = context_.attempts.get_permitted_attempt(),
                     .attempt = context_.attempts.get_attempt()};
  proto::OperatorObservation& observation = *request.mutable_operator_observation();
  observation.set_epoch(header.lease.epoch.value);
  observation.set_refusal(refusal_);
  proto::ChunkRequest& state = *observation.mutable_request();
  state.set_sequence(header.sequence.value);
  state.set_observation_time_ns(to_nanoseconds(now));
  for (std::size_t index = 0; index < options.joints.size(); ++index) {
    observation.add_joint_names(options.joints[index].name);
    state.add_joint_positions(
        static_cast<float>(snapshot.get_block(MotionSnapshot::kMeasuredPositions)[index]));
    state.add_joint_velocities(
        static_cast<float>(snapshot.get_block(MotionSnapshot::kMeasuredVelocities)[index]));
  }
  context_.attempts.fill_chunk_request(snapshot, state);
  // An operator can move an arm whose camera has failed or frozen, but is shown no old picture.
  if (const Result<> result = capture_tensors(now, header, state); !result) {
    state.clear_tensors();
    observation.set_refusal((refusal_.empty() ? "" : refusal_ + "; ") + result.error().message);
  }
  std::erase_if(observations_, [&](const ChunkHeader& other) {
    return now - other.observation_time > 2 * options.horizon;
  });
  observations_.push_back(header);
}

Result<> OperatorSession::capture_tensors(RobotTime now, ChunkHeader& header,
                                          proto::ChunkRequest& state) {
  RobotEnvironment& environment = context_.environment;
  RETURN_IF_ERROR(environment.capture_observation(
      now, context_.message_sender.get_link().get_observation_budget(Activity::kActive),
      *state.mutable_tensors()));
  const Duration horizon = context_.options.horizon;
  const SensorFrame frame = environment.get_oldest_frame();
  RETURN_IF_ERROR(check_frame_age(frame, now, horizon / 2, horizon));
  if (frame.capture_time < now) {
    header.expiry_time = frame.capture_time + horizon;
  }
  return {};
}

void OperatorSession::handle_command(RobotTime now, const proto::OperatorCommand& command) {
  const PlanSequence sequence{command.sequence()};
  // Each reply repeats the newest command.
  if (!is_active() || Epoch{command.epoch()} != context_.leases.get_takeover_epoch() ||
      sequence <= command_sequence_) {
    return;
  }
  command_sequence_ = sequence;
  const auto observation = std::ranges::find(observations_, sequence, &ChunkHeader::sequence);
  if (observation == observations_.end()) {
    refusal_ = "the command's observation had expired";
    return;
  }
  const Result<> result = publish_command(now, *observation, command);
  refusal_ = result ? "" : result.error().message;
  observations_.erase(observations_.begin(), observation + 1);
}

Result<> OperatorSession::update_targets(const proto::OperatorCommand& command) {
  const std::vector<JointSpecification>& joints = context_.options.joints;
  std::vector<double> targets = targets_;
  for (const proto::OperatorCommand::Value& position : command.positions()) {
    const auto joint = std::ranges::find(joints, position.name(), &JointSpecification::name);
    if (joint == joints.end() || !std::isfinite(position.value())) {
      return Error{"the command has an unknown joint, or a position that is not finite"};
    }
    targets[joint - joints.begin()] =
        joint->type == JointType::kContinuous
            ? position.value()
            : std::clamp(position.value(), joint->min_position, joint->max_position);
  }
  targets_ = std::move(targets);
  return {};
}

Result<> OperatorSession::publish_command(RobotTime now, ChunkHeader header,
                                          const proto::OperatorCommand& command) {
  const RobotOptions& options = context_.options;
  header.start_time = now + kCommandLeadTickCount * options.tick_period;
  if (header.start_time >= header.expiry_time) {
    return Error{
        "the command's observation, or its oldest camera frame, had expired at an age of " +
        std::to_string((now - header.expiry_time + options.horizon) / 1ms) + " ms"};
  }
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  const std::uint64_t scene_version = context_.shared.scene_version.load(std::memory_order_acquire);
  if (!snapshot.time || scene_version != header.scene_version) {
    return Error{"the scene has changed since the command's observation"};
  }
  if (!(command.speed_fraction() > 0 && command.speed_fraction() <= 1)) {
    return Error{"the command's speed is not above 0 and at most 1"};
  }
  header.motion_lag = snapshot.motion_lag;
  ChunkPublisher& publisher = chunks_.get_publisher();
  ChunkHeader present = header;
  present.observation_time = now;
  const MotionPlan& motion = publisher.predict_motion(snapshot, present);
  JointSample sample(options.joints.size());
  // An arm that has stopped does not resume an earlier command's motion.
  if (const ChunkHeader& newest = publisher.get_newest_header();
      newest.lease != header.lease || newest.expiry_time <= now) {
    motion.sample_state(now + 1min, sample.get_target());
    targets_.assign(sample.get_state().positions.begin(), sample.get_state().positions.end());
  }
  RETURN_IF_ERROR(update_targets(command));
  motion.sample_state(header.start_time, sample.get_target());
  proto::Chunk chunk;
  encode_trajectory(
      plan_target_motion(options.joints, sample.get_state(), targets_, command.speed_fraction(),
                         header.expiry_time - header.start_time),
      *chunk.mutable_trajectory());
  chunk.set_parent_gap(header.sequence.value - publisher.get_newest_header().sequence.value);
  for (const proto::OperatorCommand::Value& value : command.outputs()) {
    proto::OutputSeries& output = *chunk.add_outputs();
    output.set_name(value.name());
    output.add_offsets_us(0);
    output.add_values(static_cast<float>(value.value()));
  }
  const Result<bool> result = publisher.publish_chunk(header, chunk, scene_version);
  return result ? Result<>() : result.error();
}

}  // namespace fleetbrain
