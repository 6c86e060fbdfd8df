#pragma once

#include "ledger/leader/leader_context.h"

// The exchange in which a robot reports the attempts that a restore has erased from the ledger.
namespace fleetbrain {

// Sets the fields by which the robot decides whether its journal belongs to this ledger.
void add_ledger_id(const SiteState& state, const proto::RobotRecord& robot,
                   proto::BootReply& reply);

// Acknowledges the sync's outcomes, which `state` has applied.
void add_saved_outcomes(const SiteState& state, const proto::RobotCall& call,
                        proto::SyncReply& reply);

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
