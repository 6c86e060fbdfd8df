#include "robot/session/pending_requests.h"

#include <algorithm>

namespace fleetbrain {

std::optional<PendingRequest> PendingRequests::claim_request(PlanSequence sequence,
                                                             const Lease& claimed_lease,
                                                             Epoch adopted_epoch) {
  const auto iterator = std::ranges::find_if(
      requests_, [&](const PendingRequest& entry) { return entry.header.sequence == sequence; });
  if (iterator == requests_.end() ||
      !is_reply_authorized(claimed_lease, iterator->header.lease, adopted_epoch)) {
    return std::nullopt;
  }
  PendingRequest request = std::move(*iterator);
  requests_.erase(iterator);
  return request;
}

std::optional<PendingRequest> PendingRequests::poll_overdue_request(RobotTime now) {
  for (PendingRequest& request : requests_) {
    if (request.is_awaited && now >= request.overdue_time) {
      request.is_awaited = false;
      return request;
    }
  }
  return std::nullopt;
}

PlanSequence PendingRequests::erase_requests_before(RobotTime time) {
  PlanSequence highest_sequence;
  std::erase_if(requests_, [&](const PendingRequest& request) {
    const bool is_expired = request.header.observation_time < time;
    highest_sequence = is_expired ? request.header.sequence : highest_sequence;
    return is_expired;
  });
  return highest_sequence;
}

void PendingRequests::cancel_timeouts(PlanSequence sequence) {
  for (PendingRequest& request : requests_) {
    request.is_awaited = request.is_awaited && request.header.sequence > sequence;
  }
}

bool PendingRequests::contains_start_time(RobotTime min_time, RobotTime max_time) const {
  return std::ranges::any_of(requests_, [&](const PendingRequest& request) {
    return request.header.start_time >= min_time && request.header.start_time <= max_time;
  });
}

RobotTime PendingRequests::get_next_deadline() const {
  RobotTime deadline = RobotTime::max();
  for (const PendingRequest& request : requests_) {
    if (request.is_awaited) {
      deadline = std::min(deadline, request.overdue_time);
    }
  }
  return deadline;
}

}  // namespace fleetbrain
