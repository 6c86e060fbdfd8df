#include "brain/request_queue.h"

namespace fleetbrain {

void RequestQueue::insert_request(RequestPriority priority, const ReplyTicket& ticket,
                                  PolicyInput&& input) {
  const auto [position, is_new] = positions_.try_emplace(ticket.robot_key);
  if (!is_new) {
    position->second.lane->erase(position->second.entry);
  }
  Lane& lane = lanes_[static_cast<std::size_t>(priority)];
  if (spare_nodes_.empty()) {
    position->second = {&lane,
                        lane.emplace(ticket.deadline, QueuedRequest{ticket, std::move(input)})};
    return;
  }
  Lane::node_type node = std::move(spare_nodes_.back());
  spare_nodes_.pop_back();
  node.key() = ticket.deadline;
  node.mapped().ticket = ticket;
  node.mapped().input = std::move(input);
  position->second = {&lane, lane.insert(std::move(node))};
}

const ReplyTicket* RequestQueue::find_request(RobotKey robot_key) const {
  const auto position = positions_.find(robot_key);
  return position != positions_.end() ? &position->second.entry->second.ticket : nullptr;
}

bool RequestQueue::contains_robot(const RobotPredicate& predicate) const {
  return std::ranges::any_of(positions_, [&](const auto& entry) { return predicate(entry.first); });
}

RequestQueue::QueuedRequest& RequestQueue::take_request(Lane& lane, Lane::iterator entry) {
  positions_.erase(entry->second.ticket.robot_key);
  return spare_nodes_.emplace_back(lane.extract(entry)).mapped();
}

bool RequestQueue::has_requests(std::size_t count, BrainTime min_deadline) const {
  for (const Lane& lane : lanes_) {
    for (auto entry = lane.lower_bound(min_deadline); entry != lane.end() && count > 0; ++entry) {
      --count;
    }
  }
  return count == 0;
}

RequestBatch RequestQueue::take_batch(BrainTime now, std::size_t max_size,
                                      const CostModel& cost_model,
                                      const RobotPredicate& runs_alone) {
  std::size_t size = std::min(max_size, positions_.size());
  while (size > 0 && !has_requests(size, now + predict_required_time(cost_model, size))) {
    --size;
  }
  RequestBatch batch;
  batch.tickets.reserve(size);
  batch.inputs.reserve(size);
  for (Lane& lane : lanes_) {
    auto entry = lane.lower_bound(now + predict_required_time(cost_model, size));
    while (entry != lane.end() && batch.tickets.size() < size) {
      if (runs_alone(entry->second.ticket.robot_key)) {
        if (!batch.tickets.empty()) {
          ++entry;
          continue;
        }
        size = 1;
      }
      QueuedRequest& request = take_request(lane, entry++);
      batch.tickets.push_back(request.ticket);
      batch.inputs.push_back(std::move(request.input));
    }
  }
  return batch;
}

std::optional<ReplyTicket> RequestQueue::take_expired_request(BrainTime time) {
  for (Lane& lane : lanes_) {
    if (!lane.empty() && lane.begin()->first < time) {
      QueuedRequest& request = take_request(lane, lane.begin());
      request.input = {};
      return request.ticket;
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
