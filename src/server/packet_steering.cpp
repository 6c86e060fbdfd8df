#include "server/packet_steering.h"

#include "protocol/packet_cipher.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Resend requests, and most probes and boot requests, are smaller.
constexpr std::uint32_t kMinDeferrableBytes = kPacketOverheadBytes + 32;
// It holds about 600 probes. The robots of an overloaded brain send many times as many probes as
// requests, and the kernel must drop the excess: reading it would take most of the brain's time.
constexpr int kUrgentBufferBytes = 256 << 10;

// The program sees the UDP payload, and returns a socket's index in the order of binding. A load
// beyond the payload returns 0.
std::vector<sock_filter> make_steering_program(std::uint32_t bulk_socket_count) {
  constexpr std::uint32_t kSiteOffset = 1;
  constexpr std::uint32_t kRobotOffset = 5;
  // Fibonacci hashing spreads any arithmetic progression of robot ids evenly.
  constexpr std::uint32_t kHashMultiplier = 0x9E3779B1;
  return {BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
          BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, static_cast<int>(PacketVersion::kBulk), 5, 0),
          BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
          BPF_JUMP(BPF_JMP | BPF_JGT | BPF_K, kMaxNonBulkPacketBytes, 3, 0),
          BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kMinDeferrableBytes, 1, 0),
          BPF_STMT(BPF_RET | BPF_K, 0), BPF_STMT(BPF_RET | BPF_K, 1),
          // Bulk: hash the low byte of the site id and the two low bytes of the robot id.
          BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kSiteOffset), BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
          BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kRobotOffset + 1),
          BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0), BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
          BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kRobotOffset),
          BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0),
          BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier),
          BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16),
          BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, bulk_socket_count),
          BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_ALU | BPF_ADD, 2),
          BPF_STMT(BPF_RET | BPF_A, 0)};
}

}  // namespace

Result<SteeredSockets> steer_packets(DatagramSocket& socket, std::uint32_t bulk_socket_count) {
  auto deferrable_socket = socket.open_sibling(/*shares_local_addresses=*/true);
  RETURN_IF_ERROR(deferrable_socket);
  SteeredSockets sockets{*std::move(deferrable_socket)};
  while (sockets.bulk_sockets.size() < bulk_socket_count) {
    auto bulk_socket = socket.open_sibling(/*shares_local_addresses=*/false);
    RETURN_IF_ERROR(bulk_socket);
    sockets.bulk_sockets.push_back(*std::move(bulk_socket));
  }
  RETURN_IF_ERROR(socket.attach_steering_program(make_steering_program(bulk_socket_count)));
  if (setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &kUrgentBufferBytes,
                 sizeof(kUrgentBufferBytes)) != 0) {
    return make_system_error("cannot set SO_RCVBUF of the socket for probes");
  }
  return sockets;
}

}  // namespace fleetbrain
