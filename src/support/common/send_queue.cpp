#include "support/common/send_queue.h"

#include <netinet/in.h>
#include <netinet/udp.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <span>

#include "support/common/control_message.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

constexpr int kMaxDscp = 63;
constexpr std::size_t kMaxGroupsPerCall = 32;
// Linux allows 64 segments, and 64 KiB in all.
constexpr std::size_t kMaxSegmentCount = 44;
static_assert(kMaxSegmentCount * kMaxPacketBytes < 65'000);

// A kernel before 4.18 would ignore the control message, and send a group as one datagram.
bool supports_segmentation(int descriptor) {
  int segment_bytes = 0;
  socklen_t size = sizeof(segment_bytes);
  return getsockopt(descriptor, SOL_UDP, UDP_SEGMENT, &segment_bytes, &size) == 0;
}

}  // namespace

Result<> set_socket_dscp(int descriptor, int dscp) {
  if (dscp < 0 || dscp > kMaxDscp) {
    return Error{"dscp=" + std::to_string(dscp) + " must be from 0 to " + std::to_string(kMaxDscp)};
  }
  // The low two bits are ECN. A dual-stack socket needs both options; an IPv4 socket has only one.
  const int value = dscp << 2;
  if (setsockopt(descriptor, IPPROTO_IP, IP_TOS, &value, sizeof(value)) != 0 ||
      (setsockopt(descriptor, IPPROTO_IPV6, IPV6_TCLASS, &value, sizeof(value)) != 0 &&
       errno != ENOPROTOOPT)) {
    return make_system_error("cannot set dscp=" + std::to_string(dscp));
  }
  return {};
}

SendQueue::SendQueue(int descriptor, ControlWriter write_control)
    : descriptor_(descriptor),
      write_control_(std::move(write_control)),
      has_segmentation_(supports_segmentation(descriptor)) {}

void SendQueue::push_packet(const Endpoint& destination, std::string_view packet) {
  if (!is_blocked_ &&
      (groups_.size() >= kMaxGroupsPerCall || bytes_.size() > kMaxQueuedBytes / 4)) {
    flush_packets();
  }
  if (packet.empty() || bytes_.size() + packet.size() > kMaxQueuedBytes) {
    return;
  }
  bytes_ += packet;
  if (has_segmentation_ && !groups_.empty() && groups_.back().destination == destination &&
      groups_.back().packet_bytes == packet.size() &&
      groups_.back().packet_count < kMaxSegmentCount) {
    ++groups_.back().packet_count;
  } else {
    groups_.push_back({destination, packet.size(), 1});
  }
}

void SendQueue::flush_packets() {
  is_blocked_ = false;
  while (!groups_.empty()) {
    const int sent_count = send_groups();
    if (sent_count < 0 && errno == EAGAIN) {
      is_blocked_ = true;
      return;
    }
    if (sent_count < 0 && groups_.front().packet_count > 1) {
      // A route refuses segmentation if it has IPsec, no checksum offload or too small an MTU.
      const std::size_t packet_count = std::exchange(groups_.front().packet_count, 1);
      groups_.insert(groups_.begin(), packet_count - 1, PacketGroup(groups_.front()));
      continue;
    }
    const int finished_count = std::max(sent_count, 1);
    std::size_t byte_count = 0;
    for (const PacketGroup& group : std::span(groups_).first(finished_count)) {
      byte_count += group.get_byte_count();
    }
    bytes_.erase(0, byte_count);
    groups_.erase(groups_.begin(), groups_.begin() + finished_count);
  }
}

int SendQueue::send_groups() {
  constexpr std::size_t kControlBytes =
      CMSG_SPACE(sizeof(std::uint16_t)) + CMSG_SPACE(sizeof(in6_pktinfo));
  struct Slot {
    SocketAddress address;
    iovec vector;
    alignas(cmsghdr) std::array<char, kControlBytes> control;
  };
  std::array<Slot, kMaxGroupsPerCall> slots;
  std::array<mmsghdr, kMaxGroupsPerCall> headers;
  const std::size_t group_count = std::min(groups_.size(), kMaxGroupsPerCall);
  std::size_t offset = 0;
  for (std::size_t index = 0; index < group_count; ++index) {
    const PacketGroup& group = groups_[index];
    // Linux accepts an AF_INET destination on a dual-stack socket.
    Slot& slot = slots[index];
    slot = {to_socket_address(group.destination), {&bytes_[offset], group.get_byte_count()}, {}};
    offset += group.get_byte_count();
    msghdr& header = headers[index].msg_hdr;
    header = {.msg_name = slot.address.get_pointer(),
              .msg_namelen = slot.address.size,
              .msg_iov = &slot.vector,
              .msg_iovlen = 1,
              .msg_control = slot.control.data()};
    if (group.packet_count > 1) {
      append_control_message(header, SOL_UDP, UDP_SEGMENT,
                             static_cast<std::uint16_t>(group.packet_bytes));
    }
    if (write_control_) {
      write_control_(group.destination, header);
    }
  }
  return sendmmsg(descriptor_, headers.data(), static_cast<unsigned>(group_count), 0);
}

}  // namespace fleetbrain
