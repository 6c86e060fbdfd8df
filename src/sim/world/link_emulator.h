#pragma once

#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "sim/history/history.h"
#include "sim/scenario/radio.h"
#include "sim/scenario/scenario.h"
#include "sim/world/partition_set.h"
#include "sim/world/token_bucket.h"
#include "sim/world/wan_emulator.h"
#include "sim/world/wifi_cell.h"
#include "support/common/prefetch.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// One time for each copy of a packet: two if it is duplicated.
using ArrivalTimes = boost::container::static_vector<Duration, 2>;
// Must not call the emulator.
using ArrivalHandler = std::function<void(const ArrivalTimes& times)>;

// Returns a handler that calls `deliver(time, packet)` for each copy.
template <typename Function>
ArrivalHandler bind_packet(std::string packet, Function deliver) {
  return [packet = std::move(packet), deliver](const ArrivalTimes& times) mutable {
    if (times.size() > 1) {
      deliver(times.front(), packet);
    }
    deliver(times.back(), std::move(packet));
  };
}

// The Wi-Fi, cellular and WAN links of some robots. Records their RoamingGapEvents. Airtime
// is shared only among the robots of one emulator. Times are on the run's timeline, and must not
// decrease for one access point. Not thread-safe.
class LinkEmulator {
 public:
  // `scenario` and `history` must outlive the emulator. `cell_factory` replaces ContentionCell.
  LinkEmulator(const Scenario& scenario, HistoryWriter& history, WifiCellFactory cell_factory = {})
      : scenario_(scenario),
        history_(history),
        cell_factory_(std::move(cell_factory)),
        wan_(scenario) {}

  // `robot` is the index in the history. Returns the link's index, which counts from 0.
  std::size_t add_link(Duration now, std::uint32_t robot, const RobotLocation& location);

  // Runs `handler` unless the packet is lost: at once, or with contention in a later call of any
  // method that takes `now`. Returns false if the packet is already lost.
  bool transmit_packet(Duration now, std::size_t link_index, LinkDirection direction,
                       std::uint32_t brain, std::size_t byte_count, ArrivalHandler handler,
                       Radio radio = Radio::kWifi);
  // Runs the handlers of the packets that have left a cell. They learn of an arrival in advance if
  // the calls are at most get_min_link_delay apart.
  void advance_cells(Duration now);

  // The shortest one-way delay of a packet that enters the link now.
  [[nodiscard]] Duration get_path_delay(std::size_t link_index, std::uint32_t brain) const {
    const Link& link = links_[link_index];
    return link.wan_delay + link.access_point->wifi->base_delay +
           wan_.get_path_delay(link.zone, wan_.get_zone(brain)).value_or(0ns);
  }

  WanEmulator& get_wan() { return wan_; }

  void prefetch_link(std::size_t link_index) const { prefetch_object(links_[link_index]); }

  // Both accept every fault, and act on those of Wi-Fi, of the WAN and on partitions. `brains` is
  // the resolved target. Of overlapping wifi_degrade faults, the one that started last applies.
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
    WifiCell* cell = nullptr;  // Null if the scenario has no contention.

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
    std::uint32_t station_index;  // In the access point's cell.
    std::uint32_t zone;
    std::uint32_t site;
    TokenBucket policer{};
  };

  AccessPoint& get_access_point(std::uint32_t site, std::uint32_t index);
  // The part of transmit_packet from the robot to its home zone, or back.
  bool transmit_locally(Duration now, std::size_t link_index, LinkDirection direction,
                        std::size_t byte_count, ArrivalHandler handler, Radio radio);
  bool transmit_by_cellular(Duration now, Link& link, LinkDirection direction,
                            std::size_t byte_count, const ArrivalHandler& handler);
  // Applies the loss, the duplication and the delays to a packet whose airtime ends at `time`.
  static bool forward_packet(Duration time, Link& link, const ArrivalHandler& handler);
  void select_wifi_settings(Duration now, AccessPoint& access_point);
  void advance_gaps(Duration now, Link& link);
  static void schedule_gap(Duration now, Link& link);

  const Scenario& scenario_;
  HistoryWriter& history_;
  WifiCellFactory cell_factory_;
  std::vector<std::unique_ptr<WifiCell>> cells_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, AccessPoint> access_points_;
  std::vector<Link> links_;
  PartitionSet partitions_;
  WanEmulator wan_;
  Duration now_{};  // Of the latest call that can run handlers.
};

// No packet of the scenario has a shorter one-way delay.
Duration get_min_link_delay(const Scenario& scenario);

}  // namespace fleetbrain::sim
