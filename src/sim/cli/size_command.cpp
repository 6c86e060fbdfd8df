#include <fmt/format.h>

#include <iostream>

#include "sim/cli/commands.h"
#include "sim/cli/run_directory.h"
#include "sim/fuzz/fuzzer.h"
#include "sim/scenario/scenario_file.h"
#include "sim/sizing/size_output.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

struct SizeArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory = "out/size";
  std::optional<std::string> seeds;
  unsigned thread_count = count_usable_cores();
};

// Returns the report of the first seed that fails, or else of the last seed.
Result<Report> run_seeds(Scenario scenario, const SeedRange& seeds, unsigned thread_count,
                         std::string_view label) {
  for (scenario.seed = seeds.first;; ++scenario.seed) {
    Result<Report> report = simulate_and_check(scenario, thread_count);
    RETURN_IF_ERROR(report);
    std::cout << fmt::format("  {}, seed {}: {}\n", label, scenario.seed, format_trial(*report))
              << std::flush;
    if (report->get_exit_status() != ExitStatus::kSuccess || scenario.seed == seeds.last) {
      return report;
    }
  }
}

Result<ExitStatus> run_size_command(const SizeArguments& arguments) {
  const Result<Scenario> scenario = load_scenario(arguments.scenario_path);
  RETURN_IF_ERROR(scenario);
  const Result<SeedRange> seeds =
      parse_seed_range(arguments.seeds.value_or(std::to_string(scenario->seed)));
  RETURN_IF_ERROR(seeds);
  RETURN_IF_ERROR(create_output_directory(arguments.output_directory));
  for (const Expectation& expectation : scenario->expectations) {
    if (requires_high_load(expectation)) {
      std::cout << (expectation.is_maximum ? "ignored: max_" : "ignored: min_")
                << expectation.report_key << ", which spare capacity would miss\n";
    }
  }
  const auto searches = size_scenario(*scenario, [&](std::string_view quantity, std::uint32_t value,
                                                     const Scenario& trial) {
    return run_seeds(trial, *seeds, arguments.thread_count, fmt::format("{} {}", quantity, value));
  });
  RETURN_IF_ERROR(searches);
  const std::filesystem::path plot_path = arguments.output_directory / "size.svg";
  RETURN_IF_ERROR(
      replace_file(arguments.output_directory / "size.json", render_size_json(*searches)));
  RETURN_IF_ERROR(replace_file(plot_path, render_size_plot(*searches)));
  std::cout << "Plot: " << plot_path.string() << '\n' << render_size_summary(*searches);
  return searches->back().result ? ExitStatus::kSuccess : ExitStatus::kLimitMissed;
}

}  // namespace

Command define_size_command(CLI::App& app) {
  auto arguments = std::make_shared<SizeArguments>();
  app.add_option("FILE", arguments->scenario_path, "Scenario file with [expect] limits")
      ->required();
  app.add_option("--output", arguments->output_directory, "Directory for size.json and size.svg")
      ->capture_default_str();
  app.add_option("--seeds", arguments->seeds, "A-B, inclusive, or one seed; all must pass");
  app.add_option("--threads", arguments->thread_count, "Threads of each run")
      ->check(CLI::Range(1, 1024));
  return [arguments] { return run_size_command(*arguments); };
}

}  // namespace fleetbrain::sim
