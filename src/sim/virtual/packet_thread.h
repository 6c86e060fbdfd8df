#pragma once

#include <deque>
#include <string>

#include "brain/brain_core.h"
#include "brain/transport/packet_shard.h"

namespace fleetbrain::sim {

// A brain's PacketShard, with the model of its sockets' buffers and its thread's CPU time.
class PacketThread {
 public:
  // `core` and `sink` must outlive the thread. Opening bulk packets takes `time_per_mib`.
  PacketThread(BrainCore& core, const SecretKey& cluster_secret, const SecretKey& random_seed,
               DatagramSink& sink, Duration time_per_mib)
      : core_(core), shard_(cluster_secret, random_seed, sink), time_per_mib_(time_per_mib) {}

  void receive_packet(BrainTime now, const ReceivedDatagram& datagram);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const {
    return backlog_.empty() ? shard_.get_next_deadline() : idle_time_;
  }
  [[nodiscard]] PacketShard& get_shard() { return shard_; }

 private:
  struct QueuedPacket {
    BrainTime arrival_time;
    Endpoint source;
    std::string bytes;
  };

  void process_packet(BrainTime now, const ReceivedDatagram& datagram);

  BrainCore& core_;
  PacketShard shard_;
  Duration time_per_mib_;
  BrainTime idle_time_ = BrainTime::min();  // When the thread finishes its current packet.
  std::deque<QueuedPacket> backlog_;
};

}  // namespace fleetbrain::sim
