#pragma once

#include <map>
#include <optional>

#include "ledger/replica/outbox.h"

namespace fleetbrain {

// On a slow link, heartbeats or their replies wait behind a large message for longer than an
// election timeout. The Outbox therefore announces such a message, and its receiver reports the
// start and the end of the transit. Both brains then know that the silence is no failure.
class TransitMonitor {
 public:
  // Call it for every message. If a transit from or to `peer_id` starts or ends, returns for how
  // long that brain may now be silent.
  std::optional<Duration> handle_message(BrainTime now, BrainId peer_id,
                                         const proto::PeerMessage& message, Outbox& outbox);

 private:
  struct Deadlines {
    std::optional<BrainTime> incoming;
    BrainTime outgoing;
  };

  std::map<BrainId, Deadlines> deadlines_;
};

}  // namespace fleetbrain
