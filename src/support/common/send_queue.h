#pragma once

#include <sys/socket.h>

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "support/common/datagram.h"

namespace fleetbrain {

// Marks the packets of a UDP socket with a Differentiated Services code point, from 0 to 63.
Result<> set_socket_dscp(int descriptor, int dscp);

// The output of a non-blocking UDP socket. It sends packets in batches, passes consecutive packets
// of one size and destination to the kernel as one buffer (UDP_SEGMENT), and keeps the packets that
// the socket's buffer cannot take yet. Not thread-safe.
class SendQueue {
 public:
  // A packet that would exceed it is dropped.
  static constexpr std::size_t kMaxQueuedBytes = 1 << 20;

  // May append one control message of at most sizeof(in6_pktinfo) bytes to `header`.
  using ControlWriter = std::function<void(const Endpoint& destination, msghdr& header)>;

  // Does not own `descriptor`.
  explicit SendQueue(int descriptor, ControlWriter write_control = {});

  // Queues the packet until flush_packets, or until a batch is full.
  void push_packet(const Endpoint& destination, std::string_view packet);
  // Stops at EAGAIN. Any other error drops its packet, as the network may.
  void flush_packets();
  // Whether the last flush has left packets. Flush again when the socket is writable.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }

 private:
  // Consecutive packets in bytes_.
  struct PacketGroup {
    Endpoint destination;
    std::size_t packet_bytes;
    std::size_t packet_count;

    [[nodiscard]] std::size_t get_byte_count() const { return packet_bytes * packet_count; }
  };

  // Returns the result of sendmmsg for the first groups.
  int send_groups();

  int descriptor_;
  ControlWriter write_control_;
  bool has_segmentation_;
  bool is_blocked_ = false;
  std::string bytes_;
  std::vector<PacketGroup> groups_;
};

}  // namespace fleetbrain
