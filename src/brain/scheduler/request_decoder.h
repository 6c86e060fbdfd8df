#pragma once

#include "brain/scheduler/request_queue.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// Whether arithmetic on a reading of a robot's clock cannot overflow.
bool is_valid_clock_value(std::int64_t nanoseconds);
// Whether the request's times are in a range in which arithmetic on them cannot overflow.
bool has_valid_times(const proto::ChunkRequest& request);

// The fields that the request alone determines. Requires has_valid_times(request).
RequestContext decode_context(const proto::ChunkRequest& request);

// Validates the request and moves its content into `output`, whose memory it reuses. Leaves the
// context, and the input's identity, delay and motion. Requires has_valid_times(request).
Result<> decode_request(proto::ChunkRequest& request, std::size_t joint_count,
                        QueuedRequest& output);

}  // namespace fleetbrain
