#pragma once

#include <array>
#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "brain/robot_entry.h"
#include "brain/scheduler/cost_model.h"

namespace fleetbrain {

// Served in this order; within a priority, by deadline.
enum class RequestPriority : std::uint8_t {
  kExpiring,  // A retry would start after the robot's chunk expires.
  kUrgent,  // The scene has changed, requests were replaced twice, or a failover would be too late.
  kNormal,
  kIdle,      // The robot's rate is below the active rate.
  kNewRobot,  // A new or returning robot without a task, served from spare capacity.
};

// Where and by when a request must be answered.
struct RequestContext {
  RobotKey robot_key = 0;
  Endpoint source;
  PlanSequence sequence;
  Epoch epoch;
  std::uint64_t scene_version = 0;
  std::uint64_t task_hash = 0;     // Of the task's id; 0 without a task.
  PlanSequence received_sequence;  // Of the newest chunk that the robot held.
  RobotTime robot_observation_time;
  RobotTime start_time;
  Duration horizon{};
  Duration coverage{};  // From the observation to the expiry of the chunk that the robot held.
  Duration round_trip{};
  BrainTime first_packet_time;
  BrainTime arrival_time;
  BrainTime observation_time;   // When a request sent at that time would have arrived.
  BrainTime deadline;           // The last time at which the chunk can be sent.
  BrainTime release_time;       // Its slot if requests are aligned, and otherwise arrival_time.
  std::size_t cycle_index = 0;  // As in RobotTiming.
  std::uint32_t extra_reply_count = 0;  // Copies of the chunk, for a lossy link.
  std::uint32_t replaced_count =
      0;  // Consecutive earlier requests that were replaced in the queue.
};

// Element i of both vectors belongs to one request.
struct RequestBatch {
  std::vector<RequestContext> request_contexts;
  std::vector<PolicyInput> inputs;
};

// At most one waiting request of each robot.
class RequestQueue {
 public:
  using RobotPredicate = std::function<bool(RobotKey)>;

  // Replaces the robot's waiting request, if there is one.
  void insert_request(RequestPriority priority, const RequestContext& request_context,
                      PolicyInput&& input);

  // Removes the largest batch, of at most `max_size`, that is predicted to meet the deadline of
  // each of its requests. It is empty if no request can meet its deadline. A robot for which
  // `runs_alone` holds shares no batch. A smaller batch is preferred if it has a higher throughput,
  // as below a padded size.
  RequestBatch take_batch(BrainTime now, std::size_t max_size, const CostModel& cost_model,
                          const RobotPredicate& runs_alone);
  // Removes one request whose deadline is before `time`.
  std::optional<RequestContext> take_expired_request(BrainTime time);

  // The robot's waiting request, or nullptr.
  [[nodiscard]] const RequestContext* find_request(RobotKey robot_key) const;
  [[nodiscard]] bool contains_robot(const RobotPredicate& predicate) const;
  [[nodiscard]] bool is_empty() const { return positions_.empty(); }
  [[nodiscard]] std::size_t get_size() const { return positions_.size(); }
  // Each is BrainTime::max() if the queue is empty.
  [[nodiscard]] BrainTime get_earliest_deadline() const;
  [[nodiscard]] BrainTime find_earliest_arrival_time() const;

 private:
  struct QueuedRequest {
    RequestContext request_context;
    PolicyInput input;
  };
  using Lane = std::multimap<BrainTime, QueuedRequest>;  // By deadline.
  struct Position {
    Lane* lane;
    Lane::iterator entry;
  };

  [[nodiscard]] bool has_requests(std::size_t count, BrainTime min_deadline) const;
  // The result is valid until the next insertion.
  QueuedRequest& take_request(Lane& lane, Lane::iterator entry);
  void move_to_batch(Lane& lane, Lane::iterator entry, RequestBatch& batch);

  static constexpr RobotKey kNoRobot = ~RobotKey{0};

  std::array<Lane, static_cast<std::size_t>(RequestPriority::kNewRobot) + 1>
      lanes_;  // By RequestPriority.
  boost::unordered_flat_map<RobotKey, Position> positions_;
  // The previous batch skipped this robot because it runs alone. It is next, so it cannot starve.
  RobotKey skipped_robot_ = kNoRobot;
  std::vector<Lane::node_type> spare_nodes_;  // At most as many as requests have waited at once.
};

// The batch time that refusal is based on. A result that is late all the same is not sent.
inline Duration predict_required_time(const CostModel& cost_model, std::size_t batch_size) {
  return cost_model.predict_upper_time(batch_size, 0.5);
}

}  // namespace fleetbrain
