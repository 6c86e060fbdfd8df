#pragma once

#include <array>
#include <optional>
#include <vector>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "support/common/process_descriptor.h"
#include "support/common/send_queue.h"

namespace fleetbrain {

// Fails if packets with this code point cannot carry such an observation efficiently over Wi-Fi.
Result<> validate_dscp(int dscp, std::size_t observation_bytes);

// An unconnected, non-blocking UDP socket on an ephemeral port, and the means to wait for it. Being
// unbound to an address, it keeps working when the robot's address changes.
class RobotSocket {
 public:
  struct Datagram {
    Endpoint source;
    std::string_view packet;  // Valid until the next receive_datagram.
  };

  static Result<RobotSocket> open_socket(int dscp = 0);

  // Queues the packet until flush_packets.
  void send_datagram(const Endpoint& destination, std::string_view packet);
  // Moves to a new port if a destination stays silent: a robot's retries would keep a dead entry of
  // a NAT alive for good. The previous port still receives. Call it regularly.
  void replace_unanswered_port(RobotTime now);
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
  // A destination that has not answered since the newest change of port.
  struct UnansweredFlow {
    Endpoint destination;
    std::optional<RobotTime> first_send_time;
    bool has_new_packet = true;  // Since the newest replace_unanswered_port.
    bool is_bypassed = false;    // Another destination has answered meanwhile.
  };

  RobotSocket(ProcessDescriptor socket, ProcessDescriptor event, int dscp)
      : socket_(std::move(socket)), event_(std::move(event)), output_(socket_.get()), dscp_(dscp) {}

  ProcessDescriptor socket_;
  ProcessDescriptor previous_socket_{[] { return -1; }};
  ProcessDescriptor event_;
  SendQueue output_;
  int dscp_;
  std::vector<UnansweredFlow> flows_;
  int timeout_doubling_count_ = 0;
  std::array<char, kMaxPacketBytes> buffer_{};
};

}  // namespace fleetbrain
