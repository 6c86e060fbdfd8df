#include "robot/session/chunk_session.h"

#include <algorithm>

#include "motion/interpolation.h"
#include "protocol/conversion.h"
#include "protocol/refusal.h"
#include "robot/session/chunk_validation.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using Reason = proto::GoLocal;

// Bounds what a faulty brain can ask for.
constexpr Duration kMaxRetryDelay = 5s;
constexpr std::size_t kMaxRefusalBytes = 600;
constexpr std::uint32_t kSequenceCounterLimit = 0xF000'0000;

Duration clamp_nanoseconds(std::int64_t nanoseconds, Duration min_value, Duration max_value) {
  return std::clamp(Duration{nanoseconds}, min_value, max_value);
}

// Names the first difference. Empty if there is none.
std::string describe_joint_mismatch(const proto::GoLocal& message,
                                    std::span<const JointSpecification> joints) {
  const std::vector<std::string> robot_joints = describe_joints(joints);
  const auto& policy_joints = message.policy_joints();
  const auto [robot_joint, policy_joint] = std::ranges::mismatch(robot_joints, policy_joints);
  const bool has_robot_joint = robot_joint != robot_joints.end();
  const bool has_policy_joint = policy_joint != policy_joints.end();
  if (!has_robot_joint && !has_policy_joint) {
    return {};
  }
  return "the robot has " + std::to_string(robot_joints.size()) + " joints, and policy.joints " +
         std::to_string(policy_joints.size()) + "; at index " +
         std::to_string(robot_joint - robot_joints.begin()) + " the robot has " +
         (has_robot_joint ? *robot_joint : "no joint") + ", and the policy has " +
         (has_policy_joint ? *policy_joint : "no joint");
}

std::string describe_refusal(const proto::GoLocal& message,
                             std::span<const JointSpecification> joints) {
  std::string text = Reason::Reason_IsValid(message.reason())
                         ? Reason::Reason_Name(message.reason())
                         : "reason " + std::to_string(message.reason());
  const std::string detail =
      message.policy_joints().empty() ? message.detail() : describe_joint_mismatch(message, joints);
  if (!detail.empty()) {
    text += ": " + detail.substr(0, kMaxRefusalBytes);
  }
  return text;
}

}  // namespace

ChunkSession::ChunkSession(const SessionContext& context, double phase_fraction)
    : context_(context),
      demand_(context.options, context.shared, context.attempts),
      pacer_(from_seconds(1 / context.options.rate_hz),
             from_seconds(phase_fraction / context.options.rate_hz)),
      delay_estimator_(pacer_.get_period(), context.options.horizon),
      predictor_(context.options, context.shared.chunks),
      joint_fingerprint_(compute_joint_fingerprint(context.options.joints)) {}

void ChunkSession::handle_timeout(RobotTime now) {
  const std::uint64_t scene_version = context_.shared.scene_version.load(std::memory_order_acquire);
  if (std::exchange(scene_version_, scene_version) != scene_version) {
    coverage_end_ = {};
    pacer_.schedule_extra_request();
  }
  for (PendingRequest& request : pending_requests_) {
    if (request.is_awaited && now >= request.overdue_time) {
      request.is_awaited = false;
      advance_next_request(request.header);
      context_.leases.get_detector().handle_overdue_request(now, request.header.observation_time);
    }
  }
  if (context_.leases.get_active_grant() &&
      (now >= pacer_.get_next_request_time() ||
       (is_waiting_for_tick_ && context_.shared.snapshots.fetch_value()))) {
    send_request(now);
  }
}

// Replaces the running chunk sooner after a miss. A saturated owner would refuse the early request.
void ChunkSession::advance_next_request(const ChunkHeader& missed_request) {
  const bool is_rate_reduced = pacer_.get_period() > from_seconds(1 / context_.options.rate_hz);
  const bool is_first_miss = missed_request.sequence.value == newest_chunk_sequence_.value + 1;
  if (!is_rate_reduced && (is_first_miss || coverage_end_ < missed_request.start_time) &&
      missed_request.sequence == newest_sequence_ &&
      !context_.leases.get_detector().should_probe_owner()) {
    pacer_.advance_next_request();
    advanced_sequence_.value = newest_sequence_.value + 1;
  }
}

RobotTime ChunkSession::get_next_deadline() const {
  RobotTime deadline =
      context_.leases.get_active_grant() ? pacer_.get_next_request_time() : RobotTime::max();
  for (const PendingRequest& request : pending_requests_) {
    if (request.is_awaited) {
      deadline = std::min(deadline, request.overdue_time);
    }
  }
  return deadline;
}

void ChunkSession::send_request(RobotTime now) {
  const RobotOptions& options = context_.options;
  pacer_.record_request(now);
  // scene_version_ was read before the snapshot and the sensors are, so neither is older than it.
  context_.shared.snapshots.fetch_value();
  const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
  is_waiting_for_tick_ = !snapshot.time || now - *snapshot.time > options.horizon / 2;
  if (is_waiting_for_tick_) {
    request_error_ = "compute_command is not being called with a finite joint state";
    return;
  }
  request_error_.clear();
  demand_.observe_motion(snapshot);
  if (is_request_fragmented_ && context_.leases.get_detector().is_owner_silent()) {
    return;
  }

  const HeldGrant& grant = *context_.leases.get_active_grant();
  const Duration coverage = now < gap_end_ ? Duration{} : coverage_end_ - now;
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
  if (const auto result = encode_request(header, snapshot, *message.mutable_chunk_request());
      !result) {
    request_error_ = result.error().message;
    return;
  }
  if (!context_.message_sender.send_message(now, grant.endpoint, message, delay)) {
    request_error_ = "request of " + std::to_string(message.ByteSizeLong()) +
                     " bytes exceeds the limit of " + std::to_string(kMaxMessageBytes);
    return;
  }
  is_request_fragmented_ = static_cast<std::size_t>(message.GetCachedSize()) > kMaxPacketBytes;
  ++context_.counters.request_count;
  std::erase_if(pending_requests_, [&](const PendingRequest& request) {
    const bool is_expired = request.header.observation_time + options.horizon < now;
    // The cause is now the missing answer.
    if (is_expired && request.header.sequence > newest_replied_sequence_) {
      clear_refusal();
    }
    return is_expired;
  });
  pending_requests_.push_back(
      {header, now + std::min(delay, delay_estimator_.get_overdue_timeout())});
}

Result<> ChunkSession::encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                                      proto::ChunkRequest& request) {
  const RobotTime now = header.observation_time;
  *request.mutable_grant() = context_.leases.get_active_grant()->message;
  request.set_sequence(header.sequence.value);
  request.set_observation_time_ns(to_nanoseconds(now));
  request.set_delay_ns((header.start_time - now).count());
  request.set_horizon_ns(context_.options.horizon.count());
  request.set_scene_version(header.scene_version);
  request.set_joint_fingerprint(joint_fingerprint_);
  request.set_activity(demand_.encode_activity());
  request.set_coverage_ns(std::max(coverage_end_ - now, Duration{}).count());
  request.set_round_trip_ns(delay_estimator_.choose_round_trip(header.start_time - now).count());
  request.set_is_failover(is_failover_);
  request.set_trial_count(context_.leases.get_detector().get_trial_count());
  if (!is_failover_ && request.trial_count() == 0) {
    request.clear_trial_count();
  }
  request.set_chunk_gap(header.sequence.value - newest_chunk_sequence_.value);

  // The joints were measured at the newest tick, and are extrapolated to the observation time.
  const double age =
      to_seconds(std::clamp(now - *snapshot.time, Duration{}, context_.options.tick_period));
  const auto positions = snapshot.get_block(MotionSnapshot::kMeasuredPositions);
  const auto velocities = snapshot.get_block(MotionSnapshot::kMeasuredVelocities);
  request.clear_joint_positions();
  request.clear_joint_velocities();
  for (std::size_t joint = 0; joint < positions.size(); ++joint) {
    request.add_joint_positions(static_cast<float>(positions[joint] + velocities[joint] * age));
    request.add_joint_velocities(static_cast<float>(velocities[joint]));
  }
  predictor_.predict_motion(snapshot, header, *request.mutable_committed_motion());
  context_.attempts.fill_chunk_request(request);
  request.clear_tensors();
  RETURN_IF_ERROR(context_.environment.capture_observation(now, demand_.get_observation_budget(),
                                                           *request.mutable_tensors()));
  const SensorFrame frame = context_.environment.get_oldest_frame();
  if (frame.capture_time >= now) {
    return {};
  }
  header.expiry_time = frame.capture_time + context_.options.horizon;
  if (header.expiry_time <= header.start_time) {
    return Error{"stale observation: tensor \"" + std::string(frame.tensor_name) + "\" is " +
                 std::to_string((now - frame.capture_time) / 1ms) + " ms old, and horizon is " +
                 std::to_string(context_.options.horizon / 1ms) + " ms"};
  }
  return {};
}

void ChunkSession::clear_refusal() {
  if (!refusal_.empty()) {
    refusal_.clear();
    refusal_reason_ = Reason::REASON_UNSPECIFIED;
    newest_reply_time_ = {};
  }
}

std::optional<ChunkHeader> ChunkSession::claim_request(PlanSequence sequence,
                                                       const Lease& claimed_lease) {
  const auto request = std::ranges::find_if(pending_requests_, [&](const PendingRequest& entry) {
    return entry.header.sequence == sequence;
  });
  if (request == pending_requests_.end() ||
      !is_reply_authorized(claimed_lease, request->header.lease,
                           context_.shared.adopted_epoch.load(std::memory_order_acquire))) {
    return std::nullopt;
  }
  const ChunkHeader header = request->header;
  pending_requests_.erase(request);
  return header;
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
    result = publish_chunk(*header, message.trajectory());
    ++(result ? context_.counters.accepted_chunk_count : context_.counters.invalid_chunk_count);
  }
  if (accept_schedule(now, *header, message.schedule(), /*has_failed=*/!result)) {
    pacer_.suspend_until({});
    // A chunk with a shorter delay can end the fallback sooner.
    if (result && now + delay_estimator_.get_recent_delay() < gap_end_) {
      pacer_.schedule_extra_request();
    }
    is_failover_ = is_failover_ && !result;
    refusal_reason_ = Reason::REASON_UNSPECIFIED;
    refusal_ = result ? std::string() : result.error().message;
  }
}

Result<> ChunkSession::publish_chunk(const ChunkHeader& header,
                                     const proto::Trajectory& trajectory) {
  Chunk* chunk = context_.shared.chunks.find_free_chunk();
  if (chunk == nullptr) {
    return Error{"every chunk buffer is in use, because compute_command is not being called"};
  }
  if (auto result =
          decode_trajectory(trajectory, context_.options.joints.size(), chunk->trajectory);
      !result) {
    return result;
  }
  // Without a snapshot of its scene, the chunk is void.
  if (const MotionSnapshot& snapshot = context_.shared.snapshots.get_read_buffer();
      snapshot.time && header.scene_version == scene_version_) {
    RETURN_IF_ERROR(fit_trajectory(context_.options.joints, snapshot.get_command(),
                                   header.start_time - *snapshot.time, chunk->trajectory));
  }
  estimate_missing_velocities(chunk->trajectory);
  chunk->header = header;
  chunk->header.expiry_time = header.start_time + std::min(header.expiry_time - header.start_time,
                                                           get_valid_duration(chunk->trajectory));
  if (is_chunk_current(header, scene_version_, newest_chunk_sequence_)) {
    newest_chunk_sequence_ = header.sequence;
    gap_end_ = coverage_end_ < header.start_time ? header.start_time
                                                 : std::min(gap_end_, header.start_time);
    coverage_end_ = chunk->header.expiry_time;
  }
  context_.shared.chunks.publish_chunk(*chunk);
  return {};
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
      coverage_end_ >= header->start_time) {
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
  refusal_reason_ = reason;
  refusal_ = describe_refusal(message, context_.options.joints);
}

bool ChunkSession::accept_schedule(RobotTime now, const ChunkHeader& request,
                                   const proto::RequestSchedule& schedule, bool has_failed) {
  if (request.lease.epoch != context_.leases.get_active_epoch() ||
      request.sequence < newest_replied_sequence_) {
    return false;
  }
  newest_replied_sequence_ = request.sequence;
  newest_reply_time_ = now;
  for (PendingRequest& pending : pending_requests_) {
    pending.is_awaited = pending.is_awaited && pending.header.sequence > request.sequence;
  }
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
  for (PendingRequest& request : pending_requests_) {
    request.is_awaited = false;
  }
  pacer_.suspend_until({});
  pacer_.schedule_extra_request();
}

// Coverage is short if the next periodic request would be the last one in time to extend it, and
// no request has been sent since the owner became reachable.
bool ChunkSession::is_coverage_short(RobotTime now) const {
  const bool has_recent_request =
      !pending_requests_.empty() && pending_requests_.back().is_awaited &&
      now - pending_requests_.back().header.observation_time <= delay_estimator_.get_round_trip();
  return !has_recent_request && coverage_end_ < pacer_.get_next_request_time() +
                                                    delay_estimator_.get_delay() +
                                                    pacer_.get_period() / 2;
}

SessionState ChunkSession::get_state(RobotTime now) const {
  // The wait for the first chunk of a new scene is not a loss of cloud control.
  const bool is_refused = !refusal_.empty() || !request_error_.empty();
  const bool is_served = newest_chunk_sequence_ != PlanSequence{} && !is_refused &&
                         now < newest_reply_time_ + 2 * pacer_.get_period();
  if (now < coverage_end_ || is_served) {
    return SessionState::kCloud;
  }
  if (is_refused && !context_.leases.get_detector().is_owner_silent()) {
    return SessionState::kRefused;
  }
  return newest_replied_sequence_ == PlanSequence{} ? SessionState::kStarting
                                                    : SessionState::kNoReply;
}

Reason::Reason ChunkSession::get_refusal_reason() const {
  return request_error_.empty() ? refusal_reason_ : Reason::REASON_UNSPECIFIED;
}

std::string ChunkSession::get_refusal(SessionState state) const {
  if (state == SessionState::kBooting || state == SessionState::kFenced) {
    return {};
  }
  return request_error_.empty() && state != SessionState::kNoReply ? refusal_ : request_error_;
}

bool ChunkSession::needs_new_boot() const {
  return newest_sequence_ >
         make_plan_sequence(context_.leases.get_boot_count(), kSequenceCounterLimit);
}

}  // namespace fleetbrain
