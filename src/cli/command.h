#pragma once

#include <functional>

#include "cli/global_options.h"
#include "support/options/command_line.h"

namespace fleetbrain {

// Runs `action` if `command` is the last subcommand given. An Error is printed and becomes exit
// status 1.
void set_action(CLI::App& command, std::function<Result<>()> action);

// Adds a subcommand that only groups others.
CLI::App& add_command_group(CLI::App& parent, const std::string& name,
                            const std::string& description);

// Parses "N" or "FIRST-LAST" into inclusive bounds.
Result<std::pair<std::uint32_t, std::uint32_t>> parse_robot_range(std::string_view text);

// Subcommands whose first argument is a site's name. They share one Arguments, which has the member
// `site`.
template <typename Arguments>
class SiteCommandGroup {
 public:
  using Action = Result<> (*)(const GlobalOptions& options, const Arguments& arguments);

  SiteCommandGroup(CLI::App& parent, const GlobalOptions& options, const std::string& name,
                   const std::string& description)
      : group_(add_command_group(parent, name, description)), options_(options) {}

  // Lives as long as the commands.
  [[nodiscard]] Arguments& get_arguments() const { return *arguments_; }

  CLI::App& add_command(const std::string& name, const std::string& description,
                        Action action) const {
    CLI::App& command = *group_.add_subcommand(name, description);
    command.add_option("site", arguments_->site, "The site's name")->required();
    set_action(command, [&options = options_, arguments = arguments_, action] {
      return action(options, *arguments);
    });
    return command;
  }

 private:
  CLI::App& group_;
  const GlobalOptions& options_;
  std::shared_ptr<Arguments> arguments_ = std::make_shared<Arguments>();
};

// Each file of commands has one of these.
void add_init_commands(CLI::App& app, const GlobalOptions& options);
void add_brain_commands(CLI::App& app, const GlobalOptions& options);
void add_config_commands(CLI::App& app, const GlobalOptions& options);
void add_token_commands(CLI::App& app, const GlobalOptions& options);
void add_secret_commands(CLI::App& app, const GlobalOptions& options);
void add_task_commands(CLI::App& app, const GlobalOptions& options);
void add_status_command(CLI::App& app, const GlobalOptions& options);
void add_robot_commands(CLI::App& app, const GlobalOptions& options);
void add_model_commands(CLI::App& app, const GlobalOptions& options);
void add_ledger_commands(CLI::App& app, const GlobalOptions& options);
void add_site_commands(CLI::App& app, const GlobalOptions& options);
void add_feed_commands(CLI::App& app, const GlobalOptions& options);
void add_group_commands(CLI::App& app, const GlobalOptions& options);
void add_counts_command(CLI::App& app, const GlobalOptions& options);
void add_audit_command(CLI::App& app, const GlobalOptions& options);
void add_recording_commands(CLI::App& app, const GlobalOptions& options);

}  // namespace fleetbrain
