#pragma once

#include <cstdint>

#include "fleetbrain/result.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

// A model of a conventional design, to compare fleetbrain with (docs/reference/comparison.md):
// hashed placement, first-in-first-out batches, no refusal, one lease per robot that is acquired
// again with a state resync after a timeout, and no fence at the robot. It shares the links, the
// batch times, the faults and the checker with the other runs, and none of the product's cores. It
// has no motion and no tasks.
namespace fleetbrain::sim {

struct ConventionalSettings {
  // A robot without a chunk for this long asks for a new lease, and the lease service drops a brain
  // that has been silent this long.
  Duration lease_timeout = 400ms;
  // From an observation to its chunk's start time. A later chunk is dropped.
  Duration start_delay = 150ms;
  // The batch slots that a brain spends to rebuild a robot's state under a new lease.
  std::uint32_t resync_slot_count = 4;
  // A brain queues one request per robot. If set, a newer one takes the older one's position;
  // otherwise it is dropped, as with a client that waits for its reply.
  bool replaces_queued_request = false;
};

// Fails if the scenario has a fault of a kind that the model lacks.
Result<> run_conventional(const Scenario& scenario, const ConventionalSettings& settings,
                          HistorySink& history);

}  // namespace fleetbrain::sim
