#pragma once

#include <deque>
#include <string>

#include "brain/brain_core.h"
#include "brain/transport/bulk_receiver.h"

namespace fleetbrain::sim {

// A brain's BulkReceiver, with the model of its socket's buffer and its thread's CPU time.
class BulkThread {
 public:
  // `core` and `sink` must outlive the thread. Opening packets takes `time_per_mib`.
  BulkThread(BrainCore& core, const SecretKey& cluster_secret, const SecretKey& random_seed,
             DatagramSink& sink, Duration time_per_mib)
      : core_(core), receiver_(cluster_secret, random_seed, sink), time_per_mib_(time_per_mib) {}

  void receive_packet(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                      std::string_view packet);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const {
    return backlog_.empty() ? receiver_.get_next_deadline() : idle_time_;
  }

 private:
  struct QueuedPacket {
    BrainTime arrival_time;
    Endpoint source;
    std::string bytes;
  };

  void process_packet(BrainTime now, BrainTime arrival_time, const Endpoint& source,
                      std::string_view packet);
  void deliver_output(BrainTime now);

  BrainCore& core_;
  BulkReceiver receiver_;
  Duration time_per_mib_;
  BrainTime idle_time_ = BrainTime::min();  // When the thread finishes its current packet.
  std::deque<QueuedPacket> backlog_;
};

}  // namespace fleetbrain::sim
