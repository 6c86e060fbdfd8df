#include "cli/command.h"

#include <fmt/format.h>

#include "cli/output.h"

namespace fleetbrain {

void set_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([&command, action = std::move(action)] {
    if (!command.get_subcommands().empty()) {
      return;
    }
    const Result<> result = action();
    flush_output();
    if (!result) {
      fmt::print(stderr, "error: {}\n", result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

}  // namespace fleetbrain
