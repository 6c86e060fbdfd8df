#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "fleetbrain/result.h"
#include "sim/checker/report.h"

namespace fleetbrain::sim {

// Both bounds are inclusive.
struct SeedRange {
  std::uint64_t first = 0;
  std::uint64_t last = 0;
};

// Accepts "A-B" and "A".
Result<SeedRange> parse_seed_range(std::string_view text);

// Runs the scenario in virtual time on this thread, with its history in memory, and checks it.
Result<Report> simulate_and_check(const Scenario& scenario, unsigned thread_count = 1);

// Returns every reason why the run has failed, worst first, or an empty string. Of violations that
// differ only in their numbers, it names the first.
std::string describe_failure(const Result<Report>& report);

// Returns a description of the failure, or an empty string.
using SeedTest = std::function<std::string(std::uint64_t seed)>;

struct FuzzOptions {
  SeedRange seeds;
  unsigned process_count = 1;
  // No further seed starts after this many failures.
  std::uint64_t max_failure_count = 1;
  // A seed that uses more CPU time has failed.
  Duration cpu_timeout = 120s;
};

struct FuzzSummary {
  std::uint64_t seed_count = 0;
  std::uint64_t failure_count = 0;
};

// Runs `test` on each seed in forked processes, so that an abort or an endless loop fails only its
// own seed. `report_failure` runs in any of the processes. The caller must have a single thread.
Result<FuzzSummary> fuzz_seeds(
    const FuzzOptions& options, const SeedTest& test,
    const std::function<void(std::uint64_t seed, const std::string& failure)>& report_failure);

}  // namespace fleetbrain::sim
