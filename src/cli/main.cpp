#include <fmt/format.h>

#include "cli/command.h"
#include "policy/python/worker_supervisor.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr int kUsageExitStatus = 2;

void add_global_options(CLI::App& app, GlobalOptions& options) {
  app.add_option("--config", options.config_path,
                 "Configuration file [./fleetbrain.toml, then /etc/fleetbrain/fleetbrain.toml]")
      ->envname("FLEETBRAIN_CONFIG");
  app.add_option("--api", options.api_url, "URL of one brain, in place of the configured brains")
      ->envname("FLEETBRAIN_API");
  app.add_option("--token-file", options.token_path,
                 "API token [$FLEETBRAIN_TOKEN, then admin.token in the secrets directory]");
  app.add_option("--ca-file", options.ca_path,
                 "Trusted certificates [tls.crt in the secrets directory]");
  app.add_option("--timeout", options.timeout_s, "Seconds to retry a request for")
      ->check(CLI::Range(0.1, 86'400.0))
      ->capture_default_str();
  app.add_option("--reason", options.reason, "Why you act, for the audit log");
  app.add_flag("--json", options.is_json, "Print JSON in place of tables");
}

// CLI11 would read "010" as octal, and "" as 0, which selects another robot or brain.
void require_decimal_integers(CLI::App& command) {
  const auto normalize_integer = [](std::string& text) {
    const auto value = parse_integer<std::int64_t>(text);
    if (!value) {
      return fmt::format("expected a decimal integer, found \"{}\"", text);
    }
    text = std::to_string(*value);
    return std::string();
  };
  for (CLI::Option* option : command.get_options()) {
    const std::string type_name = option->get_type_name();
    if (type_name.starts_with("INT") || type_name.starts_with("UINT")) {
      option->transform(CLI::Validator(normalize_integer, /*validator_desc=*/""));
    }
  }
  for (CLI::App* subcommand : command.get_subcommands(/*filter=*/{})) {
    require_decimal_integers(*subcommand);
  }
}

int run_command_line(int argument_count, char** arguments) {
  CLI::App app("Leased remote control of warehouse robots.", "fleetbrain");
  app.set_version_flag("--version", "fleetbrain " FLEETBRAIN_VERSION);
  app.require_subcommand(1)->fallthrough()->ignore_case();
  app.footer("`fleetbrain --help` lists the options that every command accepts.");
  GlobalOptions options;
  add_global_options(app, options);
  for (const auto add_commands :
       {add_init_commands, add_brain_commands, add_status_command, add_task_commands,
        add_group_commands, add_feed_commands, add_counts_command, add_robot_commands,
        add_site_commands, add_ledger_commands, add_config_commands, add_token_commands,
        add_secret_commands, add_audit_command}) {
    add_commands(app, options);
  }
  require_decimal_integers(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::RuntimeError& error) {
    return error.get_exit_code();
  } catch (const CLI::RequiredError& error) {
    // CLI11 reports a misspelled command as a missing one.
    const std::vector<std::string> extras = app.remaining(/*recurse=*/true);
    app.exit(extras.empty() ? CLI::ParseError(error) : CLI::ExtrasError(extras));
    return kUsageExitStatus;
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  return 0;
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** arguments) {
  try {
    fleetbrain::run_supervisor_if_requested(argument_count, arguments);
    return fleetbrain::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    fmt::print(stderr, "error: {}\n", error.what());
    return 1;
  }
}
