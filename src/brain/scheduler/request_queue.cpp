#include "brain/scheduler/request_queue.h"

namespace fleetbrain {

void RequestQueue::insert_request(RequestPriority priority, const RequestContext& request_context,
                                  PolicyInput&& input) {
  const auto [position, is_new] = positions_.try_emplace(request_context.robot_key);
  if (!is_new) {
    position->second.lane->erase(position->second.entry);
  }
  Lane& lane = lanes_[static_cast<std::size_t>(priority)];
  if (spare_nodes_.empty()) {
    position->second = {&lane, lane.emplace(request_context.deadline,
                                            QueuedRequest{request_context, std::move(input)})};
    return;
  }
  Lane::node_type node = std::move(spare_nodes_.back());
  spare_nodes_.pop_back();
  node.key() = request_context.deadline;
  node.mapped().request_context = request_context;
  node.mapped().input = std::move(input);
  position->second = {&lane, lane.insert(std::move(node))};
}

const RequestContext* RequestQueue::find_request(RobotKey robot_key) const {
  const auto position = positions_.find(robot_key);
  return position != positions_.end() ? &position->second.entry->second.request_context : nullptr;
}

bool RequestQueue::contains_robot(const RobotPredicate& predicate) const {
  return std::ranges::any_of(positions_, [&](const auto& entry) { return predicate(entry.first); });
}

RequestQueue::QueuedRequest& RequestQueue::take_request(Lane& lane, Lane::iterator entry) {
  positions_.erase(entry->second.request_context.robot_key);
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
  batch.request_contexts.reserve(size);
  batch.inputs.reserve(size);
  for (Lane& lane : lanes_) {
    auto entry = lane.lower_bound(now + predict_required_time(cost_model, size));
    while (entry != lane.end() && batch.request_contexts.size() < size) {
      if (runs_alone(entry->second.request_context.robot_key)) {
        if (!batch.request_contexts.empty()) {
          ++entry;
          continue;
        }
        size = 1;
      }
      QueuedRequest& request = take_request(lane, entry++);
      batch.request_contexts.push_back(request.request_context);
      batch.inputs.push_back(std::move(request.input));
    }
  }
  return batch;
}

std::optional<RequestContext> RequestQueue::take_expired_request(BrainTime time) {
  for (Lane& lane : lanes_) {
    if (!lane.empty() && lane.begin()->first < time) {
      QueuedRequest& request = take_request(lane, lane.begin());
      request.input = {};
      return request.request_context;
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
