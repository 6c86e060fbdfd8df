#include "robot/session/request_encoder.h"

#include <algorithm>

#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {

RequestEncoder::RequestEncoder(const SessionContext& context)
    : context_(context),
      predictor_(context.options, context.shared.chunks),
      joint_fingerprint_(compute_joint_fingerprint(context.options.joints)) {}

Result<> RequestEncoder::encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                                        std::size_t byte_budget, proto::ChunkRequest& request) {
  const RobotTime now = header.observation_time;
  *request.mutable_grant() = context_.leases.get_active_grant()->message;
  request.set_sequence(header.sequence.value);
  request.set_observation_time_ns(to_nanoseconds(now));
  request.set_delay_ns((header.start_time - now).count());
  request.set_horizon_ns(context_.options.horizon.count());
  request.set_scene_version(header.scene_version);
  request.set_joint_fingerprint(joint_fingerprint_);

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
  RETURN_IF_ERROR(
      context_.environment.capture_observation(now, byte_budget, *request.mutable_tensors()));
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

}  // namespace fleetbrain
