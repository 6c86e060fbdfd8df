#include "brain/scheduler/request_queue.h"

#include <utility>

#include "support/common/prefetch.h"

namespace fleetbrain {

RequestQueue::Node RequestQueue::create_node() {
  Entries entries;
  return entries.extract(entries.emplace());
}

void RequestQueue::insert_request(BrainTime order_time, Node& node) {
  const RobotKey robot_key = node.mapped().context.robot_key;
  if (const auto position = positions_.find(robot_key); position != positions_.end()) {
    order_time = std::min(order_time, position->second->first);
    take_request(robot_key).input = {};
  }
  decoded_bytes_ += node.mapped().decoded_bytes;
  node.key() = order_time;
  positions_[robot_key] = entries_.insert(entries_.end(), std::exchange(node, {}));
  if (!spare_nodes_.empty()) {
    node = std::move(spare_nodes_.back());
    spare_nodes_.pop_back();
  }
}

QueuedRequest& RequestQueue::take_request(RobotKey robot_key) {
  const auto position = positions_.find(robot_key);
  // A batch usually takes that one next.
  if (const auto next = std::next(position->second); next != entries_.end()) {
    prefetch_for_write(*next);
  }
  spare_nodes_.push_back(entries_.extract(position->second));
  positions_.erase(position);
  decoded_bytes_ -= spare_nodes_.back().mapped().decoded_bytes;
  return spare_nodes_.back().mapped();
}

}  // namespace fleetbrain
