#pragma once

#include <CLI/App.hpp>
#include <functional>

#include "fleetbrain/result.h"
#include "sim/checker/report.h"

namespace fleetbrain::sim {

// Runs a subcommand whose arguments have been parsed. An Error means ExitStatus::kError.
using Command = std::function<Result<ExitStatus>()>;

// Each adds its options to `app`, which is its subcommand.
Command define_run_command(CLI::App& app);
Command define_check_command(CLI::App& app);
Command define_export_command(CLI::App& app);
Command define_robot_host_command(CLI::App& app);
Command define_fuzz_command(CLI::App& app);
Command define_size_command(CLI::App& app);

}  // namespace fleetbrain::sim
