#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "sim/world/wifi_cell.h"

// Requests, replies and ledger syncs at fixed rates in one cell, without any link control.
namespace fleetbrain::sim {

enum class RequestPhases : std::uint8_t {
  kRandom,
  kStaggered,  // Spaced by their airtime over the period of the active stations.
  kBatched,    // As kStaggered, but groups of `batch_size` stations send at the same time.
};

struct OpenLoopLoad {
  std::uint32_t station_count = 300;
  double active_fraction = 0.25;
  double active_hz = 10;
  double idle_hz = 2.5;  // Must divide active_hz, unless the phases are random.
  std::uint32_t active_bytes = 12'000;
  std::uint32_t idle_bytes = 12'000;
  bool piggybacks_syncs = false;  // Otherwise each station's sync of every second is an exchange.
  RequestPhases phases = RequestPhases::kRandom;
  std::uint32_t batch_size = 4;
  Duration max_timing_error = 200us;  // Of each request, either way.
  Duration duration = 3s;             // Measured, after a warmup of 500 ms.
  WifiSettings wifi;                  // Only the keys of the contention model apply.
};

struct OpenLoopRequest {
  std::uint32_t station_index = 0;
  Duration send_time{};
  std::optional<Duration> arrival_time;
  std::optional<Duration> reply_time;
};

struct OpenLoopResult {
  std::vector<OpenLoopRequest> requests;  // Of the measured time.
  double delivered_fraction = 0;
  // Of the requests with a reply within 200 ms, of which the server holds a request for 80 ms.
  double timely_fraction = 0;

  [[nodiscard]] bool is_sustainable() const { return timely_fraction >= 0.995; }
};

// `cell` must be new.
OpenLoopResult run_open_loop_load(const OpenLoopLoad& load, WifiCell& cell, std::uint64_t seed);

}  // namespace fleetbrain::sim
