#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "sim/history/history.h"
#include "sim/scenario/scenario.h"
#include "sim/world/partition_set.h"
#include "support/common/prefetch.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// One delay for each copy of a packet that arrives: none if it is lost, and two if duplicated.
using PacketDelays = boost::container::static_vector<Duration, 2>;

// The Wi-Fi and WAN links of some robots. Records their RoamingGapEvents. Airtime
// is shared only among the robots of one emulator. Times are on the run's timeline, and must not
// decrease for one access point. Not thread-safe.
class LinkEmulator {
 public:
  // `scenario` and `history` must outlive the emulator.
  LinkEmulator(const Scenario& scenario, HistoryWriter& history)
      : scenario_(scenario), history_(history) {}

  // `robot` is the index in the history. Returns the link's index, which counts from 0.
  std::size_t add_link(Duration now, std::uint32_t robot, const RobotLocation& location);

  PacketDelays transmit_packet(Duration now, std::size_t link_index, LinkDirection direction,
                               std::uint32_t brain, std::size_t byte_count);

  void prefetch_link(std::size_t link_index) const { prefetch_object(links_[link_index]); }

  // Both accept every fault, and act on ap_outage, wifi_degrade and partition. `brains` is the
  // resolved target. Of overlapping wifi_degrade faults, the one that started last applies.
  void start_fault(Duration now, std::uint32_t fault_index,
                   const std::vector<std::uint32_t>& brains);
  void end_fault(Duration now, std::uint32_t fault_index);

  // Records the gaps that no packet has met yet. Required at the end of the run.
  void flush_history(Duration now);

 private:
  struct AccessPoint {
    const WifiSettings* wifi = nullptr;
    std::vector<std::uint32_t> degrade_faults;
    std::uint32_t outage_count = 0;
    Duration backlog{};  // The airtime of the queued traffic at `backlog_time`.
    Duration backlog_time{};

    void advance_queue(Duration now);
  };
  struct Link {
    AccessPoint* access_point;
    Duration wan_delay;
    Random packet_random;
    Random roaming_random;
    Duration gap_end;
    Duration next_gap_start;
    std::uint32_t robot;
  };

  AccessPoint& get_access_point(std::uint32_t site, std::uint32_t index);
  void select_wifi_settings(Duration now, AccessPoint& access_point);
  void advance_gaps(Duration now, Link& link);
  static void schedule_gap(Duration now, Link& link);

  const Scenario& scenario_;
  HistoryWriter& history_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, AccessPoint> access_points_;
  std::vector<Link> links_;
  PartitionSet partitions_;
};

// No packet of the scenario has a shorter one-way delay.
Duration get_min_link_delay(const Scenario& scenario);

}  // namespace fleetbrain::sim
