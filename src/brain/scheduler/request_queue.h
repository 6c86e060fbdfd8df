#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <vector>

#include "brain/request_context.h"
#include "fleetbrain/policy.h"
#include "motion/motion_plan.h"

namespace fleetbrain {

struct QueuedRequest {
  RequestContext context;
  PolicyInput input;
  MotionPlan committed_motion;
  // Of the tensors' names, types and shapes. A model stacks its inputs, so a batch has one layout.
  std::size_t layout_hash = 0;
  std::size_t decoded_bytes = 0;  // Of input.decoded_tensors.
};

// At most one waiting request of each robot, ordered by a time.
class RequestQueue {
 public:
  using Entries = std::multimap<BrainTime, QueuedRequest>;
  // Owns a request outside of the queue, so that any thread can fill it.
  using Node = Entries::node_type;

  [[nodiscard]] static Node create_node();
  // Replaces the robot's waiting request, if there is one, and keeps the earlier `order_time`.
  // Afterwards `node` is empty, or has the memory of an earlier request.
  void insert_request(BrainTime order_time, Node& node);
  // The result is valid until the next insert_request.
  QueuedRequest& take_request(RobotKey robot_key);

  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  // nullptr if the robot has none.
  [[nodiscard]] const RequestContext* find_request(RobotKey key) const {
    const auto position = positions_.find(key);
    return position != positions_.end() ? &position->second->second.context : nullptr;
  }
  [[nodiscard]] bool contains_robot(RobotKey key) const { return positions_.contains(key); }
  [[nodiscard]] std::size_t get_decoded_bytes() const { return decoded_bytes_; }

 private:
  std::size_t decoded_bytes_ = 0;
  Entries entries_;
  boost::unordered_flat_map<RobotKey, Entries::iterator> positions_;
  std::vector<Node> spare_nodes_;  // At most as many as requests have waited at once.
};

}  // namespace fleetbrain
