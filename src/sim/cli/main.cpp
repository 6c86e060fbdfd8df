#include <CLI/CLI.hpp>
#include <iostream>
#include <map>

#include "sim/cli/commands.h"
#include "support/options/command_line.h"

namespace fleetbrain::sim {
namespace {

ExitStatus run_program(int argument_count, char** arguments) {
  CLI::App app("Runs fleetbrain against simulated arms and faults, and checks its promises.",
               "fleetsim");
  app.footer(
      "Exit status: 0 all held; 1 an [expect] limit was missed; 2 bad input or the run\n"
      "could not be made; 3 a promise was violated.");
  app.require_subcommand(1);
  std::map<const CLI::App*, Command> commands;
  const auto add_command = [&](const char* name, const char* description, auto define_command) {
    CLI::App* subcommand = app.add_subcommand(name, description);
    commands[subcommand] = define_command(*subcommand);
    return subcommand;
  };
  add_command("run", "Run a scenario, record its history and check it", define_run_command);
  add_command("size",
              "Find the fewest brains, and the most arms per access point, that meet the limits",
              define_size_command);
  add_command("check", "Recompute the report from recorded histories", define_check_command);
  add_command("export", "Print a recorded history as JSON Lines", define_export_command);
  add_command("robot-host", "Run a share of the arms; started by `run`", define_robot_host_command)
      ->group("");
  add_command("fuzz", "Check random fault schedules in virtual time", define_fuzz_command);
  try {
    parse_command_line(app, argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? ExitStatus::kSuccess : ExitStatus::kError;
  }
  const Result<ExitStatus> status = commands.at(app.get_subcommands().front())();
  if (!status) {
    std::cerr << "error: " << status.error().message << '\n';
    return ExitStatus::kError;
  }
  return *status;
}

}  // namespace
}  // namespace fleetbrain::sim

int main(int argument_count, char** arguments) {
  using fleetbrain::sim::ExitStatus;
  try {
    return static_cast<int>(fleetbrain::sim::run_program(argument_count, arguments));
  } catch (const std::exception& error) {
    std::cerr << "error: " << error.what() << '\n';
    return static_cast<int>(ExitStatus::kError);
  }
}
