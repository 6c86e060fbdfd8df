#pragma once

#include <map>
#include <string>
#include <unordered_map>

#include "ledger/leader/leader_context.h"
#include "ledger/leader/pool_rollout.h"
#include "ledger/leader/quarantine_list.h"

namespace fleetbrain {

// Connects the pools' rollouts to a site's leader: to its reports, robots, requests and log.
class RolloutController {
 public:
  explicit RolloutController(LeaderContext& context) : context_(context) {}

  // Also ends the `quarantines` that a rollback has made void.
  void exchange_rollout(BrainTime now, const proto::LoadReport& report,
                        proto::LoadReportReply& reply, QuarantineList& quarantines);
  // Call it before placement decides on a boot or a sync. `task` is that of the attempt that the
  // robot still works on, or nullptr. `is_refused`: its owner replies without a usable chunk.
  void set_version_goal(BrainTime now, RobotId robot_id, const std::string& pool,
                        const proto::Task* task, bool is_refused);
  // For each sync of a robot that runs its owner's chunks, or whose input its owner refuses.
  void record_result(BrainTime now, RobotId robot_id, const proto::Task* task, bool is_served);
  // For an idle robot: whether its next attempt should wait for its move to another version.
  bool delays_claim(BrainTime now, RobotId robot_id, bool is_moving);
  // Sets operation.model_version if the robot claims a task, or if its attempt has a new version.
  void plan_model_version(BrainTime now, const proto::Task* task, proto::RobotOperation& operation);

  // `operation` has no body yet. The response has the pool's ModelStatus.
  void change_model(BrainTime now, const proto::ModelRequest& request, proto::Operation operation,
                    LedgerCallback callback);
  [[nodiscard]] proto::LedgerResponse read_model(BrainTime now, const std::string& pool) const;
  // Describes each pool of `status` that has a model version.
  void annotate_status(BrainTime now, proto::SiteStatus& status) const;

 private:
  struct Pool {
    PoolRollout rollout;
    BrainTime next_plan_time = BrainTime::min();
    bool is_committing = false;
  };

  [[nodiscard]] const proto::PoolModel& get_model(const std::string& pool) const;
  // nullptr unless the pool has a rollout, and the configuration declares its stable version.
  Pool* find_active_pool(BrainTime now, const std::string& pool);
  [[nodiscard]] bool is_declared(const std::string& pool, const std::string& version) const;
  [[nodiscard]] bool is_active(const std::string& pool) const;
  [[nodiscard]] std::vector<RolloutBrain> list_brains(BrainTime now, const std::string& pool) const;
  void commit_rollout(const std::string& pool, const proto::Rollout& rollout, bool& is_committing);
  // Returns the rollout that `request` asks for, which can be the present one.
  [[nodiscard]] Result<proto::Rollout> plan_start(BrainTime now,
                                                  const proto::ModelRequest& request) const;

  LeaderContext& context_;
  std::map<std::string, Pool> pools_;
  std::map<std::string, bool> adoptions_;  // By pool: whether a relayed rollout awaits its commit.
  std::unordered_map<RobotId, BrainTime> claim_delay_times_;  // Their starts.
};

}  // namespace fleetbrain
