#pragma once

#include <map>
#include <set>
#include <string>

#include "ledger/leader/leader_context.h"

namespace fleetbrain {

// The model versions of one pool during one term: it chooses the canary robots, tells the brains
// what to load, and advances or stops the stored proto::Rollout.
class PoolRollout {
 public:
  // `pool` is as in RobotRecord.
  PoolRollout(LeaderContext& context, std::string pool);

  proto::ModelDirective handle_load_report(BrainTime now, const proto::LoadReport& report);
  // The robot has refused a chunk.
  void record_invalid_chunk(RobotId robot_id);
  // Call it once a second.
  void advance_rollout(BrainTime now);
  // Returns the record that `request` leads to, or std::nullopt if it has taken effect already. The
  // code of an Error is a LedgerResponse::Status.
  [[nodiscard]] Result<std::optional<proto::Rollout>> plan_request(
      BrainTime now, const proto::ModelRequest& request) const;
  void commit_rollout(const proto::Operation& operation, LedgerCallback callback = {});

  // For the robot's next task.
  [[nodiscard]] const std::string& choose_version(RobotId robot_id) const;
  // That of the robot's task, if it has one.
  [[nodiscard]] const std::string& get_robot_version(RobotId robot_id) const;
  [[nodiscard]] proto::ModelStatus get_status(BrainTime now) const;

 private:
  struct Brain {
    proto::LoadReport report;
    BrainTime report_time;
    // Before it ran the candidate; 0 if this leader has not seen that.
    double stable_capacity_hz = 0;
    bool may_load = false;  // It has been told to load the candidate.
  };
  struct Slowdown {
    std::uint64_t batch_count = 0;
    double log_sum = 0;
    double stable_load = 0;  // The present demand over the capacity before the candidate.
  };

  [[nodiscard]] const proto::Rollout* get_rollout() const;
  [[nodiscard]] const PolicyConfig& get_policy() const;
  [[nodiscard]] const std::string& get_stable_version() const;
  [[nodiscard]] bool can_be_canary(const proto::RobotRecord& robot) const;
  // The pool's online robots that can name a version, in the order in which they become canaries.
  [[nodiscard]] std::vector<RobotId> list_robots() const;
  // The serving brains that lack `version`, in the order in which they load it.
  [[nodiscard]] std::vector<BrainId> list_cold_brains(BrainTime now,
                                                      const std::string& version) const;
  [[nodiscard]] Slowdown sum_slowdown(BrainTime now) const;
  // Empty if the rollout can take its next step.
  [[nodiscard]] std::string find_pending_condition(BrainTime now,
                                                   const proto::Rollout& rollout) const;
  [[nodiscard]] Result<std::optional<proto::Rollout>> plan_start(
      const proto::ModelRequest& request) const;
  [[nodiscard]] proto::Rollout plan_rollback(BrainTime now) const;
  void select_canaries();
  void check_slowdown(BrainTime now);
  void check_failure_rates(BrainTime now);
  void stop_rollout(BrainTime now, const std::string& reason, bool aborts_tasks);
  void commit_step(proto::Rollout rollout);

  LeaderContext& context_;
  std::string pool_;
  std::map<BrainId, Brain> brains_;
  std::set<RobotId> canaries_;
  std::size_t robot_count_ = 0;          // Of list_robots.
  std::set<std::string> task_versions_;  // Of the pool's assigned and started tasks.
  // The robots that have refused a chunk in this stage, and whether each was a canary.
  std::map<RobotId, bool> refusing_robots_;
  BrainTime stage_time_;  // A new leader starts the stage's duration again.
  int pending_commit_count_ = 0;
};

}  // namespace fleetbrain
