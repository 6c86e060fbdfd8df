#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <set>

#include "brain/brain_environment.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/cluster_secrets.h"

namespace fleetbrain {

// The robots that have sent an authentic packet recently, and the sealed traffic with them.
class ChannelTable {
 public:
  struct Reception {
    Channel::ReceiveStatus status = Channel::ReceiveStatus::kRejected;
    bool is_fragmented = false;  // Of a complete message.
  };

  ChannelTable(const ClusterSecrets& cluster_secrets, const SecretKey& random_seed,
               DatagramSink& sink)
      : cluster_secrets_(cluster_secrets), random_(random_seed), sink_(sink) {}

  // `identity` is the packet's. A packet that is not authentic, or is older than the robot's newest
  // key, allocates no entry and gets no reply.
  Reception receive_packet(const ReceivedDatagram& datagram, const RobotIdentity& identity,
                           proto::UplinkMessage& message, FragmentFilter* filter);
  // Whether the packet is probably a copy of the robot's newest request, without opening it.
  [[nodiscard]] bool is_probable_copy(RobotKey key, const ReceivedDatagram& datagram) const;
  // Of the newest message to the robot that has had one.
  [[nodiscard]] ServiceVerdict get_verdict(RobotKey key) const;
  void prefetch_channel(RobotKey key) const;
  // Does nothing if the robot's entry is gone.
  void send_message(BrainTime now, const OutgoingMessage& message);
  void erase_idle_channels(BrainTime now);

  // Drives the transfer of fragmented messages.
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  [[nodiscard]] bool has_transfer() const { return !transferring_robots_.empty(); }

 private:
  struct RobotChannel {
    RobotIdentity identity;
    Channel channel;
    BrainTime last_packet_time;
    // The size of the newest packet, if it was a request that the robot sends copies of, or else 0.
    std::size_t copied_packet_bytes = 0;
    ServiceVerdict verdict = ServiceVerdict::kNone;
  };

  // Returns nullptr if there is no entry.
  [[nodiscard]] RobotChannel* find_channel(RobotKey key) const;
  void track_transfer(RobotKey key, const RobotChannel& robot);

  ClusterSecrets cluster_secrets_;
  SecureRandom random_;
  DatagramSink& sink_;
  boost::unordered_flat_map<RobotKey, std::unique_ptr<RobotChannel>> channels_;
  std::set<RobotKey> transferring_robots_;  // Their channels have a deadline.
};

}  // namespace fleetbrain
