#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "sim/scenario/scenario.h"
#include "sim/world/partition_set.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// An access point and its stations, which contend for one channel. A packet's delay depends on
// later packets, so it is known only when the packet leaves the cell. Not thread-safe.
class WifiCell {
 public:
  // Receives the end time of the packet's successful transmission. It must not call the cell.
  using DeliveryHandler = std::function<void(Duration time)>;

  virtual ~WifiCell() = default;

  // Returns the station's index, which counts from 0.
  virtual std::uint32_t add_station(std::uint32_t robot_id) = 0;
  // Runs at least the handlers of all deliveries before `time`, which must not decrease.
  virtual void advance_time(Duration time) = 0;
  // Both take effect at the time of the last advance_time. `byte_count` is that of the IP packet.
  virtual void apply_settings(const WifiSettings& wifi) = 0;
  virtual void enqueue_packet(std::uint32_t station_index, LinkDirection direction,
                              std::size_t byte_count, DeliveryHandler handler) = 0;
};

using WifiCellFactory = std::function<std::unique_ptr<WifiCell>(Random random)>;

}  // namespace fleetbrain::sim
