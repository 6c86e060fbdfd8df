#pragma once

#include "fleetbrain/time.h"

// How long a robot's sync may wait for others, so that they share a wake-up, a peer message and a
// disk sync (journal/decisions/brain/brain_wakeups.md). A robot under cloud control adds both to
// its timeout.
namespace fleetbrain {

// The mean interval between the syncs of a robot whose state does not change.
inline constexpr Duration kSyncInterval = 1s;
// In the brain, for a sync with is_periodic.
inline constexpr Duration kMaxSyncForwardingDelay = 125ms;
// In the site's leader, for the operation of a sync that changes no lease. It waits for the next
// heartbeat or command.
inline constexpr Duration kMaxSyncProposalDelay = 30ms;
// On Wi-Fi, packets that are sent back to back share one channel access. A sync that is not urgent
// waits at most this long for the robot's next message, and its reply for the brain's.
inline constexpr Duration kMaxSyncDeferral = 500ms;

}  // namespace fleetbrain
