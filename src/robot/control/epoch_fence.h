#pragma once

#include "fleetbrain/identifiers.h"

// The fence: every decision on whether a lease may drive the robot.
namespace fleetbrain {

struct Lease {
  Epoch epoch;
  BrainId brain_id;
  friend constexpr bool operator==(const Lease&, const Lease&) = default;
};

// Once a tick has run a chunk of `adopted_epoch`, no lower epoch runs again.
constexpr bool is_epoch_fenced(Epoch epoch, Epoch adopted_epoch) { return epoch < adopted_epoch; }

// A reply counts only under the lease that its request was sent under.
constexpr bool is_reply_authorized(const Lease& claimed_lease, const Lease& request_lease,
                                   Epoch adopted_epoch) {
  return claimed_lease == request_lease && !is_epoch_fenced(claimed_lease.epoch, adopted_epoch);
}

}  // namespace fleetbrain
