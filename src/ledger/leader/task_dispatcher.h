#pragma once

#include <array>
#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/leader/leader_context.h"
#include "ledger/placement/task_leveler.h"

namespace fleetbrain {

// Decides on the leader's clock whether an idle robot may claim a task, and which retry it may
// take. A new leader starts every backoff again, so one can be late but never early.
class TaskDispatcher {
 public:
  explicit TaskDispatcher(LeaderContext& context) : context_(context) {}

  // Call it for each sync of a robot that works on an attempt.
  void refresh_candidate(BrainTime now, RobotId robot_id);
  // For a robot that is idle and accepts a task: sets the claim of `operation`.
  void plan_claim(BrainTime now, double link_pressure, proto::RobotOperation& operation);
  // For an idle robot that its owner has shed. Returns the value of SyncReply.has_waiting_task.
  bool plan_wake_up(BrainTime now, RobotId robot_id);
  // Call it once an operation with claims_task has been applied, or has failed.
  void finish_claim(BrainTime now, RobotId robot_id);

 private:
  struct Retry {
    std::uint64_t sequence = 0;  // The key in TaskTable::get_retry_queue().
    std::string task_id;
    TaskTable::QueueKey queue_key;
    std::optional<RobotId> pinned_robot_id;
    std::vector<std::uint32_t> tried_robot_ids;
  };
  using RetryQueue = std::map<TaskTable::QueueKey, Retry>;
  // A robot that is expected to ask for a task soon.
  struct Candidate {
    BrainTime idle_time;
    BrainTime sync_time;
    bool has_failed_last_grasp = false;
  };
  // A suspended robot gets single shared tasks, so that a pick can end the suspension.
  struct Trials {
    std::uint32_t boot_count = 0;
    std::uint32_t count = 0;
    BrainTime next_time;
  };

  [[nodiscard]] TaskCandidate describe_candidate(RobotId robot_id,
                                                 bool excludes_shared_queue) const;
  void add_candidate(BrainTime now, RobotId robot_id, bool has_failed_last_grasp);
  void remove_candidate(RobotId robot_id);
  void expire_candidates(BrainTime now);
  bool is_trial_due(BrainTime now, const proto::RobotOperation& operation);
  void release_due_retries(BrainTime now);
  [[nodiscard]] bool has_due_retry(std::optional<RobotId> pinned_robot_id) const;
  [[nodiscard]] bool has_better_candidate(const Retry& retry, RobotId robot_id,
                                          bool has_failed_last_grasp) const;
  // Removes and returns the first due retry that the robot may take.
  std::optional<Retry> take_retry(const proto::RobotOperation& claim, bool has_failed_last_grasp);

  LeaderContext& context_;
  TaskLeveler leveler_;
  std::uint64_t next_retry_sequence_ = 0;
  std::multimap<BrainTime, Retry> delayed_retries_;           // By the end of the backoff.
  std::map<std::optional<RobotId>, RetryQueue> due_retries_;  // By pinned_robot_id.
  std::unordered_map<RobotId, Retry> claimed_retries_;
  // Claims that await their commit. Without this count, every idle robot that syncs during one
  // commit would claim the same task.
  std::size_t pending_claim_count_ = 0;
  std::unordered_map<RobotId, Candidate> candidates_;
  std::size_t failing_candidate_count_ = 0;  // With has_failed_last_grasp.
  BrainTime next_expiry_time_;
  std::unordered_map<RobotId, Trials> trials_;
};

}  // namespace fleetbrain
