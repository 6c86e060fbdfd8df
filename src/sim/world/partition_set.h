#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

enum class LinkDirection : std::uint8_t { kUplink, kDownlink };

// The partition faults that are in effect.
class PartitionSet {
 public:
  // `brains` is the resolved target, in ascending order.
  void add_partition(std::uint32_t fault_index, const Fault& fault,
                     std::vector<std::uint32_t> brains);
  // Does nothing if the fault is not in the set.
  void remove_partition(std::uint32_t fault_index) { partitions_.erase(fault_index); }

  [[nodiscard]] bool blocks_peer_message(std::uint32_t sender, std::uint32_t receiver) const;
  [[nodiscard]] bool blocks_robot_packet(std::uint32_t brain, LinkDirection direction) const;

 private:
  struct Partition {
    std::vector<std::uint32_t> brains;
    PartitionPeers peers;
    bool is_one_way;
  };
  std::map<std::uint32_t, Partition> partitions_;
};

}  // namespace fleetbrain::sim
