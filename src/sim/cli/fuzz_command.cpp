#include <fmt/core.h>

#include <cstdio>

#include "sim/cli/commands.h"
#include "sim/cli/run_directory.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/fuzz/scenario_generator.h"
#include "sim/virtual/virtual_run.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

struct FuzzArguments {
  std::string seeds;
  std::filesystem::path output_directory;
  FuzzOptions options{.process_count = count_usable_cores(), .max_failure_count = 10};
  double slow_recovery_ms = 1800;
};

// Runs in this process, so that a debugger sees an abort.
Result<ExitStatus> replay_seed(const SeedRange& seeds, const std::filesystem::path& directory) {
  if (seeds.first != seeds.last) {
    return Error{fmt::format("--output needs one seed, got {}-{}", seeds.first, seeds.last)};
  }
  const Scenario scenario = generate_scenario(seeds.first);
  RETURN_IF_ERROR(prepare_run_directory(directory, scenario));
  RETURN_IF_ERROR(run_virtual(scenario, *create_file_sink(directory), /*thread_count=*/1, stdout));
  return check_run_directories({directory}, directory, /*thread_count=*/1);
}

void print_failure(std::uint64_t seed, const std::string& failure) {
  fmt::print("seed {0} failed: {1}\n  replay: fleetsim fuzz --seeds {0} --output fuzz-{0}\n", seed,
             failure);
  std::fflush(stdout);
}

// Slow recoveries are far more frequent than violations of P4, and have the same causes.
std::string test_seed(std::uint64_t seed, double slow_recovery_ms) {
  const Result<Report> report = simulate_and_check(generate_scenario(seed));
  if (report && report->metrics.promised_recovery_max_ms > slow_recovery_ms) {
    fmt::print("seed {} has a recovery of {:.0f} ms\n", seed,
               report->metrics.promised_recovery_max_ms);
    std::fflush(stdout);
  }
  return describe_failure(report);
}

Result<ExitStatus> run_fuzzer(const FuzzArguments& arguments) {
  const Duration start_time = read_boot_clock();
  const Result<FuzzSummary> summary = fuzz_seeds(
      arguments.options,
      [&](std::uint64_t seed) { return test_seed(seed, arguments.slow_recovery_ms); },
      print_failure);
  RETURN_IF_ERROR(summary);
  fmt::print("{}: {} of {} seeds failed in {:.1f} s\n",
             summary->failure_count == 0 ? "PASS" : "FAIL", summary->failure_count,
             summary->seed_count, to_seconds(read_boot_clock() - start_time));
  return summary->failure_count == 0 ? ExitStatus::kSuccess : ExitStatus::kPromiseViolated;
}

}  // namespace

Command define_fuzz_command(CLI::App& app) {
  auto arguments = std::make_shared<FuzzArguments>();
  app.add_option("--seeds", arguments->seeds, "A-B, inclusive, or one seed")->required();
  app.add_option("--output", arguments->output_directory,
                 "Replay one seed with a trace, and write its scenario, history and reports here");
  app.add_option("--jobs", arguments->options.process_count, "Parallel processes")
      ->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", arguments->options.max_failure_count,
                 "Stop after this many failed seeds")
      ->check(CLI::Range(std::int64_t{1}, INT64_MAX))
      ->capture_default_str();
  app.add_option("--slow-recovery-ms", arguments->slow_recovery_ms,
                 "List the seeds whose longest recovery under P4 exceeds this; they still pass "
                 "up to 2000")
      ->check(CLI::NonNegativeNumber)
      ->capture_default_str();
  return [arguments]() -> Result<ExitStatus> {
    const Result<SeedRange> seeds = parse_seed_range(arguments->seeds);
    RETURN_IF_ERROR(seeds);
    arguments->options.seeds = *seeds;
    return arguments->output_directory.empty() ? run_fuzzer(*arguments)
                                               : replay_seed(*seeds, arguments->output_directory);
  };
}

}  // namespace fleetbrain::sim
