#include "server/packet_steering.h"

#include "brain/transport/packet_shard.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// It holds about 600 probes. The robots of an overloaded brain send many times as many probes as
// requests, and the kernel must drop the excess: reading it would take most of the brain's time.
constexpr int kUrgentBufferBytes = 256 << 10;
// Fibonacci hashing spreads any arithmetic progression of robot ids evenly.
constexpr std::uint32_t kHashMultiplier = 0x9E3779B1;

// The program sees the UDP payload, and returns a socket's index in the order of binding.
std::vector<sock_filter> make_steering_program(std::uint32_t shard_count,
                                               std::uint32_t sibling_count) {
  constexpr std::uint32_t kSiteOffset = 1;
  constexpr std::uint32_t kRobotOffset = 5;
  return {
      BPF_STMT(BPF_LD | BPF_W | BPF_LEN, 0),
      BPF_JUMP(BPF_JMP | BPF_JGE | BPF_K, kMinDeferrableBytes, 1, 0), BPF_STMT(BPF_RET | BPF_K, 0),
      // As in get_shard_index.
      BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kSiteOffset), BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
      BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kRobotOffset + 1),
      BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0), BPF_STMT(BPF_ALU | BPF_LSH | BPF_K, 8),
      BPF_STMT(BPF_MISC | BPF_TAX, 0), BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kRobotOffset),
      BPF_STMT(BPF_ALU | BPF_OR | BPF_X, 0), BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, kHashMultiplier),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_ALU | BPF_MUL | BPF_K, shard_count),
      BPF_STMT(BPF_ALU | BPF_RSH | BPF_K, 16), BPF_STMT(BPF_ALU | BPF_MOD | BPF_K, sibling_count),
      BPF_STMT(BPF_ALU | BPF_ADD, 1), BPF_STMT(BPF_RET | BPF_A, 0)};
}

}  // namespace

// Hashes the low byte of the site id and the two low bytes of the robot id.
std::size_t get_shard_index(RobotKey key, std::size_t shard_count) {
  const std::uint32_t value =
      (get_site_id(key).value & 0xFF) << 16 | (get_robot_id(key).value & 0xFFFF);
  return (value * kHashMultiplier >> 16) * shard_count >> 16;
}

Result<> steer_packets(DatagramSocket& socket, std::size_t shard_count, std::size_t sibling_count) {
  RETURN_IF_ERROR(socket.attach_steering_program(make_steering_program(
      static_cast<std::uint32_t>(shard_count), static_cast<std::uint32_t>(sibling_count))));
  // Without it, only a flood of probes costs more.
  setsockopt(socket.get_descriptor(), SOL_SOCKET, SO_RCVBUF, &kUrgentBufferBytes,
             sizeof(kUrgentBufferBytes));
  return {};
}

}  // namespace fleetbrain
