#include "sim/real/relay_pool.h"

#include <mutex>

#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxThreadCount = 4;

}  // namespace

RelayPool::~RelayPool() {
  for (EventLoop& loop : loops_) {
    loop.stop();
  }
}

Result<> RelayPool::start_relays(const Scenario& scenario, const Deployment& deployment) {
  const auto should_drop = [this](std::uint32_t sender, std::uint32_t receiver) {
    const std::shared_lock lock(mutex_);
    return partitions_.blocks_peer_message(sender, receiver);
  };
  for (std::uint32_t brain = 0; brain < deployment.brains.size(); ++brain) {
    if (!deployment.has_relay || !deployment.brains[brain].is_local) {
      continue;
    }
    if (loops_.size() < kMaxThreadCount) {
      loops_.emplace_back();
    }
    PeerRelay& relay = relays_.emplace_back(
        loops_[relays_.size() % kMaxThreadCount],
        PeerRelay::Options{brain, deployment.brains[brain].peer_listen_endpoint,
                           scenario.brains.peer_delay, should_drop});
    RETURN_IF_ERROR(relay.start_listening(deployment.config.cluster.brains[brain].peer_endpoint));
  }
  for (EventLoop& loop : loops_) {
    threads_.emplace_back([&loop] { loop.run(); });
  }
  return {};
}

void RelayPool::add_partition(std::uint32_t fault_index, const Fault& fault,
                              std::vector<std::uint32_t> brains) {
  const std::lock_guard lock(mutex_);
  partitions_.add_partition(fault_index, fault, std::move(brains));
}

void RelayPool::remove_partition(std::uint32_t fault_index) {
  const std::lock_guard lock(mutex_);
  partitions_.remove_partition(fault_index);
}

}  // namespace fleetbrain::sim
