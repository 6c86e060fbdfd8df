#pragma once

#include "robot/session/motion_predictor.h"
#include "robot/session/session_context.h"

namespace fleetbrain {

// Encodes the policy's input: every field of a ChunkRequest except those for scheduling.
class RequestEncoder {
 public:
  explicit RequestEncoder(const SessionContext& context);

  // Lowers header.expiry_time if the sensor data is older than the request. `byte_budget` is that
  // of RobotEnvironment::capture_observation.
  Result<> encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                          std::size_t byte_budget, proto::ChunkRequest& request);
  void prefetch_buffers() const noexcept { predictor_.prefetch_buffers(); }

 private:
  SessionContext context_;
  MotionPredictor predictor_;
  std::uint64_t joint_fingerprint_;
};

}  // namespace fleetbrain
