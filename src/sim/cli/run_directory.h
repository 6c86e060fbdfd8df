#pragma once

#include <filesystem>
#include <vector>

#include "fleetbrain/result.h"
#include "sim/checker/report.h"
#include "sim/scenario/scenario.h"

// The output directory of a run: history/scenario.toml, history/*.events and the two reports.
namespace fleetbrain::sim {

Result<> create_output_directory(const std::filesystem::path& directory);

// Creates the directory, removes an earlier run's history and reports, and stores the scenario.
Result<> prepare_run_directory(const std::filesystem::path& directory, const Scenario& scenario);

// Fails unless all `directories` hold the same scenario.
Result<Scenario> load_recorded_scenario(const std::vector<std::filesystem::path>& directories);

// Checks the merged histories, writes the reports to `output_directory` and prints the summary.
Result<ExitStatus> check_run_directories(const std::vector<std::filesystem::path>& directories,
                                         const std::filesystem::path& output_directory,
                                         unsigned thread_count);

}  // namespace fleetbrain::sim
