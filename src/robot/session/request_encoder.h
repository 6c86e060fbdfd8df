#pragma once

#include "robot/session/chunk_publisher.h"
#include "robot/session/reference_selector.h"
#include "robot/session/session_context.h"

namespace fleetbrain {

// Encodes the policy's input: every field of a ChunkRequest except those for scheduling.
class RequestEncoder {
 public:
  RequestEncoder(const SessionContext& context, ChunkPublisher& publisher);

  // Lowers the header's times if the sensor data is older than the request. `byte_budget` is that
  // of RobotEnvironment::capture_observation.
  Result<> encode_request(ChunkHeader& header, const MotionSnapshot& snapshot,
                          std::size_t byte_budget, Duration turnaround,
                          proto::ChunkRequest& request);
  ReferenceSelector& get_references() { return references_; }

 private:
  Result<> read_sensors(ChunkHeader& header, std::size_t byte_budget, Duration turnaround,
                        proto::ChunkRequest& request);
  void encode_committed_motion(const ChunkHeader& header, const MotionSnapshot& snapshot,
                               proto::ChunkRequest& request);

  SessionContext context_;
  ChunkPublisher& publisher_;
  ReferenceSelector references_;
  std::uint64_t joint_fingerprint_;
  RobotTime next_sensor_check_time_ = RobotTime::min();
};

}  // namespace fleetbrain
