#pragma once

#include <array>
#include <optional>
#include <span>
#include <vector>

#include "fleetbrain/network_interface.h"
#include "robot/platform/interface_socket.h"

namespace fleetbrain {

// Fails if packets with this code point cannot carry such an observation efficiently over Wi-Fi.
Result<> validate_dscp(int dscp, std::size_t observation_bytes);

// One InterfaceSocket for each of the robot's network interfaces, and the means to wait for them.
class RobotSocket {
 public:
  struct Datagram {
    Endpoint source;
    std::string_view packet;  // Valid until the next receive_datagram.
    std::size_t interface_index = 0;
  };

  // `interfaces` must pass validate_robot_options. If it is empty, there is one for any device.
  static Result<RobotSocket> open_socket(int dscp = 0,
                                         std::span<const NetworkInterface> interfaces = {});

  // For send_datagram and is_blocked.
  void select_interface(std::size_t interface_index) { selected_index_ = interface_index; }
  // Queues the packet until flush_packets.
  void send_datagram(const Endpoint& destination, std::string_view packet) {
    sockets_[selected_index_].send_datagram(destination, packet);
  }
  // Calls InterfaceSocket::replace_unanswered_port and refresh_device. Call it regularly.
  void refresh_sockets(RobotTime now);
  void flush_packets();
  [[nodiscard]] bool is_blocked() const { return sockets_[selected_index_].is_blocked(); }
  [[nodiscard]] const std::string& get_device_error(std::size_t interface_index) const {
    return sockets_[interface_index].get_device_error();
  }
  std::optional<Datagram> receive_datagram();
  // Returns when a datagram is waiting, when a blocked socket is writable, after `timeout`, or
  // after interrupt_wait.
  void wait_for_input(Duration timeout) const;
  // Any thread. Makes one system call, which never blocks.
  void interrupt_wait() const noexcept;
  // False in a forked child.
  [[nodiscard]] bool is_open() const noexcept { return static_cast<bool>(event_); }

 private:
  RobotSocket(std::vector<InterfaceSocket> sockets, ProcessDescriptor event)
      : sockets_(std::move(sockets)), event_(std::move(event)) {}

  std::vector<InterfaceSocket> sockets_;
  ProcessDescriptor event_;
  std::size_t selected_index_ = 0;
  std::size_t receive_index_ = 0;  // It rotates, so that a flood on one interface starves no other.
  std::array<char, kMaxPacketBytes> buffer_{};
};

}  // namespace fleetbrain
