#include "robot/platform/interface_socket.h"

#include <fcntl.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "support/common/check.h"
#include "support/common/file.h"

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
constexpr Duration kDeviceRefreshInterval = 250ms;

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

Result<> bind_to_device(int descriptor, const std::string& device_name) {
  if (setsockopt(descriptor, SOL_SOCKET, SO_BINDTODEVICE, device_name.data(),
                 static_cast<socklen_t>(device_name.size())) != 0) {
    return make_system_error(
        "interfaces: cannot bind a socket to a device, which needs Linux 5.7 or CAP_NET_RAW");
  }
  return {};
}

}  // namespace

Result<InterfaceSocket> InterfaceSocket::open_socket(std::string device_name, int dscp) {
  Result<ProcessDescriptor> descriptor = open_udp_descriptor(dscp);
  RETURN_IF_ERROR(descriptor);
  InterfaceSocket socket(*std::move(descriptor), std::move(device_name), dscp);
  if (!socket.device_name_.empty()) {
    // It needs the same permission as any other device, so a lack of that shows at the start.
    const Result<ProcessDescriptor> trial = open_udp_descriptor(dscp);
    RETURN_IF_ERROR(trial);
    RETURN_IF_ERROR(bind_to_device(trial->get(), "lo"));
    socket.refresh_device(read_robot_clock());
  }
  return socket;
}

Result<> InterfaceSocket::replace_socket() {
  const Result<ProcessDescriptor> descriptor = open_udp_descriptor(dscp_);
  RETURN_IF_ERROR(descriptor);
  RETURN_IF_ERROR(device_name_.empty() ? Result<>()
                                       : bind_to_device(descriptor->get(), device_name_));
  previous_socket_ = ProcessDescriptor([&] { return fcntl(socket_.get(), F_DUPFD_CLOEXEC, 0); });
  dup3(descriptor->get(), socket_.get(), O_CLOEXEC);
  return {};
}

int InterfaceSocket::inspect_device() {
  ifreq request{};
  device_name_.copy(request.ifr_name, sizeof(request.ifr_name) - 1);
  if (ioctl(socket_.get(), SIOCGIFFLAGS, &request) != 0) {
    device_error_ = "the device does not exist";
    return 0;
  }
  if ((request.ifr_flags & IFF_UP) == 0) {
    device_error_ = "the device is down";
  } else {
    device_error_ = (request.ifr_flags & IFF_RUNNING) == 0 ? "the device has no carrier" : "";
  }
  return ioctl(socket_.get(), SIOCGIFINDEX, &request) == 0 ? request.ifr_ifindex : 0;
}

void InterfaceSocket::refresh_device(RobotTime now) {
  if (device_name_.empty() || now < refresh_time_) {
    return;
  }
  refresh_time_ = now + kDeviceRefreshInterval;
  const int index = inspect_device();
  if (index == device_index_) {
    return;
  }
  const Result<> result = index != 0 ? replace_socket() : Result<>();
  device_index_ = result ? index : 0;
  if (!result) {
    device_error_ = result.error().message;
  }
}

void InterfaceSocket::send_datagram(const Endpoint& destination, std::string_view packet) {
  // An unbound socket would send through any device, a metered one too.
  if (!device_name_.empty() && device_index_ == 0) {
    return;
  }
  output_.push_packet(destination, packet);
  const auto flow = std::ranges::find(flows_, destination, &UnansweredFlow::destination);
  if (flow != flows_.end()) {
    flow->has_new_packet = true;
  } else if (flows_.size() < kMaxFlowCount) {
    flows_.push_back({destination});
  }
}

void InterfaceSocket::replace_unanswered_port(RobotTime now) {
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
  std::ignore = replace_socket();  // The next timeout tries again.
}

std::optional<InterfaceSocket::Datagram> InterfaceSocket::receive_datagram(std::span<char> buffer) {
  for (const ProcessDescriptor* descriptor : {&socket_, &previous_socket_}) {
    SocketAddress address;
    const ssize_t size = *descriptor ? recvfrom(descriptor->get(), buffer.data(), buffer.size(), 0,
                                                address.get_pointer(), &address.size)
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
    return Datagram{source, {buffer.data(), static_cast<std::size_t>(size)}};
  }
  return std::nullopt;
}

}  // namespace fleetbrain
