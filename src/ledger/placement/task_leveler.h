#pragma once

#include <deque>
#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "ledger/placement/pool_view.h"
#include "proto/robot_control.pb.h"

namespace fleetbrain {

// From 0 for a link that carries the robot's nominal demand, to 1 for one below the minimum demand.
double compute_link_pressure(const proto::LinkReport& link);

// All candidates with ample capacity have the same cost, so that no task waits for one of them.
double compute_activation_cost(const BrainView& owner, double link_pressure);

// See LoadReport.excluded_robot_ids.
bool is_layout_excluded(BrainTime now, const BrainView& owner, RobotId robot_id);

// A robot without a task, at one of its syncs.
struct TaskCandidate {
  RobotId robot_id;
  double link_pressure = 0;  // See compute_link_pressure.
  bool has_pinned_task = false;
  std::size_t shared_task_count = 0;  // Unclaimed tasks without a pin, whose labels the robot has.
  std::string_view labels;
  // Those of the first such task. Only robots that have them compete with this candidate.
  std::string_view task_labels;
};

// Decides which idle robots become active, so that the demand on brains and access points stays
// level without a lease change. In each method, `owner` is the candidate's owner.
class TaskLeveler {
 public:
  // The mean time that a shared task waits for a better candidate.
  static constexpr Duration kSelectionWindow = 50ms;

  // False if one more task could make `owner` shed a robot that holds a task, for lack of capacity
  // or because of its tensor layout.
  [[nodiscard]] bool has_task_capacity(BrainTime now, const BrainView& owner,
                                       const TaskCandidate& candidate);
  // For a candidate under cloud control: true if it should claim a task now.
  bool select_candidate(BrainTime now, const BrainView& owner, const TaskCandidate& candidate);
  // For a candidate that `owner` has shed: true if it should regain cloud control for a task.
  bool select_shed_candidate(BrainTime now, const BrainView& owner, const TaskCandidate& candidate);
  // `task_labels` are those of the shared task that the robot claims.
  void record_claim(BrainTime now, BrainView& owner, RobotId robot_id,
                    std::string_view task_labels = {});

 private:
  struct Rejection {
    BrainTime time;
    double cost = 0;
    std::string labels;
  };
  struct WakeUp {
    BrainTime time;
    BrainId owner_id;
    std::string labels;
  };
  struct Reservation {
    // The robot of a pinned task, or the labels of a shared one.
    using Key = std::variant<RobotId, std::string>;
    Key key;
    BrainTime expiry_time;
  };

  [[nodiscard]] bool has_served_candidate(BrainTime now, const TaskCandidate& candidate) const;
  // A refused task with a pin or labels reserves the next free slot, because the robot that frees
  // a slot would take it again.
  bool request_slot(BrainTime now, const BrainView& owner, const TaskCandidate& candidate);
  // `reserved_count` slots belong to other robots.
  [[nodiscard]] bool has_free_slot(BrainTime now, const BrainView& owner,
                                   const TaskCandidate& candidate,
                                   std::ptrdiff_t reserved_count) const;
  void expire_wake_ups(BrainTime now);

  // Of the newest select_candidate call, by its task_labels.
  std::map<std::string, BrainTime, std::less<>> served_candidate_times_;
  BrainTime next_cleanup_time_ = BrainTime::min();
  std::deque<Rejection> rejections_;    // Candidates that got no task, oldest first.
  std::map<RobotId, WakeUp> wake_ups_;  // Of selected shed robots, until their claims.
  std::map<BrainId, std::vector<Reservation>> reservations_;  // Oldest first.
};

}  // namespace fleetbrain
