#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <set>

#include "config/cluster_config.h"
#include "protocol/keys.h"
#include "sim/arm/robot_clock.h"
#include "sim/scenario/scenario.h"
#include "sim/virtual/network.h"
#include "sim/world/wifi_cell.h"

namespace fleetbrain::sim {

// What all shards of a virtual run share. It outlives them.
struct VirtualContext {
  const Scenario& scenario;
  std::shared_ptr<const ClusterConfig> config;
  SecretKey cluster_secret{};
  std::FILE* trace = nullptr;
  WifiCellFactory cell_factory;
  // The [virtual] table's loss and failure rates apply. Changes only between windows.
  bool injects_errors = false;
  // Whether the shards prefetch the state of their events, which only slows down a small fleet.
  bool exceeds_cache = false;
  Network network;
  std::set<std::uint32_t> upgraded_brains;  // Changes only between windows.

  // Writes one line to `trace`, if there is one.
  void write_trace(Duration now, const std::string& text) const {
    if (trace != nullptr) {
      std::fprintf(trace, "%10.6f %s\n", to_seconds(now), text.c_str());
    }
  }
};

// Draws the monotonic clock of a machine that boots at `now`. It can read less than the last
// boot's.
inline RobotClock draw_boot_clock(const Scenario& scenario, Duration now, Random& random) {
  const double max_drift_ppm = scenario.virtual_time.clock_drift_ppm;
  return {random.draw_duration(10s, 1000h) - now,
          random.draw_uniform(-max_drift_ppm, max_drift_ppm)};
}

// Maps the run's timeline to the monotonic clock of one brain process.
struct BrainClock {
  RobotClock mapping;

  [[nodiscard]] BrainTime to_brain_time(Duration run_time) const {
    return BrainTime{mapping.to_robot_time(run_time).time_since_epoch()};
  }
  [[nodiscard]] Duration to_run_time(BrainTime time) const {
    return mapping.to_run_time(RobotTime{time.time_since_epoch()});
  }
};

// A timeout runs at least this long after the event that made it due. It stands for the processing
// time, and lets a core that asks for timeouts without end still advance the clock.
inline constexpr Duration kMinTimeoutDelay = 10us;

}  // namespace fleetbrain::sim
