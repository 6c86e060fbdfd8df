#pragma once

#include <deque>
#include <shared_mutex>
#include <thread>

#include "sim/real/deployment.h"
#include "sim/real/peer_relay.h"
#include "sim/world/partition_set.h"

namespace fleetbrain::sim {

// The PeerRelays of this machine's brains, on threads of their own.
class RelayPool {
 public:
  RelayPool() = default;
  ~RelayPool();

  Result<> start_relays(const Scenario& scenario, const Deployment& deployment);
  void add_partition(std::uint32_t fault_index, const Fault& fault,
                     std::vector<std::uint32_t> brains);
  void remove_partition(std::uint32_t fault_index);

 private:
  std::shared_mutex mutex_;
  PartitionSet partitions_;
  std::deque<EventLoop> loops_;
  std::deque<PeerRelay> relays_;
  std::vector<std::jthread> threads_;
};

}  // namespace fleetbrain::sim
