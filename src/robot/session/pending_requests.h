#pragma once

#include <optional>
#include <vector>

#include "robot/control/chunk_pool.h"

namespace fleetbrain {

struct PendingRequest {
  ChunkHeader header;
  RobotTime overdue_time;
  // False once the request is overdue, or once a later request has a reply.
  bool is_awaited = true;
};

// The robot's record of the requests that have no reply yet.
class PendingRequests {
 public:
  void add_request(const PendingRequest& request) { requests_.push_back(request); }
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
  // nullptr if there is none.
  [[nodiscard]] const PendingRequest* get_newest_request() const {
    return requests_.empty() ? nullptr : &requests_.back();
  }
  void prefetch_buffers() const noexcept { prefetch_elements(requests_); }

 private:
  std::vector<PendingRequest> requests_;  // In ascending order of sequence.
};

}  // namespace fleetbrain
