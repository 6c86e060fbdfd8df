#pragma once

#include <cstddef>
#include <string_view>

#include "support/common/endpoint.h"

namespace fleetbrain {

// The largest UDP payload that either side sends or accepts.
inline constexpr std::size_t kMaxPacketBytes = 1400;

// Where a protocol core writes its packets: a socket, or a simulated link. It never blocks, and may
// drop the packet. `packet` is valid only during the call.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  virtual void send_datagram(const Endpoint& destination, std::string_view packet) = 0;
};

}  // namespace fleetbrain
