#pragma once

#include "fleetbrain/result.h"
#include "ledger/leader/leader_context.h"

// Robots repeat what the ledger has told them, and so reveal a leader that lacks committed entries.
namespace fleetbrain {

// Fails only on a deposed leader, or on one that was elected from old disks.
Result<> check_robot_knowledge(const LeaderContext& context, const proto::RobotCall& call);

void add_membership(const LeaderContext& context, const proto::SyncRequest& sync,
                    proto::SyncReply& reply);

}  // namespace fleetbrain
