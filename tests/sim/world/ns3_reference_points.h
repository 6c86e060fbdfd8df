#pragma once

#include <string_view>
#include <vector>

#include "sim/world/contention_cell.h"
#include "sim/world/open_loop_load.h"

namespace fleetbrain::sim {

// A result of ns-3 3.37 for one seed, without a retry limit or a packet lifetime.
struct ReferencePoint {
  std::string_view name;
  double delivered_percent;
  double timely_percent;
  OpenLoopLoad load;
  AccessCategory downlink_category = AccessCategory::kBestEffort;
};

inline MacOptions make_lossless_mac_options(AccessCategory downlink_category = {}) {
  return {UINT32_MAX, Duration::max(), downlink_category};
}

inline std::vector<ReferencePoint> list_reference_points() {
  const OpenLoopLoad small{.active_fraction = 1, .active_bytes = 600};
  const OpenLoopLoad medium{.active_bytes = 10'000, .idle_bytes = 10'000, .piggybacks_syncs = true};
  const OpenLoopLoad large{.active_hz = 5, .active_bytes = 32'000, .piggybacks_syncs = true};
  OpenLoopLoad large_with_rts = large;
  large_with_rts.wifi.use_rts = true;
  OpenLoopLoad large_staggered = large;
  large_staggered.phases = RequestPhases::kStaggered;
  large_staggered.max_timing_error = 1ms;
  return {
      {"600_bytes", 100, 43, small},
      {"600_bytes_video", 97, 62, small, AccessCategory::kVideo},
      {"600_bytes_7_hz", 100, 100, {.active_fraction = 1, .active_hz = 7, .active_bytes = 600}},
      {"7_kb", 100, 100, {.active_bytes = 7000, .idle_bytes = 7000}},
      {"12_kb", 69, 0, {.active_bytes = 12'000}},
      {"30_kb", 37, 0, {.active_bytes = 30'000}},
      {"10_kb_piggyback", 100, 100, medium},
      {"10_kb_piggyback_video", 73, 37, medium, AccessCategory::kVideo},
      {"7_kb_slow_stations",
       84,
       11,
       {.active_bytes = 7000, .idle_bytes = 7000, .wifi = {.slow_station_fraction = 0.1}}},
      {"32_kb_5_hz", 67, 0, large},
      {"32_kb_5_hz_rts", 100, 100, large_with_rts},
      {"32_kb_5_hz_staggered", 100, 100, large_staggered},
  };
}

}  // namespace fleetbrain::sim
