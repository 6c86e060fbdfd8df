#include "robot/platform/robot_socket.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/timespec.h"

namespace fleetbrain {
namespace {

// Linux's default net.core.wmem_max, so that every host behaves alike. Fragments beyond it wait in
// the Channel, where a probe overtakes them and an expired message is discarded.
constexpr int kSendBufferBytes = 212'992;

// A port that stays unanswered is kept twice as long as its predecessor, so that a site's outage
// does not fill the table of its NAT.
constexpr Duration kMinPortTimeout = 2s;
constexpr int kMaxPortTimeoutDoublings = 3;
// While other destinations answer. It leaves most of the 2 s of P4 for the failover.
constexpr Duration kFlowTimeout = 750ms;
constexpr std::size_t kMaxFlowCount = 64;

Result<ProcessDescriptor> open_udp_descriptor(int dscp) {
  constexpr int kType = SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC;
  // Linux accepts AF_INET destinations on a dual-stack socket. A kernel without IPv6 has none.
  ProcessDescriptor descriptor([] { return socket(AF_INET6, kType, 0); });
  const int is_ipv6_only = 0;
  if (!descriptor || setsockopt(descriptor.get(), IPPROTO_IPV6, IPV6_V6ONLY, &is_ipv6_only,
                                sizeof(is_ipv6_only)) != 0) {
    descriptor = ProcessDescriptor([] { return socket(AF_INET, kType, 0); });
  }
  if (!descriptor || setsockopt(descriptor.get(), SOL_SOCKET, SO_SNDBUF, &kSendBufferBytes,
                                sizeof(kSendBufferBytes)) != 0) {
    return make_system_error("cannot open a UDP socket");
  }
  RETURN_IF_ERROR(set_socket_dscp(descriptor.get(), dscp));
  return descriptor;
}

}  // namespace

Result<> validate_dscp(int dscp, std::size_t observation_bytes) {
  constexpr int kMinVoiceDscp = 46;
  if (dscp >= kMinVoiceDscp && observation_bytes > kMinMtuPacketBytes) {
    return Error{"dscp=" + std::to_string(dscp) + " must be below " +
                 std::to_string(kMinVoiceDscp) + " for an observation of " +
                 std::to_string(observation_bytes) +
                 " bytes: Wi-Fi's voice class does not aggregate packets"};
  }
  return {};
}

Result<RobotSocket> RobotSocket::open_socket(int dscp) {
  Result<ProcessDescriptor> descriptor = open_udp_descriptor(dscp);
  RETURN_IF_ERROR(descriptor);
  ProcessDescriptor event([] { return eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC); });
  if (!event) {
    return make_system_error("cannot open an eventfd");
  }
  return RobotSocket(*std::move(descriptor), std::move(event), dscp);
}

void RobotSocket::send_datagram(const Endpoint& destination, std::string_view packet) {
  output_.push_packet(destination, packet);
  const auto flow = std::ranges::find(flows_, destination, &UnansweredFlow::destination);
  if (flow != flows_.end()) {
    flow->has_new_packet = true;
  } else if (flows_.size() < kMaxFlowCount) {
    flows_.push_back({destination});
  }
}

void RobotSocket::replace_unanswered_port(RobotTime now) {
  bool has_dead_flow = false;
  for (UnansweredFlow& flow : flows_) {
    flow.first_send_time = flow.first_send_time.value_or(now);
    const Duration silent_time = now - *flow.first_send_time;
    // One lost packet to a brain that the robot no longer needs is no reason for a new port.
    const bool is_in_use = std::exchange(flow.has_new_packet, false);
    has_dead_flow |= flow.is_bypassed
                         ? is_in_use && silent_time >= kFlowTimeout
                         : silent_time >= kMinPortTimeout * (1 << timeout_doubling_count_);
  }
  if (!has_dead_flow) {
    return;
  }
  flows_.clear();
  timeout_doubling_count_ = std::min(timeout_doubling_count_ + 1, kMaxPortTimeoutDoublings);
  // After a failure, the present socket stays in use until the next timeout.
  if (const Result<ProcessDescriptor> descriptor = open_udp_descriptor(dscp_)) {
    previous_socket_ = ProcessDescriptor([&] { return fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0); });
    dup3(descriptor->get(), socket_.get(), O_CLOEXEC);
  }
}

std::optional<RobotSocket::Datagram> RobotSocket::receive_datagram() {
  for (const ProcessDescriptor* descriptor : {&socket_, &previous_socket_}) {
    SocketAddress address;
    const ssize_t size = *descriptor ? recvfrom(descriptor->get(), buffer_.data(), buffer_.size(),
                                                0, address.get_pointer(), &address.size)
                                     : -1;
    if (size < 0) {
      continue;
    }
    const Endpoint source = to_endpoint(*address.get_pointer());
    std::erase_if(flows_, [&](const UnansweredFlow& flow) { return flow.destination == source; });
    for (UnansweredFlow& flow : flows_) {
      flow.is_bypassed = true;
    }
    timeout_doubling_count_ = 0;
    return Datagram{source, {buffer_.data(), static_cast<std::size_t>(size)}};
  }
  return std::nullopt;
}

void RobotSocket::wait_for_input(Duration timeout) const {
  timeout = std::max(timeout, Duration{});
  const timespec time = to_timespec(timeout);
  const auto socket_events = static_cast<short>(is_blocked() ? POLLIN | POLLOUT : POLLIN);
  std::array<pollfd, 3> descriptors{
      {{socket_.get(), socket_events}, {event_.get(), POLLIN}, {previous_socket_.get(), POLLIN}}};
  if (ppoll(descriptors.data(), descriptors.size(), &time, nullptr) > 0 &&
      descriptors[1].revents != 0) {
    eventfd_t count = 0;
    eventfd_read(event_.get(), &count);
  }
}

void RobotSocket::interrupt_wait() const noexcept { eventfd_write(event_.get(), 1); }

}  // namespace fleetbrain
