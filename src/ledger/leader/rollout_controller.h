#pragma once

#include "ledger/leader/pool_rollout.h"

namespace fleetbrain {

// Passes a leader's events to the PoolRollout of their pool.
class RolloutController {
 public:
  explicit RolloutController(LeaderContext& context) : context_(context) { add_pools(); }

  // Call it after each change of the configuration.
  void add_pools();
  // `operation` has no body, and holds the request's audit entry.
  void handle_request(BrainTime now, const proto::ModelRequest& request, proto::Operation operation,
                      LedgerCallback callback);
  void handle_load_report(BrainTime now, const proto::LoadReport& report,
                          proto::LoadReportReply& reply);
  // Gives the claim in `operation` its version.
  void handle_sync(const proto::SyncRequest& sync, proto::RobotOperation& operation);
  void advance_rollouts(BrainTime now);

  // std::nullopt if the robot's SDK names no version, or its pool is not configured.
  [[nodiscard]] std::optional<std::string> find_robot_version(RobotId robot_id) const;
  // Adds the versions to a response that holds a site's or robots' status.
  void annotate_response(BrainTime now, proto::LedgerResponse& response) const;

 private:
  LeaderContext& context_;
  std::map<std::string, PoolRollout, std::less<>> pools_;  // By RobotRecord.pool; never erased.
};

}  // namespace fleetbrain
