#pragma once

#include "ledger/leader/leader_context.h"

// Connects the lease table to Placement, and issues the grants that the table holds.
namespace fleetbrain {

// Tells Placement the robot's committed brains.
void mirror_leases(BrainTime now, LeaderContext& context, RobotId robot_id);

proto::LeaseChange plan_boot_leases(BrainTime now, LeaderContext& context, RobotId robot_id);

// Sets operation.lease_change if the sync calls for one. Returns whether the robot should move to
// its standby.
bool plan_sync_leases(BrainTime now, LeaderContext& context, const proto::RobotCall& call,
                      proto::RobotOperation& operation);

// Each adds the committed grants that the robot lacks.
void add_grants(const LeaderContext& context, RobotId robot_id, proto::BootReply& reply);
void add_grants(const LeaderContext& context, RobotId robot_id, const proto::SyncRequest& sync,
                proto::SyncReply& reply);

}  // namespace fleetbrain
