#pragma once

#include <array>
#include <optional>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "support/common/process_descriptor.h"
#include "support/common/send_queue.h"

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

  Result<> set_dscp(int dscp) const { return set_socket_dscp(socket_.get(), dscp); }
  // Queues the packet until flush_packets.
  void send_datagram(const Endpoint& destination, std::string_view packet) {
    output_.push_packet(destination, packet);
  }
  void flush_packets() { output_.flush_packets(); }
  [[nodiscard]] bool is_blocked() const { return output_.is_blocked(); }
  std::optional<Datagram> receive_datagram();
  // Returns when a datagram is waiting, when a blocked socket is writable, after `timeout`, or
  // after interrupt_wait.
  void wait_for_input(Duration timeout) const;
  // Any thread. Makes one system call, which never blocks.
  void interrupt_wait() const noexcept;
  // False in a forked child.
  [[nodiscard]] bool is_open() const noexcept { return static_cast<bool>(socket_); }

 private:
  RobotSocket(ProcessDescriptor socket, ProcessDescriptor event)
      : socket_(std::move(socket)), event_(std::move(event)), output_(socket_.get()) {}

  ProcessDescriptor socket_;
  ProcessDescriptor event_;
  SendQueue output_;
  std::array<char, kMaxPacketBytes> buffer_{};
};

}  // namespace fleetbrain
