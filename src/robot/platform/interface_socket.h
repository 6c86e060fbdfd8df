#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "fleetbrain/result.h"
#include "fleetbrain/time.h"
#include "support/common/process_descriptor.h"
#include "support/common/send_queue.h"

namespace fleetbrain {

// An unconnected, non-blocking UDP socket on an ephemeral port, optionally bound to one network
// device. Being unbound to an address, it keeps working when the robot's address changes.
class InterfaceSocket {
 public:
  struct Datagram {
    Endpoint source;
    std::string_view packet;
  };

  // An empty `device_name` leaves the choice to the routing table. The device need not exist yet.
  static Result<InterfaceSocket> open_socket(std::string device_name, int dscp);

  // Queues the packet until flush_packets. Drops it while the device is absent.
  void send_datagram(const Endpoint& destination, std::string_view packet);
  // Moves to a new port if a destination stays silent: a robot's retries would keep a dead entry of
  // a NAT alive for good. The previous port still receives. Call it regularly.
  void replace_unanswered_port(RobotTime now);
  // Follows a device that appears, or that is created again. Call it regularly.
  void refresh_device(RobotTime now);
  void flush_packets() { output_.flush_packets(); }
  [[nodiscard]] bool is_blocked() const { return output_.is_blocked(); }
  // The packet is in `buffer`.
  std::optional<Datagram> receive_datagram(std::span<char> buffer);
  // The present socket and the previous one, which is -1 at first.
  [[nodiscard]] std::array<int, 2> get_descriptors() const {
    return {socket_.get(), previous_socket_.get()};
  }
  // Why the device cannot carry packets; otherwise empty.
  [[nodiscard]] const std::string& get_device_error() const { return device_error_; }

 private:
  // A destination that has not answered since the newest change of port.
  struct UnansweredFlow {
    Endpoint destination;
    std::optional<RobotTime> first_send_time;
    bool has_new_packet = true;  // Since the newest replace_unanswered_port.
    bool is_bypassed = false;    // Another destination has answered meanwhile.
  };

  InterfaceSocket(ProcessDescriptor socket, std::string device_name, int dscp)
      : socket_(std::move(socket)),
        output_(socket_.get()),
        device_name_(std::move(device_name)),
        dscp_(dscp) {}

  // After a failure, the present socket stays in use.
  Result<> replace_socket();
  // Returns the device's index, or 0 if it is absent.
  int inspect_device();

  ProcessDescriptor socket_;
  ProcessDescriptor previous_socket_{[] { return -1; }};
  SendQueue output_;
  std::string device_name_;
  int dscp_;
  int device_index_ = 0;  // To which socket_ is bound; 0 for none.
  std::string device_error_;
  RobotTime refresh_time_ = RobotTime::min();
  std::vector<UnansweredFlow> flows_;
  int timeout_doubling_count_ = 0;
};

}  // namespace fleetbrain
