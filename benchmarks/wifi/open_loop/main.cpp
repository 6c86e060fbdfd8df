// Offers a fixed load to fleetsim's contention model, and prints the result as JSON.
#include <CLI/CLI.hpp>
#include <algorithm>
#include <iostream>
#include <map>
#include <nlohmann/json.hpp>

#include "sim/scenario/phy_rate.h"
#include "sim/world/contention_cell.h"
#include "sim/world/open_loop_load.h"

namespace fleetbrain::sim {
namespace {

// The groups of load.batch_size stations go to the brains in turn. A brain starts a batch when it
// is full, or `max_wait` after its first request arrived.
double compute_mean_batch_size(const OpenLoopLoad& load, const OpenLoopResult& result,
                               std::uint32_t brain_count, Duration max_wait) {
  std::vector<std::vector<Duration>> arrival_times(brain_count);
  for (const OpenLoopRequest& request : result.requests) {
    if (request.arrival_time) {
      const std::uint32_t brain = request.station_index / load.batch_size % brain_count;
      arrival_times[brain].push_back(*request.arrival_time);
    }
  }
  double request_count = 0;
  double batch_count = 0;
  for (std::vector<Duration>& times : arrival_times) {
    std::ranges::sort(times);
    request_count += static_cast<double>(times.size());
    for (auto first = times.begin(); first != times.end(); ++batch_count) {
      const auto last = std::ranges::next(first, load.batch_size, times.end());
      first = std::upper_bound(first, last, *first + max_wait);
    }
  }
  return request_count / std::max(batch_count, 1.0);
}

void define_load_options(CLI::App& app, OpenLoopLoad& load) {
  const std::map<std::string, RequestPhases> phases = {{"random", RequestPhases::kRandom},
                                                       {"staggered", RequestPhases::kStaggered},
                                                       {"batched", RequestPhases::kBatched}};
  app.add_option("--stations", load.station_count)->check(CLI::Range(1, 10'000));
  app.add_option("--active-fraction", load.active_fraction)->check(CLI::Range(0.0, 1.0));
  app.add_option("--active-hz", load.active_hz)->check(CLI::Range(load.idle_hz, 200.0));
  app.add_option("--active-bytes", load.active_bytes)->check(CLI::Range(1, 1 << 20));
  app.add_option("--idle-bytes", load.idle_bytes)->check(CLI::Range(1, 1 << 20));
  app.add_option("--piggyback-syncs", load.piggybacks_syncs);
  app.add_option("--phases", load.phases)->transform(CLI::CheckedTransformer(phases));
  app.add_option("--batch-size", load.batch_size)->check(CLI::Range(1, 1024));
  app.add_option("--mcs", load.wifi.mcs)->check(CLI::Range(kSubcarrierBits.size() - 1));
  app.add_option("--spatial-streams", load.wifi.spatial_streams)->check(CLI::Range(1, 8));
  app.add_option("--use-rts", load.wifi.use_rts);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("Offers a fixed load to the contention model. Idle stations send at 2.5 Hz.");
  app.option_defaults()->always_capture_default();
  OpenLoopLoad load{.piggybacks_syncs = true, .max_timing_error = 1ms, .duration = 30s};
  std::uint64_t seed = 1;
  std::uint32_t brain_count = 8;
  int batch_wait_ms = 5;
  define_load_options(app, load);
  app.add_option("--seed", seed);
  app.add_option("--brains", brain_count)->check(CLI::Range(1, 10'000));
  app.add_option("--batch-wait-ms", batch_wait_ms)->check(CLI::Range(0, 1000));
  CLI11_PARSE(app, argument_count, arguments);

  ContentionCell cell(Random(seed, 1));
  const OpenLoopResult result = run_open_loop_load(load, cell, seed);
  const nlohmann::json output = {
      {"delivered_fraction", result.delivered_fraction},
      {"timely_fraction", result.timely_fraction},
      {"is_sustainable", result.is_sustainable()},
      {"mean_batch_size", compute_mean_batch_size(load, result, brain_count, batch_wait_ms * 1ms)}};
  std::cout << output << '\n';
  return 0;
}

}  // namespace
}  // namespace fleetbrain::sim

int main(int argument_count, char** arguments) {
  return fleetbrain::sim::run_program(argument_count, arguments);
}
