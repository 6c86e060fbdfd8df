#pragma once

#include "ledger/state/task_transaction.h"
#include "proto/ledger.pb.h"

namespace fleetbrain {

// Starts, replaces or ends a robot's takeover. Repeating a request changes nothing.
proto::LedgerResponse change_takeover(const TaskTransaction& transaction,
                                      const proto::TakeoverRequest& request);

// The refusal for a session that does not hold the robot.
proto::LedgerResponse make_takeover_conflict(RobotId robot_id, const proto::RobotRecord& robot);

}  // namespace fleetbrain
