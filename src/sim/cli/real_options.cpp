#include "sim/cli/real_options.h"

#include <fmt/format.h>
#include <unistd.h>

#include <iostream>

#include "config/secrets.h"
#include "sim/cli/commands.h"
#include "sim/cli/run_directory.h"
#include "sim/real/deployment.h"
#include "sim/real/real_run.h"
#include "sim/real/robot_host.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

struct RealArguments {
  RealOptions options;
  HostList hosts;
  std::optional<double> start_time_s;
  bool shows_progress = isatty(STDERR_FILENO) != 0;
  bool keeps_running = false;
};

void add_host_options(CLI::App& group, HostList& hosts) {
  CLI::Option* local_host =
      group.add_option("--host", hosts.local_host, "On several machines: this one, as listed");
  const auto required_options = {
      group.add_option("--brain-hosts", hosts.brain_hosts, "NAME[:PORT],... that run the brains")
          ->delimiter(','),
      group
          .add_option("--robot-hosts", hosts.robot_hosts,
                      "NAME[:PORT],... that run the arms; the first directs the run")
          ->delimiter(','),
      group.add_option("--secrets", hosts.secrets_directory,
                       "Secrets directory from `fleetbrain init`, the same on every machine")};
  for (CLI::Option* option : required_options) {
    option->needs(local_host);
    local_host->needs(option);
  }
  group.add_flag("--resume", hosts.is_resuming, "Restart this machine's brains in a running run")
      ->needs(local_host);
  local_host->excludes("--cluster", "--keep-running");
}

std::string quote_for_shell(const std::filesystem::path& path) {
  std::string quoted = "'";
  for (const char character : path.string()) {
    quoted += character == '\'' ? "'\\''" : std::string(1, character);
  }
  return quoted + "'";
}

std::string describe_running_cluster(const ConfigFile& config) {
  const std::string url = format_api_url(config.cluster.brains.back());
  return fmt::format(
      R"(
The cluster keeps running until Ctrl-C. Its dashboard is at {url}/
In another terminal:
  TOKEN=$(cat {token_path})
  SITE={url}/v1/sites/{site}
  curl -s -H "Authorization: Bearer $TOKEN" -d '{{"id": "my-task"}}' "$SITE/tasks"
  curl -s -H "Authorization: Bearer $TOKEN" "$SITE/picks?after=end&wait=30"
  curl -s -H "Authorization: Bearer $TOKEN" "$SITE/tasks/my-task"
  {program} --config {config_path} status
)",
      fmt::arg("url", url), fmt::arg("site", config.cluster.sites.front().name),
      fmt::arg("token_path", quote_for_shell(config.get_secrets_directory() / kAdminTokenFileName)),
      fmt::arg("program", quote_for_shell(get_program_directory() / "fleetbrain")),
      fmt::arg("config_path", quote_for_shell(config.path)));
}

Result<ExitStatus> run_in_real_time(Scenario scenario, const RealArguments& arguments,
                                    const std::filesystem::path& directory, unsigned thread_count) {
  RealOptions options = arguments.options;
  options.output_directory = directory;
  if (!arguments.hosts.local_host.empty()) {
    options.hosts = arguments.hosts;
  }
  if (!options.cluster_config_path.empty() && scenario.tasks.run_id == 0) {
    scenario.tasks.run_id = std::chrono::system_clock::now().time_since_epoch() / 1ms;
  }
  if (arguments.start_time_s) {
    options.start_time = WallTime{from_seconds(*arguments.start_time_s)};
  }
  if (arguments.shows_progress) {
    options.print_progress = [](const std::string& line) { std::cerr << line + '\n'; };
  }
  std::optional<Result<ExitStatus>> status;
  if (arguments.keeps_running) {
    options.keep_running = [&](const ConfigFile& config) {
      status = check_run_directories({directory}, directory, thread_count);
      std::cout << describe_running_cluster(config) << std::flush;
    };
  }
  RETURN_IF_ERROR(prepare_run_directory(directory, scenario));
  RETURN_IF_ERROR(run_real(scenario, options));
  if (options.hosts) {
    std::cout << "This machine's history is complete. Pass every machine's output directory to "
                 "`fleetsim check`.\n";
    return ExitStatus::kSuccess;
  }
  return status ? *status : check_run_directories({directory}, directory, thread_count);
}

}  // namespace

RealRunner define_real_options(CLI::App& app, CLI::Option* virtual_flag) {
  auto arguments = std::make_shared<RealArguments>();
  CLI::App& group = *app.add_option_group("Real processes");
  group.add_flag("--progress,!--no-progress", arguments->shows_progress,
                 "Print the status every second; the default on a terminal");
  group.add_flag("--keep-running", arguments->keeps_running,
                 "Leave the cluster and the arms running after the verdict");
  group.add_option("--data-directory", arguments->options.data_directory,
                   "Directory for the brains' and robots' disks; the default is --output");
  group.add_option("--cluster", arguments->options.cluster_config_path,
                   "Configuration file of a running cluster to use instead of starting brains");
  group.add_option("--start-time", arguments->start_time_s, "Earliest power-on, in Unix seconds")
      ->check(CLI::Range(0.0, 9e9));
  add_host_options(group, arguments->hosts);
  for (CLI::Option* option : group.get_options()) {
    if (option != group.get_help_ptr() && option->get_name() != "--progress") {
      option->excludes(virtual_flag);
    }
  }
  return [arguments](const Scenario& scenario, const std::filesystem::path& output_directory,
                     unsigned thread_count) {
    return run_in_real_time(scenario, *arguments, output_directory, thread_count);
  };
}

Command define_robot_host_command(CLI::App& app) {
  auto options = std::make_shared<RobotHostOptions>();
  app.add_option("--output", options->output_directory)->required();
  app.add_option("--config", options->config_path)->required();
  app.add_option("--journal-directory", options->journal_directory)->required();
  app.add_option("--director", options->director_address)->required();
  app.add_option("--share", options->partition_index)->required();
  app.add_flag("--keep-running", options->keeps_running);
  return [options]() -> Result<ExitStatus> {
    RETURN_IF_ERROR(run_robot_host(*options));
    return ExitStatus::kSuccess;
  };
}

}  // namespace fleetbrain::sim
