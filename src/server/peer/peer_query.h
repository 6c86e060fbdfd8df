#pragma once

#include <functional>
#include <string>

#include "protocol/cluster_secrets.h"
#include "support/net/event_loop.h"

namespace fleetbrain {

struct PeerQueryResult {
  enum class Status : std::uint8_t { kAnswered, kUnanswered, kRefused };

  Status status = Status::kUnanswered;
  std::string text;         // The reply, or why there is none.
  Endpoint local_endpoint;  // Of the connection.
};

// Sends `request` to the PeerReceiver at `endpoint`, which replies on the same connection, and so
// need not know the sender. `callback` runs once on `loop`, unless the loop stops first.
void query_peer(EventLoop& loop, const Endpoint& endpoint, BrainId sender_id,
                const ClusterSecrets& secrets, std::string request, Duration timeout,
                std::function<void(PeerQueryResult result)> callback);

}  // namespace fleetbrain
