#pragma once

#include <array>
#include <optional>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "robot/platform/process_descriptor.h"
#include "support/common/datagram.h"

namespace fleetbrain {

// An unconnected, non-blocking UDP socket on an ephemeral port, and the means to wait for it. Being
// unbound to an address, it keeps working when the robot's address changes.
class RobotSocket {
 public:
  struct Datagram {
    Endpoint source;
    std::string_view packet;  // Valid until the next receive_datagram.
  };

  static Result<RobotSocket> open_socket();

  // Drops the packet on any error, as the network may.
  void send_datagram(const Endpoint& destination, std::string_view packet) const;
  std::optional<Datagram> receive_datagram();
  // Returns when a datagram is waiting, after `timeout`, or after interrupt_wait.
  void wait_for_input(Duration timeout) const;
  // Any thread. Makes one system call, which never blocks.
  void interrupt_wait() const noexcept;
  // False in a forked child.
  [[nodiscard]] bool is_open() const noexcept { return static_cast<bool>(socket_); }

 private:
  RobotSocket(ProcessDescriptor socket, ProcessDescriptor event)
      : socket_(std::move(socket)), event_(std::move(event)) {}

  ProcessDescriptor socket_;
  ProcessDescriptor event_;
  std::array<char, kMaxPacketBytes> buffer_{};
};

}  // namespace fleetbrain
