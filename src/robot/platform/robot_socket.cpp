#include "robot/platform/robot_socket.h"

#include <poll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <utility>

#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/timespec.h"

namespace fleetbrain {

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

Result<RobotSocket> RobotSocket::open_socket(int dscp,
                                             std::span<const NetworkInterface> interfaces) {
  std::vector<InterfaceSocket> sockets;
  for (std::size_t index = 0; index < std::max<std::size_t>(interfaces.size(), 1); ++index) {
    Result<InterfaceSocket> socket =
        InterfaceSocket::open_socket(interfaces.empty() ? "" : interfaces[index].name, dscp);
    RETURN_IF_ERROR(socket);
    sockets.push_back(*std::move(socket));
  }
  ProcessDescriptor event([] { return eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC); });
  if (!event) {
    return make_system_error("cannot open an eventfd");
  }
  return RobotSocket(std::move(sockets), std::move(event));
}

void RobotSocket::refresh_sockets(RobotTime now) {
  for (InterfaceSocket& socket : sockets_) {
    socket.refresh_device(now);
    socket.replace_unanswered_port(now);
  }
}

void RobotSocket::flush_packets() {
  std::ranges::for_each(sockets_, &InterfaceSocket::flush_packets);
}

std::optional<RobotSocket::Datagram> RobotSocket::receive_datagram() {
  for (std::size_t count = 0; count < sockets_.size(); ++count) {
    receive_index_ = (receive_index_ + 1) % sockets_.size();
    if (const auto datagram = sockets_[receive_index_].receive_datagram(buffer_)) {
      return Datagram{datagram->source, datagram->packet, receive_index_};
    }
  }
  return std::nullopt;
}

void RobotSocket::wait_for_input(Duration timeout) const {
  const timespec time = to_timespec(std::max(timeout, Duration{}));
  std::array<pollfd, 1 + 2 * kMaxInterfaceCount> descriptors{{{event_.get(), POLLIN}}};
  std::size_t count = 1;
  for (const InterfaceSocket& socket : sockets_) {
    const auto [present, previous] = socket.get_descriptors();
    descriptors[count++] = {present,
                            static_cast<short>(socket.is_blocked() ? POLLIN | POLLOUT : POLLIN)};
    descriptors[count++] = {previous, POLLIN};
  }
  if (ppoll(descriptors.data(), count, &time, nullptr) > 0 && descriptors[0].revents != 0) {
    eventfd_t event_count = 0;
    eventfd_read(event_.get(), &event_count);
  }
}

void RobotSocket::interrupt_wait() const noexcept { eventfd_write(event_.get(), 1); }

}  // namespace fleetbrain
