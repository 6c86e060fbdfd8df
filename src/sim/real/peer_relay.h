#pragma once

#include <functional>
#include <optional>

#include "fleetbrain/time.h"
#include "support/net/event_loop.h"

namespace fleetbrain::sim {

// Stands between the brains that connect to one brain and that brain's peer port, and delays or
// drops whole frames (server/peer/peer_frame.h). It belongs to the thread of its loop, and
// is destroyed only after the loop has stopped.
class PeerRelay {
 public:
  // Returns the extra delay of a frame from brain `sender` to brain `receiver`, unless it is lost.
  using FrameRouter = std::function<std::optional<Duration>(
      std::uint32_t sender, std::uint32_t receiver, std::size_t byte_count)>;

  struct Options {
    std::uint32_t brain = 0;
    Endpoint brain_endpoint;  // Where the brain really listens.
    Duration delay{};         // One way.
    FrameRouter route_frame;
  };

  PeerRelay(EventLoop& loop, Options options);

  Result<> start_listening(const Endpoint& endpoint) { return listener_.start_listening(endpoint); }
  [[nodiscard]] Endpoint get_endpoint() const { return listener_.get_endpoint(); }

 private:
  Options options_;
  TcpListener listener_;
};

}  // namespace fleetbrain::sim
