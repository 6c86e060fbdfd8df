#include <fcntl.h>
#include <unistd.h>

#include <system_error>

#include "cli/command.h"
#include "cli/output.h"
#include "policy/python/worker_supervisor.h"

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
  app.add_option("--reason", options.reason, "Why you act, for the audit log")
      ->type_name(kOptionalTextType);
  app.add_flag("--json", options.is_json, "Print JSON in place of tables");
}

// A file that took the number of a closed stream would receive that stream's text. A write to a
// closed stdout still fails.
void reserve_standard_descriptors() {
  for (const int descriptor : {STDIN_FILENO, STDOUT_FILENO, STDERR_FILENO}) {
    if (fcntl(descriptor, F_GETFD) < 0 &&
        open("/dev/null", descriptor == STDERR_FILENO ? O_WRONLY : O_RDONLY) < 0) {
      throw std::system_error(errno, std::generic_category(), "cannot open /dev/null");
    }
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
        add_model_commands, add_site_commands, add_ledger_commands, add_config_commands,
        add_token_commands, add_secret_commands, add_audit_command, add_recording_commands}) {
    add_commands(app, options);
  }
  try {
    parse_command_line(app, argument_count, arguments);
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
    fleetbrain::reserve_standard_descriptors();
    return fleetbrain::run_command_line(argument_count, arguments);
  } catch (const std::exception& error) {
    fleetbrain::print_diagnostic("error: {}\n", error.what());
    return 1;
  }
}
