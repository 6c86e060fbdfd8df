#pragma once

#include "ledger/replica/replica_supervisor.h"

namespace fleetbrain {

// Executes an operator's request on this brain's replica.
proto::LedgerResponse execute_admin_request(BrainTime now, const NodeContext& context,
                                            ReplicaSupervisor& supervisor,
                                            const proto::AdminRequest& request);

}  // namespace fleetbrain
