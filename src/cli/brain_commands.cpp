#include <fmt/format.h>

#include <thread>

#include "cli/api_client.h"
#include "cli/brain_query.h"
#include "cli/command.h"
#include "cli/restart_check.h"
#include "server/brain_server.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

struct RunArguments {
  BrainOptions brain;
  std::string data_directory;
  std::string robot_address;
  std::string peer_address;
  std::string api_address;
  JoinOptions join;
  std::string announced_robot_address;
  std::string announced_peer_address;
};

Result<> resolve_override(const std::string& address, std::optional<Endpoint>& result) {
  if (!address.empty()) {
    const auto endpoint = resolve_endpoint(address);
    RETURN_IF_ERROR(endpoint);
    result = *endpoint;
  }
  return {};
}

Result<> resolve_announced_address(const std::string& address, std::optional<Endpoint>& result) {
  RETURN_IF_ERROR(resolve_override(address, result));
  if (result && (result->port == 0 || is_wildcard(*result))) {
    return Error{
        fmt::format("other machines cannot connect to \"{}\"; use the --listen options to "
                    "listen on a wildcard address",
                    address)};
  }
  return {};
}

Result<> validate_name_option(std::string_view option, const std::string& name) {
  if (const Result<> result = validate_name(name); !result) {
    return Error{fmt::format("{}: {}", option, result.error().message)};
  }
  return {};
}

Result<> run_brain(const GlobalOptions& options, RunArguments arguments) {
  BrainOptions& brain = arguments.brain;
  brain.config_path = get_config_path(options);
  brain.data_directory = arguments.data_directory;
  RETURN_IF_ERROR(resolve_override(arguments.robot_address, brain.robot_listen_endpoint));
  RETURN_IF_ERROR(resolve_override(arguments.peer_address, brain.peer_listen_endpoint));
  RETURN_IF_ERROR(resolve_override(arguments.api_address, brain.api_listen_endpoint));
  if (!arguments.join.hosts.empty()) {
    JoinOptions& join = brain.join.emplace(arguments.join);
    RETURN_IF_ERROR(join.zone.empty() ? Result<>() : validate_name_option("--zone", join.zone));
    RETURN_IF_ERROR(validate_name_option("--pool", join.pool));
    RETURN_IF_ERROR(
        resolve_announced_address(arguments.announced_robot_address, join.robot_endpoint));
    RETURN_IF_ERROR(
        resolve_announced_address(arguments.announced_peer_address, join.peer_endpoint));
  }
  return run_brain_server(brain);
}

Result<> run_brain_list(const GlobalOptions& options) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto rows = query_all_brains(options, *config);
  RETURN_IF_ERROR(rows);
  print_rows(options, *rows,
             {"id", "zone", "rack", "api", "state", "robots", "active_robots", "idle_robots",
              "shed_robots", "load", "rate_hz", "idle_rate_hz", "pool", "model_version", "version",
              "ledgers", "detail"});
  return {};
}

Result<> run_set_draining(const GlobalOptions& options, BrainId brain_id, bool is_draining) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto address = locate_brain(options, *config, brain_id);
  RETURN_IF_ERROR(address);
  const auto client = ApiClient::create_client(options, *config);
  RETURN_IF_ERROR(client);
  const BrainTime deadline = read_brain_clock() + config->server.drain_timeout;
  Result<Json> status = client->call_brains(
      {address->server}, "POST", address->path + (is_draining ? "/drain" : "/resume"))[0];
  for (Progress progress; status && is_draining && status->at("robots") > 0;) {
    const std::string text = fmt::format("brain {} still has {} robots", brain_id.value,
                                         format_cell(status->at("robots")));
    if (read_brain_clock() >= deadline) {
      return Error{text + " after drain_timeout_s, and keeps draining; do other brains have room?"};
    }
    progress.update_text(text);
    std::this_thread::sleep_for(100ms);
    status = client->call_brains({address->server}, "GET", address->path)[0];
    if (status && !status->at("draining").get<bool>()) {
      return Error{fmt::format(
          "brain {} was restarted or resumed during the drain, and takes robots; drain it again",
          brain_id.value)};
    }
  }
  RETURN_IF_ERROR(status);
  print_outcome(options, *status,
                fmt::format("Brain {} {}.", brain_id.value,
                            is_draining ? "has no robot, and takes none until `brain resume` or a "
                                          "restart"
                                        : "takes robots again"));
  return {};
}

void add_draining_command(CLI::App& command, const GlobalOptions& options, bool is_draining) {
  const auto brain_id = std::make_shared<BrainId>();
  command.add_option("brain", brain_id->value, "The brain's id")->required();
  set_action(command, [&options, brain_id, is_draining] {
    return run_set_draining(options, *brain_id, is_draining);
  });
}

void add_join_options(CLI::App& brain, RunArguments& arguments) {
  JoinOptions& join = arguments.join;
  CLI::Option* hosts =
      brain
          .add_option("--join", join.hosts,
                      "Run without being listed: the peer address of listed brains, as HOST[:PORT]")
          ->delimiter(',')
          ->allow_extra_args(false)
          ->excludes("--data-directory");
  brain.add_option("--zone", join.zone, "The zone of a joining brain")->needs(hosts);
  brain.add_option("--pool", join.pool, "Its pool [default]")->needs(hosts);
  brain.add_option("--rack", join.rack, "Its rack [0]")
      ->check(CLI::Range(0U, kMaxListedId))
      ->needs(hosts);
  brain.add_option("--workers", join.worker_count, "Its accelerators [1]")
      ->check(CLI::Range(1U, kMaxWorkerCount))
      ->needs(hosts);
  brain
      .add_option("--robot-address", arguments.announced_robot_address,
                  "Where robots reach it [its address towards HOST, and a free port]")
      ->needs(hosts);
  brain
      .add_option("--peer-address", arguments.announced_peer_address,
                  "Where brains reach it [likewise]")
      ->needs(hosts);
}

}  // namespace

void add_brain_commands(CLI::App& app, const GlobalOptions& options) {
  const auto arguments = std::make_shared<RunArguments>();
  CLI::App& brain = *app.add_subcommand("brain", "Run a brain, or list, drain and resume brains");
  brain.require_subcommand(0, 1);
  const CLI::Option* id = brain.add_option("--id", arguments->brain.brain_id.value, "Brain to run");
  brain.add_option("--data-directory", arguments->data_directory, "Where it keeps its replicas");
  brain.add_flag("--no-isolate-policy", arguments->brain.exposes_secrets,
                 "Let a Python policy read the secrets and the data directories");
  brain
      .add_flag("--isolate-policy", arguments->brain.freezes_ancestors,
                "Also hide secrets that appear later, by freezing their parent directories")
      ->excludes("--no-isolate-policy");
  brain.add_option("--listen-robot", arguments->robot_address, "In place of robot_address");
  brain.add_option("--listen-peer", arguments->peer_address, "In place of peer_address");
  brain.add_option("--listen-api", arguments->api_address, "In place of api_address");
  add_join_options(brain, *arguments);
  set_action(brain, [&options, arguments, id] {
    if (arguments->join.hosts.empty() && (id->empty() || arguments->data_directory.empty())) {
      throw CLI::RequiredError("To run a brain without --join, each of --id and --data-directory");
    }
    if (!id->empty()) {
      arguments->join.brain_id = arguments->brain.brain_id;
    }
    return run_brain(options, *arguments);
  });

  set_action(*brain.add_subcommand("list", "Show each brain's state and load"),
             [&options] { return run_brain_list(options); });
  add_draining_command(*brain.add_subcommand("drain", "Hand a brain's robots over to other brains"),
                       options, true);
  add_draining_command(*brain.add_subcommand("resume", "Let a drained brain take robots again"),
                       options, false);

  const auto restart = std::make_shared<RestartCheckArguments>();
  CLI::App& check = *brain.add_subcommand("check-restart",
                                          "Fail if stopping a brain would cost a site its quorum");
  check.add_option("brain", restart->brain_id.value, "The brain's id")->required();
  check.add_flag("--accept-outage", restart->accepts_outage,
                 "Let a healthy site of fewer than 3 replicas stop until the brain is back");
  set_action(check, [&options, restart] { return run_restart_check(options, *restart); });
}

}  // namespace fleetbrain
