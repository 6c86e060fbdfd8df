#pragma once

#include <map>
#include <memory>
#include <string>
#include <unordered_map>

#include "ledger/placement/placement.h"
#include "ledger/state/site_state.h"

namespace fleetbrain {

// One Placement for each pool, which knows only that pool's brains and robots. The methods without
// a comment are those of Placement, for the pool of the robot or of the report.
class PoolPlacements {
 public:
  PoolPlacements(BrainTime now, std::shared_ptr<const ClusterConfig> config, SiteId site_id,
                 std::uint64_t random_seed);

  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config);
  // A robot is in the default pool until this call. It loses its brains if its pool changes.
  void set_robot_pool(BrainTime now, RobotId robot_id, const std::string& pool);
  proto::LoadReportReply handle_load_report(BrainTime now, const proto::LoadReport& report);
  proto::LoadReportReply handle_capacity_offer(BrainTime now, const proto::CapacityOffer& offer);
  // Each pool counts the queued tasks that its robots could take.
  void sample_demand(BrainTime now, const SiteState& state);

  void set_robot_brains(BrainTime now, RobotId robot_id, const RobotBrains& brains) {
    get_placement(robot_id).set_robot_brains(now, robot_id, brains);
  }
  PlacementDecision decide_placement(BrainTime now, RobotId robot_id,
                                     const FailureReport& failure_report) {
    return get_placement(robot_id).decide_placement(now, robot_id, failure_report);
  }
  void set_version_goal(RobotId robot_id, VersionGoal goal) {
    get_placement(robot_id).set_version_goal(robot_id, std::move(goal));
  }
  BrainView* find_owner(BrainTime now, RobotId robot_id) {
    return get_placement(robot_id).find_owner(now, robot_id);
  }
  [[nodiscard]] const BrainConfig* find_remote_brain(RobotId robot_id) const {
    return get_placement(robot_id).find_remote_brain(robot_id);
  }

  // A listed or joined brain of any pool; nullptr if it is unknown.
  [[nodiscard]] const BrainConfig* find_brain(BrainId brain_id) const;
  // Those of all pools.
  [[nodiscard]] std::vector<proto::ZoneStatus> get_zone_statuses() const;
  [[nodiscard]] std::vector<BrainLoad> get_brain_loads(BrainTime now) const;

 private:
  Placement& find_or_add_placement(BrainTime now, const std::string& pool);
  [[nodiscard]] Placement& get_placement(RobotId robot_id) const;

  std::shared_ptr<const ClusterConfig> config_;
  SiteId site_id_;
  std::uint64_t random_seed_;
  // Has each configured pool, and each that a robot is in.
  std::map<std::string, std::unique_ptr<Placement>> placements_;
  std::unordered_map<RobotId, std::string> robot_pools_;  // Omits the default pool's robots.
};

}  // namespace fleetbrain
