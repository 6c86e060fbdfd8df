#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <memory>
#include <span>
#include <vector>

#include "protocol/packet_cipher.h"
#include "support/common/file.h"

namespace fleetbrain {

// One UDP socket for many arms, on the loopback device. Each arm sends from an address of its own,
// so the kernel coalesces no packets of different arms, in either direction.
class FleetSocket {
 public:
  static constexpr std::size_t kBatchSize = 64;

  // `brain` is an IPv4 address.
  static Result<std::unique_ptr<FleetSocket>> open_socket(const Endpoint& brain);

  // Queues the packet until flush_batch, or until the batch is full.
  void send_packet(RobotId robot_id, std::string_view packet);
  void flush_batch();
  // The result is valid until the next call.
  std::span<const std::string_view> receive_batch();

 private:
  struct Batch {
    std::array<mmsghdr, kBatchSize> headers{};
    std::array<iovec, kBatchSize> vectors{};
    std::array<PacketBuffer, kBatchSize> buffers{};
  };
  struct Control {
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(in_pktinfo))> bytes;
  };

  FileDescriptor descriptor_{socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK, 0)};
  SocketAddress brain_;
  Batch output_;
  std::array<Control, kBatchSize> controls_{};
  unsigned output_count_ = 0;
  Batch input_;
  std::vector<std::string_view> packets_;
};

}  // namespace fleetbrain
