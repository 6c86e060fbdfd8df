#include <fmt/format.h>

#include <limits>

#include "sim/cli/commands.h"
#include "sim/cli/conventional_options.h"
#include "sim/cli/huge_pages.h"
#include "sim/cli/real_options.h"
#include "sim/cli/run_directory.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario_file.h"
#include "sim/virtual/virtual_run.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

struct RunArguments {
  std::filesystem::path scenario_path;
  std::filesystem::path output_directory;
  std::optional<std::int64_t> seed;
  bool is_virtual = false;
  bool prints_trace = false;
  std::optional<ConventionalSettings> conventional;
  unsigned thread_count = count_usable_cores();
};

Result<ExitStatus> run_in_virtual_time(const Scenario& scenario, const RunArguments& arguments) {
  RETURN_IF_ERROR(prepare_run_directory(arguments.output_directory, scenario));
  const std::filesystem::path& directory = arguments.output_directory;
  const std::unique_ptr<HistorySink> history = create_file_sink(directory);
  RETURN_IF_ERROR(run_with_huge_pages([&] {
    return arguments.conventional ? run_conventional(scenario, *arguments.conventional, *history)
                                  : run_virtual(scenario, *history, arguments.thread_count,
                                                arguments.prints_trace ? stderr : nullptr);
  }));
  return check_run_directories({directory}, directory, arguments.thread_count);
}

}  // namespace

Command define_run_command(CLI::App& app) {
  auto arguments = std::make_shared<RunArguments>();
  app.add_option("FILE", arguments->scenario_path, "Scenario file")->required();
  app.add_option("--output", arguments->output_directory, "Directory for the history and reports")
      ->required();
  app.add_option("--seed", arguments->seed, "Replaces the scenario's seed")
      ->check(CLI::Range(std::int64_t{0}, std::numeric_limits<std::int64_t>::max()));
  CLI::Option* virtual_flag = app.add_flag("--virtual", arguments->is_virtual,
                                           "Run the cores in virtual time, in one process");
  app.add_flag("--trace", arguments->prints_trace, "Print the faults and the ledgers' log")
      ->needs("--virtual");
  app.add_option("--threads", arguments->thread_count, "Threads of virtual time and of the checker")
      ->check(CLI::Range(1, 1024));
  define_conventional_options(app, virtual_flag, arguments->conventional);
  return [arguments,
          run_in_real_time = define_real_options(app, virtual_flag)]() -> Result<ExitStatus> {
    Result<Scenario> scenario = load_scenario(arguments->scenario_path);
    RETURN_IF_ERROR(scenario);
    scenario->seed = arguments->seed.value_or(scenario->seed);
    return arguments->is_virtual
               ? run_in_virtual_time(*scenario, *arguments)
               : run_in_real_time(*scenario, arguments->output_directory, arguments->thread_count);
  };
}

}  // namespace fleetbrain::sim
