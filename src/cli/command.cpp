#include "cli/command.h"

#include <fmt/format.h>

#include "cli/output.h"

#include "support/common/text.h"

namespace fleetbrain {

void set_action(CLI::App& command, std::function<Result<>()> action) {
  command.callback([&command, action = std::move(action)] {
    if (!command.get_subcommands().empty()) {
      return;
    }
    const Result<> result = action();
    flush_output();
    if (!result) {
      print_diagnostic("error: {}\n", result.error().message);
      throw CLI::RuntimeError(1);
    }
  });
}

CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description) {
  return *parent.add_subcommand(name, description)->require_subcommand(1);
}

Result<std::pair<std::uint32_t, std::uint32_t>> parse_robot_range(std::string_view text) {
  constexpr std::uint32_t kMaxRobotCount = 100'000;
  const auto range = parse_integer_range<std::uint32_t>(text);
  if (!range || range->second - range->first >= kMaxRobotCount) {
    return Error{fmt::format("robots: expected N or FIRST-LAST of at most {} robots, found \"{}\"",
                             kMaxRobotCount, text)};
  }
  return *range;
}

}  // namespace fleetbrain
