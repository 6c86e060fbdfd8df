#pragma once

#include <unordered_set>

#include "ledger/state/site_state.h"

namespace fleetbrain {

// Whether the robot may hold picks that a restore has erased, because it has not booted since.
bool has_boot_before_restore(const proto::RobotRecord& robot, std::uint32_t generation);

// Sets the fields of `reply` from which the robot learns which saved outcomes a restore has erased.
void add_positions(const SiteState& state, const proto::SyncRequest& sync, proto::SyncReply& reply);

// After a restore, robots report the picks that it has erased. This class delays the first
// assignment of the generation until they have, so that a resubmitted task does not run twice.
class PickReportBarrier {
 public:
  // From the first sync that the leader receives; for a silent robot, from the newest report.
  static constexpr Duration kMinDelay = 3s;  // For robots that the backup does not list.
  static constexpr Duration kSilentRobotTimeout = 10s;
  static constexpr Duration kReportTimeout = 300s;

  explicit PickReportBarrier(const SiteState& state);

  // Takes a sync of the robot's current boot. Returns whether the robot may be assigned a task.
  bool handle_sync(BrainTime now, RobotId robot_id, const proto::SyncRequest& sync);

 private:
  void start_generation(BrainTime now);

  const SiteState& state_;
  std::uint32_t generation_ = 0;
  bool is_open_ = true;
  std::unordered_set<RobotId> unreported_robot_ids_;
  BrainTime first_sync_time_;
  BrainTime report_time_;  // Of the newest sync of a robot that had more to report.
};

}  // namespace fleetbrain
