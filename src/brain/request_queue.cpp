#include "brain/request_queue.h"

namespace fleetbrain {

void RequestQueue::insert_request(RequestPriority priority, QueuedRequest request) {
  const auto [position, is_new] = positions_.try_emplace(request.ticket.robot_key);
  if (!is_new) {
    position->second.lane->erase(position->second.entry);
  }
  Lane& lane = lanes_[static_cast<std::size_t>(priority)];
  const BrainTime deadline = request.ticket.deadline;
  position->second = {&lane, lane.emplace(deadline, std::move(request))};
}

QueuedRequest RequestQueue::take_request(Lane& lane, Lane::iterator entry) {
  positions_.erase(entry->second.ticket.robot_key);
  return std::move(lane.extract(entry).mapped());
}

bool RequestQueue::has_requests(std::size_t count, BrainTime min_deadline) const {
  for (const Lane& lane : lanes_) {
    for (auto entry = lane.lower_bound(min_deadline); entry != lane.end() && count > 0; ++entry) {
      --count;
    }
  }
  return count == 0;
}

std::vector<QueuedRequest> RequestQueue::take_batch(BrainTime now, std::size_t max_size,
                                                    const CostModel& cost_model) {
  std::size_t size = std::min(max_size, positions_.size());
  while (size > 0 && !has_requests(size, now + predict_required_time(cost_model, size))) {
    --size;
  }
  std::vector<QueuedRequest> batch;
  batch.reserve(size);
  for (Lane& lane : lanes_) {
    auto entry = lane.lower_bound(now + predict_required_time(cost_model, size));
    while (entry != lane.end() && batch.size() < size) {
      batch.push_back(take_request(lane, entry++));
    }
  }
  return batch;
}

std::optional<ReplyTicket> RequestQueue::take_expired_request(BrainTime time) {
  for (Lane& lane : lanes_) {
    if (!lane.empty() && lane.begin()->first < time) {
      return take_request(lane, lane.begin()).ticket;
    }
  }
  return std::nullopt;
}

BrainTime RequestQueue::get_earliest_deadline() const {
  BrainTime deadline = BrainTime::max();
  for (const Lane& lane : lanes_) {
    if (!lane.empty()) {
      deadline = std::min(deadline, lane.begin()->first);
    }
  }
  return deadline;
}

}  // namespace fleetbrain
