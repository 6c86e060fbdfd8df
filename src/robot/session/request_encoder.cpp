#include "robot/session/request_encoder.h"

#include <algorithm>

#include "protocol/conversion.h"
#include "robot/session/frame_age.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Of the horizon. A chunk that starts later is not worth its computation.
constexpr double kMaxDelayFraction = 0.875;
// A held arm with a failed sensor leaves cloud control, so that the ledger assigns it no task.
constexpr Duration kSensorCheckInterval = 1s;

}  // namespace

RequestEncoder::RequestEncoder(const SessionContext& context, ChunkPublisher& publisher)
    : context_(context),
      publisher_(publisher),
      joint_fingerprint_(compute_joint_fingerprint(context.options.joints, context.pool)) {}

Result<> RequestEncoder::encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                                        std::size_t byte_budget, Duration turnaround,
                                        proto::ChunkRequest& request) {
  const RobotTime now = header.observation_time;
  *request.mutable_grant() = context_.leases.get_active_grant()->message;
  request.set_sequence(header.sequence.value);
  request.set_observation_time_ns(to_nanoseconds(now));
  request.set_scene_version(header.scene_version);
  request.set_joint_fingerprint(joint_fingerprint_);
  request.set_is_recorded(context_.environment.is_recording());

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
  encode_committed_motion(header, snapshot, request);
  context_.attempts.fill_chunk_request(snapshot, request);
  publisher_.get_policy_state().encode_state(header, request);
  request.clear_tensors();
  RETURN_IF_ERROR(read_sensors(header, byte_budget, turnaround, request));
  references_.record_frame(
      header.sequence,
      request.omits_observation() ? EncodedFrame{} : context_.environment.take_frame(), request);
  const Duration max_delay = scale_duration(header.expiry_time - now, kMaxDelayFraction);
  request.set_delay_ns(std::min(header.start_time - now, max_delay).count());
  request.set_max_delay_ns(max_delay.count());
  request.set_horizon_ns((header.expiry_time - now).count());
  return {};
}

Result<> RequestEncoder::read_sensors(ChunkHeader& header, std::size_t byte_budget,
                                      Duration turnaround, proto::ChunkRequest& request) {
  const RobotTime now = header.observation_time;
  const bool is_held = request.omits_observation();
  if (is_held && now < next_sensor_check_time_) {
    return {};
  }
  next_sensor_check_time_ = now;
  RobotEnvironment& environment = context_.environment;
  RETURN_IF_ERROR(
      is_held ? environment.check_sensors(byte_budget)
              : environment.capture_observation(now, byte_budget, *request.mutable_tensors()));
  if (const SensorFrame frame = environment.get_oldest_frame(); frame.capture_time < now) {
    const Duration horizon = context_.options.horizon;
    const RobotTime expiry_time = frame.capture_time + horizon;
    const Duration margin = std::min(context_.options.tick_period + turnaround, horizon / 2);
    RETURN_IF_ERROR(check_frame_age(frame, now, horizon - margin, horizon));
    header.expiry_time = is_held ? header.expiry_time : expiry_time;
  }
  next_sensor_check_time_ = now + kSensorCheckInterval;
  return {};
}

void RequestEncoder::encode_committed_motion(const ChunkHeader& header,
                                             const MotionSnapshot& snapshot,
                                             proto::ChunkRequest& request) {
  const RobotTime now = header.observation_time;
  const ChunkHeader& newest = publisher_.get_newest_header();
  request.set_chunk_gap(header.sequence.value - newest.sequence.value);
  request.set_coverage_ns(std::max(newest.expiry_time - now, 0ns).count());
  request.set_motion_lag_us(static_cast<std::int32_t>(header.motion_lag / 1us));
  // The owner has the chunks that it sent, and knows how an arm without a jerk limit brakes. If it
  // has restarted, its refusal costs a round trip, so a long route always carries the motion.
  if (Duration{request.round_trip_ns()} < kMaxRecoveryStep / 2 && request.chunk_gap() == 1 &&
      newest.lease == header.lease && now < newest.expiry_time &&
      publisher_.is_following_plan(snapshot) &&
      std::ranges::none_of(context_.options.joints,
                           [](const auto& joint) { return joint.max_jerk.has_value(); })) {
    request.clear_committed_motion();
    return;
  }
  const MotionPlan& plan = publisher_.predict_motion(snapshot, header);
  proto::Trajectory& motion = *request.mutable_committed_motion();
  encode_trajectory(plan.get_knots(), motion);
  motion.clear_times_us();
  for (const RobotTime time : plan.get_times()) {
    motion.add_times_us(static_cast<std::uint32_t>((time - now) / 1us));
  }
}

}  // namespace fleetbrain
