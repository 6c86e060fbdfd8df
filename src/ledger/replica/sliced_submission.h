#pragma once

#include "ledger/replica/admission_queue.h"

namespace fleetbrain {

// Passes `request` to `send_request`. A submission above kMaxSliceCost is sent as consecutive
// slices, each after the response to the one before: the tasks keep their order, and no log entry
// occupies a replica for long. `callback` gets one response with a result for each task.
void send_in_slices(BrainTime now, proto::LedgerRequest request, LedgerCallback callback,
                    AdmissionQueue::Handler send_request);

}  // namespace fleetbrain
