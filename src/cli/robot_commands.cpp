#include <fmt/format.h>

#include <future>
#include <set>

#include "cli/api_client.h"
#include "cli/command.h"
#include "cli/robot_query.h"
#include "cli/trace_output.h"
#include "config/cluster_secret_file.h"
#include "config/pools.h"
#include "config/secrets.h"
#include "ledger/placement/seed_brains.h"
#include "ledger/recovery/site_records.h"
#include "robot/session/credentials.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

// Concurrent enrollments share the syncs of the ledger and of the local disk.
constexpr std::size_t kParallelEnrollCount = 32;

struct RobotArguments {
  std::string site;
  std::uint32_t robot = 0;
  std::string range;
  std::string output_directory = ".";
  std::string mode;
  std::string access_point;
  std::optional<std::string> pool;

  [[nodiscard]] std::string get_robot_path(std::uint64_t robot_id) const {
    return fmt::format("{}/robots/{}", get_site_path(site), robot_id);
  }
};

struct Enrollment {
  const RobotArguments& arguments;
  const ClusterConfig& cluster;
  SiteId site_id;
  NumberedSecret cluster_secret;
  std::filesystem::path secrets_directory;
  bool keeps_disabled = false;
};

// Posts `action` with the current key generation, so that a delayed copy cannot undo a later
// request. Returns the robot's status. With `keeps_disabled`, a disabled robot needs no request.
Result<Json> change_robot_access(ApiClient& client, const std::string& path,
                                 std::string_view action, bool keeps_disabled,
                                 Json body = Json::object()) {
  auto robot = client.get_json(path);
  if (robot ? keeps_disabled && robot->at("mode") == "disabled" : robot.error().code != 404) {
    return robot;
  }
  body["key_generation"] = robot ? robot->at("key_generation") : Json(0);
  return client.post_json(fmt::format("{}/{}", path, action), body);
}

Result<Json> enroll_robot(const Enrollment& enrollment, ApiClient& client, std::uint32_t robot_id) {
  const RobotArguments& arguments = enrollment.arguments;
  const auto robot = change_robot_access(
      client, arguments.get_robot_path(robot_id), "enroll", enrollment.keeps_disabled,
      arguments.pool ? Json({{"pool", *arguments.pool}}) : Json::object());
  RETURN_IF_ERROR(robot);
  if (robot->at("mode") == "disabled") {
    print_diagnostic("Robot {1} stays disabled. `robot enroll {0} {1}` issues it a new key.\n",
                     arguments.site, robot_id);
    return Json({{"id", robot_id}, {"key_generation", nullptr}, {"credentials", nullptr}});
  }
  if (const Json number = robot->value("secret_number", Json());
      number.is_number() && number > enrollment.cluster_secret.number) {
    return Error{
        fmt::format("robot {} has booted with secret_number={}, and this cluster.key has {}; copy "
                    "the brains' cluster.key here",
                    robot_id, format_cell(number), enrollment.cluster_secret.number)};
  }
  RobotIdentity identity{enrollment.site_id, RobotId{robot_id}, robot->at("key_generation")};
  if (identity.key_generation > 0) {
    // Without this record, a restore only leaves the robot disabled.
    std::ignore =
        save_site_records(enrollment.secrets_directory,
                          {.site_id = identity.site_id,
                           .revocations = {{identity.robot_id, identity.key_generation}}});
  }
  identity.key_generation += enrollment.cluster_secret.number * kKeyGenerationsPerSecret;
  RobotCredentials credentials{identity, derive_robot_key(enrollment.cluster_secret.key, identity)};
  const std::string pool = robot->value("enrolled_pool", format_pool_name(""));
  if (pool != arguments.pool.value_or(pool)) {
    return Error{fmt::format("site {} has not stored the pool of robot {}; upgrade its replicas",
                             arguments.site, robot_id)};
  }
  credentials.pool = pool == kDefaultPoolName ? "" : pool;
  // With the IP addresses too, a robot can start while it has no resolver.
  for (const BrainConfig* brain :
       choose_seed_brains(enrollment.cluster, identity.site_id, identity.robot_id)) {
    if (!brain->lacks_robot_endpoint()) {
      credentials.seed_endpoints.push_back(brain->robot_endpoint);
    }
    if (!brain->robot_name.empty()) {
      credentials.seed_names.push_back(brain->robot_name);
    }
  }
  const std::string path =
      fmt::format("{}/{}-{}.toml", arguments.output_directory, arguments.site, robot_id);
  RETURN_IF_ERROR(replace_file(path, format_robot_credentials(credentials), 0600));
  return Json({{"id", robot_id},
               {"key_generation", identity.key_generation},
               {"pool", pool},
               {"credentials", path}});
}

// Fails if the brains' digests of cluster.key do not show that they accept `secrets.active`.
Result<> check_active_secret(ApiClient& client, const ConfigFile& config,
                             const ClusterSecrets& secrets) {
  // During a rotation, the brains can be at an adjacent step.
  std::set<std::string> digests = {compute_secrets_digest(secrets)};
  if (secrets.secondary) {
    ClusterSecrets adjacent = secrets;
    adjacent.secondary.reset();
    digests.insert(compute_secrets_digest(adjacent));
    adjacent.secondary = std::exchange(adjacent.active, *secrets.secondary);
    digests.insert(compute_secrets_digest(adjacent));
  }
  const auto accepts_secret = [&](const Result<Json>& status) {
    return status && digests.contains(status->value("digests", Json::object())
                                          .value(std::string(kClusterSecretFileName), ""));
  };
  const Result<Json> status = client.get_json("/v1/brain");
  if (!status) {
    // A token that is limited to sites may enroll, but cannot read a brain's status.
    return status.error().code == 403 ? Result<>() : status.error();
  }
  if (accepts_secret(status) ||
      std::ranges::any_of(client.probe_brains(config.cluster.brains), accepts_secret)) {
    return {};
  }
  return Error{fmt::format(
      "the brains have not loaded {}; copy their cluster.key here, or restart them with this one",
      (config.get_secrets_directory() / kClusterSecretFileName).string())};
}

Result<> run_enroll(const GlobalOptions& options, const RobotArguments& arguments) {
  const auto range = parse_robot_range(arguments.range);
  RETURN_IF_ERROR(range);
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto site = find_site(*config, arguments.site);
  RETURN_IF_ERROR(site);
  RETURN_IF_ERROR(
      resolve_pool_name(config->cluster, arguments.pool.value_or(format_pool_name(""))));
  const auto secrets = load_cluster_secrets(config->get_secrets_directory());
  RETURN_IF_ERROR(secrets);
  const std::size_t robot_count = std::size_t{range->second} - range->first + 1;
  std::vector<ApiClient> clients;
  while (clients.size() < std::min(robot_count, kParallelEnrollCount)) {
    auto client = ApiClient::create_client(options, *config);
    RETURN_IF_ERROR(client);
    clients.push_back(*std::move(client));
  }
  RETURN_IF_ERROR(check_active_secret(clients.front(), *config, *secrets));
  std::filesystem::create_directories(arguments.output_directory);
  const Enrollment enrollment{arguments,
                              config->cluster,
                              site->id,
                              secrets->active,
                              config->get_secrets_directory(),
                              /*keeps_disabled=*/!parse_integer<std::uint32_t>(arguments.range)};
  SiteRecords records{site->id};
  for (std::uint32_t index = 0; index < robot_count; ++index) {
    records.recovery.add_robot_ids(range->first + index);
  }
  if (const Result<> result = save_site_records(enrollment.secrets_directory, records); !result) {
    print_diagnostic("Only the brains record the enrollment: {}\n", result.error().message);
  }
  Json rows = Json::array();
  for (Progress progress; rows.size() < robot_count;) {
    progress.update_text(fmt::format("enrolled {} of {} robots", rows.size(), robot_count));
    std::vector<std::future<Result<Json>>> results;
    for (std::size_t index = 0; index < std::min(clients.size(), robot_count - rows.size());
         ++index) {
      results.push_back(std::async(std::launch::async, enroll_robot, std::cref(enrollment),
                                   std::ref(clients[index]),
                                   static_cast<std::uint32_t>(range->first + rows.size() + index)));
    }
    for (std::future<Result<Json>>& result : results) {
      const Result<Json> row = result.get();
      RETURN_IF_ERROR(row);
      rows.push_back(*row);
    }
  }
  print_rows(options, rows, {"id", "key_generation", "pool", "credentials"});
  return {};
}

// Replaces each lease object by text for a table.
Json flatten_objects(Json row) {
  if (const Json interface = row.value("interface", Json()); interface.is_object()) {
    std::string text = interface.value("name", "");
    for (const char* key : {"backup", "metered", "unprotected"}) {
      text += interface.value(key, false) ? fmt::format(", {}", key) : "";
    }
    row["interface"] = text;
  }
  for (const char* key : {"owner", "standby"}) {
    if (row.contains(key) && row[key].is_object()) {
      row[key] = fmt::format("brain {} epoch {}", format_cell(row[key].at("brain")),
                             format_cell(row[key].at("epoch")));
    }
  }
  return row;
}

Result<> run_list(const GlobalOptions& options, const RobotArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  const auto robots = query_robots(*client, arguments.site, arguments.mode, arguments.access_point);
  RETURN_IF_ERROR(robots);
  Json rows = Json::array();
  for (const Json& robot : *robots) {
    rows.push_back(options.is_json ? robot : flatten_objects(robot));
  }
  print_rows(options, rows,
             {"id", "mode", "access_point", "interface", "owner", "standby", "turnaround_ms",
              "task_id", "paused", "suspended", "quarantined", "reason"});
  return {};
}

Result<> run_show(const GlobalOptions& options, const RobotArguments& arguments) {
  auto robot = get_json(options, arguments.get_robot_path(arguments.robot));
  RETURN_IF_ERROR(robot);
  if (options.is_json) {
    print_json(*robot);
    return {};
  }
  Json timeline = Json::array();
  std::ranges::transform(robot->at("timeline"), std::back_inserter(timeline), flatten_objects);
  robot->erase("timeline");
  const Json timings = robot->value("timings", Json());
  robot->erase("timings");
  print_fields(flatten_objects(*robot));
  fmt::print("\n");
  if (!timings.is_null()) {
    print_timings(timings);
    fmt::print("\n");
  }
  print_table(timeline, {"time", "event", "owner", "mode", "reason"});
  return {};
}

Result<> run_release(const GlobalOptions& options, const RobotArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  const auto robot =
      client->post_json(arguments.get_robot_path(arguments.robot) + "/release", Json::object());
  RETURN_IF_ERROR(robot);
  print_outcome(options, *robot,
                fmt::format("Robot {} has no quarantine now.{}", arguments.robot,
                            robot->at("suspended") == true
                                ? " It may take one shared task, whose pick ends its suspension."
                                : ""));
  return {};
}

Result<> run_pause(const GlobalOptions& options, const RobotArguments& arguments) {
  const auto robot = post_json(options, arguments.get_robot_path(arguments.robot) + "/pause");
  RETURN_IF_ERROR(robot);
  const Json& task_id = robot->at("task_id");
  print_outcome(options, *robot,
                fmt::format("Robot {} takes no further task. {}", arguments.robot,
                            task_id.is_null() ? "It has none now."
                                              : "It still works on " + format_cell(task_id) + "."));
  return {};
}

Result<> run_resume(const GlobalOptions& options, const RobotArguments& arguments) {
  const auto robot = post_json(options, arguments.get_robot_path(arguments.robot) + "/resume");
  RETURN_IF_ERROR(robot);
  print_outcome(options, *robot, fmt::format("Robot {} is not paused.", arguments.robot));
  return {};
}

Result<> run_end_takeover(const GlobalOptions& options, const RobotArguments& arguments) {
  const auto robot =
      post_json(options, arguments.get_robot_path(arguments.robot) + "/takeover/end");
  RETURN_IF_ERROR(robot);
  print_outcome(options, *robot, fmt::format("Robot {} returns to its policy.", arguments.robot));
  return {};
}

Result<> record_revocation(const GlobalOptions& options, const RobotArguments& arguments,
                           std::uint32_t key_generation) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  const auto site = find_site(*config, arguments.site);
  RETURN_IF_ERROR(site);
  return save_site_records(
      config->get_secrets_directory(),
      {.site_id = site->id,
       .revocations = {{RobotId{arguments.robot}, key_generation, /*is_disabled=*/true}}});
}

Result<> run_disable(const GlobalOptions& options, const RobotArguments& arguments) {
  auto client = ApiClient::create_client(options);
  RETURN_IF_ERROR(client);
  // A recovery can discard the history that has confirmed the request, and repeats only the
  // revocations that are recorded by then. So the confirmation that counts follows the record.
  Result<Json> robot = Json();
  for (Json recorded_generation;;) {
    robot = change_robot_access(*client, arguments.get_robot_path(arguments.robot), "disable",
                                /*keeps_disabled=*/true);
    RETURN_IF_ERROR(robot);
    const Json& generation = robot->at("key_generation");
    if (std::exchange(recorded_generation, generation) == generation) {
      break;
    }
    if (const Result<> result = record_revocation(options, arguments, generation); !result) {
      print_diagnostic("Only the brains have recorded the revocation: {}\n",
                       result.error().message);
    }
  }
  print_outcome(options, *robot,
                fmt::format("Robot {} is disabled, and its key is revoked. `robot enroll` issues a "
                            "new key.",
                            arguments.robot));
  return {};
}

}  // namespace

void add_robot_commands(CLI::App& app, const GlobalOptions& options) {
  const SiteCommandGroup<RobotArguments> group(app, options, "robot",
                                               "Enroll, inspect and disable robots");
  RobotArguments& arguments = group.get_arguments();

  CLI::App& enroll = group.add_command("enroll", "Write robots' credentials files", run_enroll);
  enroll
      .add_option("robots", arguments.range,
                  "A robot's number, or FIRST-LAST, which skips disabled robots")
      ->required();
  enroll.add_option("--output-directory", arguments.output_directory, "Gets SITE-NUMBER.toml [.]");
  enroll.add_option("--pool", arguments.pool, "Their pool [each robot's last one, or default]");

  CLI::App& list = group.add_command("list", "List a site's robots", run_list);
  list.add_option(
      "--mode", arguments.mode,
      "Only this mode, or `local` (any without cloud control), `quarantined`, `suspended`, "
      "`paused` or `needs_help`");
  list.add_option("--access-point", arguments.access_point, "Only robots on this access point");

  CLI::App& show = group.add_command("show", "Show a robot, and why it is local", run_show);
  CLI::App& disable = group.add_command("disable", "Revoke a robot's key", run_disable);
  CLI::App& release = group.add_command(
      "release", "After a repair: end a robot's quarantine, or let a suspended robot try a task",
      run_release);
  CLI::App& pause =
      group.add_command("pause", "Let a robot finish its pick, and take no other", run_pause);
  CLI::App& resume = group.add_command("resume", "End a robot's pause", run_resume);
  CLI::App& end_takeover = group.add_command(
      "end-takeover", "Return a robot from an operator to its policy", run_end_takeover);
  for (CLI::App* command : {&show, &disable, &pause, &resume, &end_takeover, &release}) {
    command->add_option("robot", arguments.robot, "The robot's number")->required();
  }
}

}  // namespace fleetbrain
