#pragma once

#include <memory>
#include <vector>

#include "support/net/datagram_socket.h"

namespace fleetbrain {

// More sockets on a brain's robot port. The original socket keeps the urgent packets: probes and
// resend requests.
struct SteeredSockets {
  // Small requests and ledger calls. Never use it concurrently with the original socket.
  std::unique_ptr<DatagramSocket> deferrable_socket;
  // Each gets all bulk packets of its robots, and any packet that the kernel has coalesced.
  std::vector<std::unique_ptr<DatagramSocket>> bulk_sockets;
};

// Requires bulk_socket_count > 0. After an error, `socket` still receives all packets.
Result<SteeredSockets> steer_packets(DatagramSocket& socket, std::uint32_t bulk_socket_count);

}  // namespace fleetbrain
