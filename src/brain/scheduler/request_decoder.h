#pragma once

#include "fleetbrain/policy.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// Whether the request's times are in a range in which arithmetic on them cannot overflow.
bool has_valid_times(const proto::ChunkRequest& request);

// Validates the request and moves its content into `input`, whose memory it reuses. Overwrites
// every field except the robot's identity. Requires has_valid_times(request).
Result<> decode_request(proto::ChunkRequest& request, std::size_t joint_count, PolicyInput& input);

}  // namespace fleetbrain
