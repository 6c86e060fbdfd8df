#include "brain/scheduler/request_queue.h"

#include "support/common/prefetch.h"

namespace fleetbrain {

QueuedRequest& RequestQueue::prepare_request() {
  if (prepared_node_.empty() && spare_nodes_.empty()) {
    prepared_node_ = entries_.extract(entries_.emplace());
  } else if (prepared_node_.empty()) {
    prepared_node_ = std::move(spare_nodes_.back());
    spare_nodes_.pop_back();
    // Another core has used it last.
    if (!spare_nodes_.empty()) {
      prefetch_object(spare_nodes_.back().mapped());
    }
  }
  return prepared_node_.mapped();
}

void RequestQueue::insert_request(BrainTime order_time) {
  const RobotKey robot_key = prepared_node_.mapped().context.robot_key;
  if (const auto position = positions_.find(robot_key); position != positions_.end()) {
    order_time = std::min(order_time, position->second->first);
    take_request(robot_key).input = {};
  }
  decoded_bytes_ += prepared_node_.mapped().decoded_bytes;
  prepared_node_.key() = order_time;
  positions_[robot_key] = entries_.insert(entries_.end(), std::move(prepared_node_));
}

QueuedRequest& RequestQueue::take_request(RobotKey robot_key) {
  const auto position = positions_.find(robot_key);
  // A batch usually takes that one next.
  if (const auto next = std::next(position->second); next != entries_.end()) {
    prefetch_object(*next);
  }
  spare_nodes_.push_back(entries_.extract(position->second));
  positions_.erase(position);
  decoded_bytes_ -= spare_nodes_.back().mapped().decoded_bytes;
  return spare_nodes_.back().mapped();
}

}  // namespace fleetbrain
