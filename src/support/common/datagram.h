#pragma once

#include <cstddef>
#include <string_view>

#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// The largest UDP payload that either side accepts.
inline constexpr std::size_t kMaxPacketBytes = 1400;
// The largest UDP payload that fits an MTU of 1,280 bytes with the IPv6 and UDP headers.
inline constexpr std::size_t kMinMtuPacketBytes = 1280 - 40 - 8;

struct ReceivedDatagram {
  BrainTime arrival_time;
  Endpoint source;
  std::string_view packet;
};

// Where a protocol core writes its packets: a socket, or a simulated link. It never blocks, and may
// drop the packet. `packet` is valid only during the call.
class DatagramSink {
 public:
  virtual ~DatagramSink() = default;
  virtual void send_datagram(const Endpoint& destination, std::string_view packet) = 0;
  // Whether earlier packets still wait for room in the socket's buffer. Fragments then wait too.
  [[nodiscard]] virtual bool is_blocked() const { return false; }
};

}  // namespace fleetbrain
