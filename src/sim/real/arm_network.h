#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "sim/world/link_emulator.h"
#include "sim/world/zombie.h"
#include "support/common/file.h"
#include "support/common/send_queue.h"

namespace fleetbrain::sim {

// The UDP sockets of one robot host's arms, one for each radio, with the link emulator between
// every arm and its sockets. Not thread-safe.
class ArmNetwork {
 public:
  class Receiver {
   public:
    virtual ~Receiver() = default;
    // Sees each packet for the arm, before the link can drop it.
    virtual void count_packet(std::size_t arm_index, Radio radio, std::size_t size) = 0;
    virtual void deliver_packet(std::size_t arm_index, Radio radio, const Endpoint& source,
                                std::string_view packet) = 0;
  };

  // The references must outlive the network. `brain_endpoints` is by id.
  ArmNetwork(const Scenario& scenario, std::map<std::uint32_t, Endpoint> brain_endpoints,
             const SecretKey& cluster_secret, HistoryWriter& history, Receiver& receiver);

  // Arms have consecutive indices from 0.
  Result<> add_arm(std::uint32_t robot, const RobotLocation& location,
                   const RobotIdentity& identity);
  // Call it once, after the last add_arm. Roaming gaps begin at `now`.
  void start_links(Duration now);

  void send_packet(Duration now, std::size_t arm_index, Radio radio, const Endpoint& destination,
                   std::string_view packet);
  // Advances the links and reads the sockets. Each packet counts as having arrived `age` before it
  // is read, so a stall of this process never shortens its delay.
  void receive_packets(const std::function<Duration()>& get_time, Duration age);
  // Sends or delivers the packets that leave the link by `time`.
  void release_packets(Duration time);

  void start_fault(Duration now, const FaultStartEvent& event);
  void end_fault(Duration now, std::uint32_t fault_index);
  WanEmulator& get_wan() { return emulator_.get_wan(); }
  void flush_history(Duration now) { emulator_.flush_history(now); }

 private:
  struct Socket {
    SendQueue output;
    FileDescriptor descriptor;
    bool is_sending = false;
  };
  struct Arm {
    std::uint32_t robot;
    RobotLocation location;
    RobotIdentity identity;
    std::multimap<std::uint32_t, Zombie> zombies;  // By fault index.
  };
  struct DelayedPacket {
    Duration due_time;
    std::size_t arm_index;
    Radio radio;
    LinkDirection direction;
    Endpoint brain_endpoint;
    std::string bytes;
  };

  // `age` is the part of the packet's delay that has already elapsed.
  void enter_link(Duration now, Duration age, std::size_t arm_index, Radio radio,
                  LinkDirection direction, const Endpoint& brain_endpoint, std::string_view packet);
  void write_packet(const DelayedPacket& packet);

  const Scenario& scenario_;
  std::map<std::uint32_t, Endpoint> brain_endpoints_;
  SecretKey cluster_secret_;
  Receiver& receiver_;
  LinkEmulator emulator_;
  FileDescriptor epoll_;
  std::map<Endpoint, std::uint32_t> brains_by_endpoint_;
  std::vector<Arm> arms_;
  std::size_t radio_count_ = scenario_.cellular ? 2 : 1;
  std::vector<Socket> sockets_;                 // By arm, and then by radio.
  std::vector<std::size_t> sending_sockets_;    // The indices of those with queued output.
  std::vector<DelayedPacket> delayed_packets_;  // A heap with the earliest due_time on top.
  Duration now_{};                              // Of the last packet that entered a link.
};

}  // namespace fleetbrain::sim
