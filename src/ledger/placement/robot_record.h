#pragma once

#include "ledger/placement/joint_compatibility.h"
#include "ledger/placement/placement.h"
#include "ledger/placement/site_subset.h"

// What a Placement keeps for each robot.
namespace fleetbrain {

// Exceeds the time until a move shows in the reports of both brains to every site.
inline constexpr Duration kMinOwnershipDuration = kLoadReportInterval * 5;

struct RobotRecord {
  RobotBrains brains;
  std::uint32_t owner_rack = 0;  // As counted in the standby's standby_counts_by_rack.
  BrainTime next_move_time;
  BrainTime move_advice_expiry = BrainTime::min();
  std::optional<BrainId> abandoned_owner;  // Left without advice since the last decision.
  JointCompatibility joints;
  bool allows_version_move = false;
};

// A brain that has never run a batch cannot tell that its policy has hung, and each such brain in a
// row costs a refused robot almost half a horizon.
inline bool is_untested(const BrainView& brain, const FailureReport& failure_report) {
  return failure_report.is_refused && !(brain.report && brain.report->capacity_hz() > 0);
}

}  // namespace fleetbrain
