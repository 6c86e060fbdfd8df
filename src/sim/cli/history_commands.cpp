#include <iostream>
#include <nlohmann/json.hpp>

#include "sim/cli/commands.h"
#include "sim/cli/run_directory.h"
#include "sim/history/history_export.h"
#include "sim/scenario/scenario_file.h"
#include "support/common/check.h"
#include "support/common/process.h"

namespace fleetbrain::sim {
namespace {

constexpr int kExportVersion = 1;

struct HistoryArguments {
  std::vector<std::filesystem::path> directories;
  std::filesystem::path output_directory;
};

std::shared_ptr<HistoryArguments> add_directories_option(CLI::App& app) {
  auto arguments = std::make_shared<HistoryArguments>();
  app.add_option("DIR", arguments->directories, "Output directories of one run, one per machine")
      ->required();
  return arguments;
}

}  // namespace

Command define_check_command(CLI::App& app) {
  const std::shared_ptr<HistoryArguments> arguments = add_directories_option(app);
  app.add_option("--output", arguments->output_directory,
                 "Directory for the reports; the default is the first DIR");
  return [arguments] {
    const auto& [directories, output_directory] = *arguments;
    return check_run_directories(directories,
                                 output_directory.empty() ? directories.front() : output_directory,
                                 count_usable_cores());
  };
}

Command define_export_command(CLI::App& app) {
  return [arguments = add_directories_option(app)]() -> Result<ExitStatus> {
    const Result<Scenario> scenario = load_recorded_scenario(arguments->directories);
    RETURN_IF_ERROR(scenario);
    const Result<std::unique_ptr<HistorySource>> history = open_file_source(arguments->directories);
    RETURN_IF_ERROR(history);
    std::cout << nlohmann::ordered_json{{"type", "header"},
                                        {"version", kExportVersion},
                                        {"scenario", render_scenario(*scenario)}}
              << '\n';
    RETURN_IF_ERROR(export_events(**history, std::cout));
    return ExitStatus::kSuccess;
  };
}

}  // namespace fleetbrain::sim
