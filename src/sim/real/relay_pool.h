#pragma once

#include <deque>
#include <mutex>
#include <thread>

#include "sim/real/control_channel.h"
#include "sim/real/deployment.h"
#include "sim/real/peer_relay.h"
#include "sim/world/partition_set.h"

namespace fleetbrain::sim {

// The PeerRelays of this machine's brains, on threads of their own.
class RelayPool {
 public:
  // `scenario` must outlive the pool.
  explicit RelayPool(const Scenario& scenario);
  ~RelayPool();

  Result<> start_relays(const Deployment& deployment);
  // Both accept every fault.
  void start_fault(const FaultStartEvent& event);
  void end_fault(std::uint32_t fault_index);
  void add_brain(const BrainStartEvent& event);
  // Exchanges the state of the WAN's queues.
  void share_wan_queues(ControlSubscriber& control);
  // See PeerRelay::Options.
  std::optional<Duration> route_frame(std::uint32_t sender, std::uint32_t receiver,
                                      std::size_t byte_count);

 private:
  const Scenario& scenario_;
  std::mutex mutex_;  // Guards the next three members.
  PartitionSet partitions_;
  // On the boot clock: frames arrive before the run's timeline is known, which can step back.
  WanEmulator wan_;
  Random random_;
  std::deque<EventLoop> loops_;
  std::deque<PeerRelay> relays_;
  std::vector<std::jthread> threads_;
};

}  // namespace fleetbrain::sim
