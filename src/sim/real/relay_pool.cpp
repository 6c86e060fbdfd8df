#include "sim/real/relay_pool.h"

#include "sim/world/random_streams.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxThreadCount = 4;

}  // namespace

RelayPool::RelayPool(const Scenario& scenario)
    : scenario_(scenario),
      wan_(scenario),
      random_(make_random(scenario.seed, RandomStream::kPeerNetwork, 0)) {}

RelayPool::~RelayPool() {
  for (EventLoop& loop : loops_) {
    loop.stop();
  }
}

Result<> RelayPool::start_relays(const Deployment& deployment) {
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
                           scenario_.brains.peer_delay,
                           std::bind_front(&RelayPool::route_frame, this)});
    RETURN_IF_ERROR(relay.start_listening(deployment.brains[brain].peer_endpoint));
  }
  for (EventLoop& loop : loops_) {
    threads_.emplace_back([&loop] { loop.run(); });
  }
  return {};
}

void RelayPool::start_fault(const FaultStartEvent& event) {
  const std::lock_guard lock(mutex_);
  const Fault& fault = scenario_.faults[event.fault];
  wan_.start_fault(fault);
  if (fault.kind == FaultKind::kPartition) {
    partitions_.add_partition(event.fault, fault, event.brains);
  }
}

void RelayPool::end_fault(std::uint32_t fault_index) {
  const std::lock_guard lock(mutex_);
  wan_.end_fault(scenario_.faults[fault_index]);
  partitions_.remove_partition(fault_index);
}

void RelayPool::add_brain(const BrainStartEvent& event) {
  const std::lock_guard lock(mutex_);
  wan_.add_brain(event.zone);
}

void RelayPool::share_wan_queues(ControlSubscriber& control) {
  const std::lock_guard lock(mutex_);
  control.add_wan_usage(wan_.take_usage());
  WanQueueTimes idle_times = control.get_wan_idle_times();
  const Duration timeline_origin = read_boot_clock() - control.get_time();
  for (Duration& idle_time : idle_times) {
    idle_time += timeline_origin;
  }
  wan_.raise_idle_times(idle_times);
}

std::optional<Duration> RelayPool::route_frame(std::uint32_t sender, std::uint32_t receiver,
                                               std::size_t byte_count) {
  const std::lock_guard lock(mutex_);
  if (partitions_.blocks_peer_message(sender, receiver)) {
    return std::nullopt;
  }
  return wan_.forward_message(read_boot_clock(), wan_.get_zone(sender), wan_.get_zone(receiver),
                              byte_count, random_);
}

}  // namespace fleetbrain::sim
