#pragma once

#include <map>
#include <optional>
#include <string>
#include <unordered_map>
#include <vector>

#include "ledger/leader/leader_context.h"
#include "ledger/leader/quarantine_list.h"
#include "ledger/placement/task_leveler.h"

namespace fleetbrain {

// Decides on the leader's clock whether an idle robot may claim a task, and which retry it may
// take. A new leader starts every backoff again, so one can be late but never early.
class TaskDispatcher {
 public:
  TaskDispatcher(LeaderContext& context, const QuarantineList& quarantines)
      : context_(context), quarantines_(quarantines) {}

  // Call it first for each sync that takes effect.
  void record_sync(const proto::RobotCall& call);
  // Call it for each sync of a robot that works on an attempt.
  void refresh_candidate(BrainTime now, RobotId robot_id);
  // For a robot that is idle and accepts a task: sets the claim of `operation`.
  void plan_claim(BrainTime now, double link_pressure, proto::RobotOperation& operation);
  // For an idle robot that its owner has shed. Returns the value of SyncReply.has_waiting_task.
  bool plan_wake_up(BrainTime now, RobotId robot_id);
  // Call it once an operation with claims_task has been applied, or has failed.
  void finish_claim(BrainTime now, RobotId robot_id);

  // Makes idle robots sync at once for the tasks that would otherwise wait for a periodic sync.
  void prompt_idle_robots(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  // Lets a suspended robot take its next shared task now.
  void allow_trial(BrainTime now, RobotId robot_id);
  [[nodiscard]] std::optional<BrainTime> find_trial_time(RobotId robot_id) const;

 private:
  struct Retry {
    std::uint64_t sequence = 0;  // The key in TaskTable::get_retry_queue().
    std::string task_id;
    TaskTable::QueueKey queue_key;
    TaskRequirement requirement;
    std::vector<std::uint32_t> tried_robot_ids;
    BrainTime due_time;
    bool is_last_grasp = false;  // One more failed grasp ends the task.
    bool is_last_return = false;
  };
  struct Backoff {
    // The task's queue_order and its number of failed and returned attempts.
    std::pair<std::uint64_t, std::uint32_t> failure_key;
    BrainTime due_time;
  };
  using RetryQueue = std::map<TaskTable::QueueKey, Retry>;
  using RetryQueues = std::map<std::string, RetryQueue>;  // By label set.
  // A robot that is expected to ask for a task soon.
  struct Candidate {
    BrainTime idle_time;
    BrainTime sync_time;
    std::uint32_t failure_count = 0;  // Of grasps since its last pick.
  };
  struct LastSync {
    std::optional<BrainId> brain_id;  // That has forwarded it.
    std::uint64_t sync_id = 0;
    // Set if it asked for a task and got none, until the robot is prompted.
    std::optional<BrainTime> idle_time;
    double link_pressure = 0;
    std::uint32_t failure_count = 0;
    bool excludes_shared_queue = false;

    [[nodiscard]] bool is_idle(BrainTime now) const;
  };
  struct Claimant {
    bool needs_shared_task = false;
    double activation_cost = 0;
    Duration sync_age{};
    RobotId robot_id;
    BrainId brain_id;
    friend auto operator<=>(const Claimant&, const Claimant&) = default;
  };
  // A suspended robot gets single shared tasks, so that a pick can end the suspension.
  struct Trials {
    std::uint32_t boot_count = 0;
    std::uint32_t count = 0;
    BrainTime next_time;
    bool has_open_attempt = false;  // The robot has not been idle since its newest assignment.
  };

  [[nodiscard]] TaskCandidate describe_candidate(RobotId robot_id,
                                                 bool excludes_shared_queue) const;
  // As describe_candidate, but due retries count as tasks too.
  [[nodiscard]] TaskCandidate describe_retry_candidate(RobotId robot_id,
                                                       bool excludes_shared_queue) const;
  void add_candidate(BrainTime now, RobotId robot_id, std::uint32_t failure_count);
  void remove_candidate(RobotId robot_id);
  void expire_candidates(BrainTime now);
  bool is_trial_due(BrainTime now, const proto::RobotOperation& operation);
  BrainTime choose_due_time(BrainTime now, const proto::Task& task);
  void release_due_retries(BrainTime now);
  [[nodiscard]] bool is_out_of_service(RobotId robot_id) const {
    return !may_get_task(context_.state.get_robots().get_robot(robot_id));
  }
  [[nodiscard]] const std::string& get_labels(RobotId robot_id) const;
  RetryQueue& get_due_retries(const TaskRequirement& requirement);
  // Considers the retries that are pinned to the robot, or else the shared ones.
  // Returns nullptr if the robot has the labels of none.
  [[nodiscard]] const std::string* find_due_retry_labels(RobotId robot_id, bool is_pinned) const;
  [[nodiscard]] bool has_due_retry(RobotId robot_id, bool is_pinned) const {
    return find_due_retry_labels(robot_id, is_pinned) != nullptr;
  }
  // Whether the robot would be assigned another queued task before `retry`.
  [[nodiscard]] bool has_preceding_task(const Retry& retry, RobotId robot_id) const;
  [[nodiscard]] bool has_better_candidate(BrainTime now, const Retry& retry, RobotId robot_id,
                                          std::uint32_t failure_count) const;
  [[nodiscard]] bool awaits_other_grasp(BrainTime now, const Retry& retry, RobotId robot_id) const;
  // Returns the first due retry that the robot may take, or nullptr.
  const Retry* find_retry(BrainTime now, RobotId robot_id, const LastSync& sync);
  const Retry* find_retry(BrainTime now, RobotId robot_id, const LastSync& sync, RetryQueue& queue);
  // Returns the best few idle robots that could claim a task now, in order.
  std::vector<Claimant> list_claimants(BrainTime now, bool includes_shared_tasks);

  LeaderContext& context_;
  const QuarantineList& quarantines_;
  TaskLeveler leveler_;
  std::uint64_t next_retry_sequence_ = 0;
  std::multimap<BrainTime, Retry> delayed_retries_;            // By the end of the backoff.
  std::map<std::optional<RobotId>, RetryQueues> due_retries_;  // By pinned_robot_id.
  std::unordered_map<RobotId, Retry> claimed_retries_;
  std::unordered_map<std::string, Backoff> backoffs_;  // By task id. The task may have closed.
  std::size_t max_backoff_count_ = 0;  // Above it, the entries of closed tasks are erased.
  // Claims that await their commit, by the label set of the shared queue that they should take
  // from. Without these counts, every idle robot that syncs during one commit would claim the same
  // task.
  std::map<std::string, std::size_t> pending_claim_counts_;
  std::unordered_map<RobotId, std::string> claimed_labels_;
  std::unordered_map<RobotId, Candidate> candidates_;
  std::map<std::uint32_t, std::size_t> candidate_counts_;  // By failure_count; none is 0.
  // When each robot was last idle, or was first seen at work. It outlives the robot's candidacy.
  std::unordered_map<RobotId, BrainTime> idle_times_;
  BrainTime next_expiry_time_;
  std::unordered_map<RobotId, Trials> trials_;
  std::unordered_map<RobotId, LastSync> last_syncs_;
  std::map<RobotId, BrainTime> shared_prompt_times_;  // Of unanswered prompts for shared tasks.
  BrainTime next_prompt_time_ = context_.start_time;
};

}  // namespace fleetbrain
