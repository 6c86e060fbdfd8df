#include "brain/scheduler/request_queue.h"

#include <bit>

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

void RequestQueue::move_to_batch(Lane& lane, Lane::iterator entry, RequestBatch& batch) {
  QueuedRequest& request = take_request(lane, entry);
  batch.request_contexts.push_back(request.request_context);
  batch.inputs.push_back(std::move(request.input));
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
  if (const auto skipped = positions_.find(std::exchange(skipped_robot_, kNoRobot));
      skipped != positions_.end() && runs_alone(skipped->first) &&
      skipped->second.entry->first >= now + predict_required_time(cost_model, 1)) {
    RequestBatch batch;
    move_to_batch(*skipped->second.lane, skipped->second.entry, batch);
    return batch;
  }
  std::size_t size = std::min(max_size, positions_.size());
  while (size > 0 && !has_requests(size, now + predict_required_time(cost_model, size))) {
    --size;
  }
  // Saturated workers would run only max_size, and never measure the padded size below it.
  const bool should_explore = size == max_size && cost_model.is_measured(size) &&
                              !cost_model.is_measured(std::bit_floor(size));
  const std::size_t efficient_size =
      should_explore ? std::bit_floor(size) : cost_model.find_efficient_size(size);
  if (efficient_size < size) {
    // Padding is still better than refusing the requests that cannot wait for a second batch.
    const BrainTime second_finish_time = now + cost_model.predict_time(efficient_size) +
                                         predict_required_time(cost_model, efficient_size);
    if (has_requests(size - efficient_size, second_finish_time)) {
      size = efficient_size;
    }
  }
  RequestBatch batch;
  batch.request_contexts.reserve(size);
  batch.inputs.reserve(size);
  for (Lane& lane : lanes_) {
    auto entry = lane.lower_bound(now + predict_required_time(cost_model, size));
    while (entry != lane.end() && batch.request_contexts.size() < size) {
      if (runs_alone(entry->second.request_context.robot_key)) {
        if (!batch.request_contexts.empty()) {
          skipped_robot_ = entry++->second.request_context.robot_key;
          continue;
        }
        size = 1;
      }
      move_to_batch(lane, entry++, batch);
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

BrainTime RequestQueue::find_earliest_arrival_time() const {
  BrainTime time = BrainTime::max();
  for (const auto& [robot_key, position] : positions_) {
    time = std::min(time, position.entry->second.request_context.arrival_time);
  }
  return time;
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
