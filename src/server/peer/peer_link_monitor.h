#pragma once

#include <map>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/time.h"

namespace fleetbrain {

// Decides from the echoes of probes whether the link to a peer can carry an election and a commit.
class PeerLinkMonitor {
 public:
  static constexpr Duration kProbeInterval = 1s;
  static constexpr Duration kMaxEchoAge = 3 * kProbeInterval;
  // An election takes several round trips, and a forwarded write two within the API's timeout.
  static constexpr Duration kMaxRoundTrip = 400ms;

  void record_echo(BrainTime now, BrainId peer_id, BrainTime probe_time) {
    // A probe_time in the future is from before a reboot of this host.
    const bool is_timely = probe_time <= now && probe_time >= now - kMaxRoundTrip;
    expiry_times_[peer_id] = is_timely ? now + kMaxEchoAge : BrainTime::min();
  }

  [[nodiscard]] bool has_usable_link(BrainTime now, BrainId peer_id) const {
    const auto entry = expiry_times_.find(peer_id);
    return entry != expiry_times_.end() && now <= entry->second;
  }

 private:
  std::map<BrainId, BrainTime> expiry_times_;
};

}  // namespace fleetbrain
