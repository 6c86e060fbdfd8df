#pragma once

#include <optional>
#include <vector>

#include "fleetbrain/robot_types.h"
#include "robot/control/chunk_pool.h"

namespace fleetbrain {

struct PendingRequest {
  ChunkHeader header;
  Duration hold_time;  // The announced one, on which header.start_time is based.
  RobotTime overdue_time;
  Activity activity = Activity::kIdle;
  PlanSequence base_sequence;  // ChunkPublisher::get_base_sequence at the observation.
  // The end of the committed motion, if the chunk of an earlier request could still change it.
  std::vector<float> start_state;
  // False once overdue_time has passed, or once a later request has a reply.
  bool is_awaited = true;
};

// The robot's record of the requests that have no reply yet.
class PendingRequests {
 public:
  void add_request(PendingRequest request) { requests_.push_back(std::move(request)); }
  // Removes and returns the request that a reply refers to, unless the reply is unexpected or
  // unauthorized.
  std::optional<PendingRequest> claim_request(PlanSequence sequence, const Lease& claimed_lease,
                                              Epoch adopted_epoch);
  // Returns each request once when its overdue_time has passed. It can still be claimed.
  std::optional<PendingRequest> poll_overdue_request(RobotTime now);
  // Removes the requests observed before `time`. Returns the highest removed sequence, or 0.
  PlanSequence erase_requests_before(RobotTime time);
  // No request up to `sequence` will be reported as overdue.
  void cancel_timeouts(PlanSequence sequence);

  [[nodiscard]] RobotTime get_next_deadline() const;
  // True if the newest request for `scene_version` is not overdue.
  [[nodiscard]] bool is_chunk_awaited(std::uint64_t scene_version) const {
    return !requests_.empty() && requests_.back().is_awaited &&
           requests_.back().header.scene_version == scene_version;
  }
  // True if a request has a start_time in [min_time, max_time].
  [[nodiscard]] bool contains_start_time(RobotTime min_time, RobotTime max_time) const;
  void prefetch_buffers() const noexcept { prefetch_elements(requests_); }

 private:
  std::vector<PendingRequest> requests_;  // In ascending order of sequence.
};

}  // namespace fleetbrain
