#include "sim/world/partition_set.h"

#include <algorithm>

namespace fleetbrain::sim {

void PartitionSet::add_partition(std::uint32_t fault_index, const Fault& fault,
                                 std::vector<std::uint32_t> brains) {
  partitions_[fault_index] = {std::move(brains), fault.peers, fault.one_way};
}

bool PartitionSet::blocks_peer_message(std::uint32_t sender, std::uint32_t receiver) const {
  return std::ranges::any_of(partitions_, [&](const auto& entry) {
    const Partition& partition = entry.second;
    const bool has_sender = std::ranges::binary_search(partition.brains, sender);
    const bool has_receiver = std::ranges::binary_search(partition.brains, receiver);
    return partition.peers != PartitionPeers::kRobots && has_sender != has_receiver &&
           (has_sender || !partition.is_one_way);
  });
}

bool PartitionSet::blocks_robot_packet(std::uint32_t brain, LinkDirection direction) const {
  return std::ranges::any_of(partitions_, [&](const auto& entry) {
    const Partition& partition = entry.second;
    return partition.peers != PartitionPeers::kBrains &&
           std::ranges::binary_search(partition.brains, brain) &&
           (direction == LinkDirection::kDownlink || !partition.is_one_way);
  });
}

}  // namespace fleetbrain::sim
