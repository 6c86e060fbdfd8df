#pragma once

#include "ledger/leader/leader_context.h"

// The exchange in which a robot reports the attempts that a restore has erased from the ledger.
namespace fleetbrain {

// Sets the fields of `reply` from which the robot learns what it has yet to report.
void add_report_progress(const SiteState& state, const proto::RobotCall& call,
                         proto::SyncReply& reply);

// Takes a sync of the robot's current boot, and adds the report to `operation` if this sync ends
// it. Returns whether the robot may be assigned a task.
bool plan_report(const LeaderContext& context, const proto::SyncRequest& sync,
                 proto::RobotOperation& operation);

// If the site has a hold, and the robot has worked for another history whose generation is not
// below the site's, returns an upper bound of that generation.
std::optional<std::uint32_t> find_later_generation(const LeaderContext& context,
                                                   const proto::RobotCall& call);

}  // namespace fleetbrain
