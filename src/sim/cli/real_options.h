#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "sim/checker/report.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Runs the scenario with real processes, and checks the history if this machine holds all of it.
using RealRunner = std::function<Result<ExitStatus>(const Scenario& scenario,
                                                    const std::filesystem::path& output_directory,
                                                    unsigned thread_count)>;

// Adds the options of `fleetsim run` that apply to real processes. Each excludes `virtual_flag`.
RealRunner define_real_options(CLI::App& app, CLI::Option* virtual_flag);

}  // namespace fleetbrain::sim
