#include <fmt/format.h>

#include <set>

#include "cli/brain_query.h"
#include "cli/command.h"
#include "cli/robot_query.h"
#include "config/cluster_secret_file.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"

// The three steps that rotate the cluster secret (docs/operations/access.md).
namespace fleetbrain {
namespace {

struct Rotation {
  const ClusterConfig& cluster;
  const Json& joined_brains;
  ApiClient& client;
  bool accepts_lockout = false;
  ClusterSecrets secrets;
};

// Changes rotation.secrets, and returns the operator's next step after the restarts.
using RotationStep = Result<std::string> (*)(Rotation& rotation);

bool has_loaded_secrets(const Json& status, const ClusterSecrets& secrets) {
  return status.value("digests", Json::object()).value(std::string(kClusterSecretFileName), "") ==
         compute_secrets_digest(secrets);
}

// Brains that are two steps apart can refuse each other's frames and grants.
Result<> check_loaded_secrets(const Rotation& rotation) {
  const std::vector<BrainConfig>& brains = rotation.cluster.brains;
  const auto statuses = rotation.client.call_brains(brains, "GET", "/v1/brain");
  for (std::size_t index = 0; index < brains.size(); ++index) {
    if (!statuses[index]) {
      return Error{fmt::format("brain {} cannot confirm its cluster.key: {}",
                               brains[index].id.value, statuses[index].error().message)};
    }
    if (!has_loaded_secrets(*statuses[index], rotation.secrets)) {
      return Error{
          fmt::format("brain {} has not loaded this cluster.key; "
                      "distribute the file and restart the brain first",
                      brains[index].id.value)};
    }
  }
  for (const Json& brain : rotation.joined_brains) {
    if (!has_loaded_secrets(brain, rotation.secrets)) {
      return Error{
          fmt::format("the joined brain {} in zone={} has not loaded this cluster.key; distribute "
                      "the file and replace the joined brains first",
                      brain.at("id").dump(), brain.at("zone").dump())};
    }
  }
  return {};
}

Result<std::string> add_secret(Rotation& rotation) {
  ClusterSecrets& secrets = rotation.secrets;
  if (secrets.secondary) {
    return Error{
        fmt::format("a rotation is in progress; continue with `fleetbrain secret {}`",
                    secrets.secondary->number > secrets.active.number ? "activate" : "retire")};
  }
  if (secrets.active.number == kMaxSecretNumber) {
    return Error{fmt::format("the secret has had its {} rotations", kMaxSecretNumber)};
  }
  RETURN_IF_ERROR(check_loaded_secrets(rotation));
  secrets.secondary = NumberedSecret{secrets.active.number + 1, generate_secret_key()};
  return std::string("run `fleetbrain secret activate`");
}

Result<std::string> activate_secret(Rotation& rotation) {
  const std::optional<NumberedSecret> next = rotation.secrets.secondary;
  if (!next || next->number < rotation.secrets.active.number) {
    return Error{"no new secret awaits activation; `fleetbrain secret add` creates one"};
  }
  RETURN_IF_ERROR(check_loaded_secrets(rotation));
  rotation.secrets.secondary = std::exchange(rotation.secrets.active, *next);
  return std::string("enroll and restart each robot, and run `fleetbrain secret retire`");
}

// The caller's configuration can lack a site that the brains have.
Result<std::set<std::string>> query_site_names(const Rotation& rotation) {
  std::set<std::string> names;
  for (const SiteConfig& site : rotation.cluster.sites) {
    names.insert(site.name);
  }
  for (const auto& body :
       rotation.client.call_brains(rotation.cluster.brains, "GET", "/v1/sites")) {
    RETURN_IF_ERROR(body);
    for (const Json& site : body->at("sites")) {
      names.insert(site.at("name").get<std::string>());
    }
  }
  return names;
}

Result<> check_robot_secrets(const Rotation& rotation, const std::string& site_name) {
  constexpr std::size_t kMaxListedCount = 20;
  const auto robots = query_robots(rotation.client, site_name);
  RETURN_IF_ERROR(robots);
  std::vector<std::uint32_t> ids;
  for (const Json& robot : *robots) {
    if (robot.at("mode") != "disabled" &&
        robot.at("secret_number") != rotation.secrets.active.number) {
      ids.push_back(robot.at("id"));
    }
  }
  if (ids.empty()) {
    return {};
  }
  return Error{fmt::format(
      "{} robots of site {} have not booted with the new secret, including {}; enroll and "
      "restart them, or pass --accept-lockout",
      ids.size(), site_name,
      fmt::join(std::span(ids).first(std::min(ids.size(), kMaxListedCount)), ", "))};
}

Result<std::string> retire_secret(Rotation& rotation) {
  ClusterSecrets& secrets = rotation.secrets;
  if (!secrets.secondary || secrets.secondary->number > secrets.active.number) {
    return Error{"no old secret awaits retirement; it does after `fleetbrain secret activate`"};
  }
  RETURN_IF_ERROR(check_loaded_secrets(rotation));
  if (!rotation.accepts_lockout) {
    const auto site_names = query_site_names(rotation);
    RETURN_IF_ERROR(site_names);
    for (const std::string& site_name : *site_names) {
      RETURN_IF_ERROR(check_robot_secrets(rotation, site_name));
    }
  }
  secrets.secondary.reset();
  return std::string("no brain accepts the old secret");
}

Result<> run_rotation_step(const GlobalOptions& options, bool accepts_lockout, RotationStep step) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  auto client = ApiClient::create_client(options, *config);
  RETURN_IF_ERROR(client);
  const std::filesystem::path directory = config->get_secrets_directory();
  const auto lock = lock_file(directory / kClusterSecretFileName);
  RETURN_IF_ERROR(lock);
  const auto secrets = load_cluster_secrets(directory);
  RETURN_IF_ERROR(secrets);
  const auto joined_brains = query_joined_brains(options, *config);
  RETURN_IF_ERROR(joined_brains);
  Rotation rotation{config->cluster, *joined_brains, *client, accepts_lockout, *secrets};
  const Result<std::string> next_step = step(rotation);
  RETURN_IF_ERROR(next_step);
  RETURN_IF_ERROR(save_cluster_secrets(directory, rotation.secrets));
  const std::optional<NumberedSecret>& secondary = rotation.secrets.secondary;
  print_outcome(
      options,
      {{"active", rotation.secrets.active.number},
       {"secondary", secondary ? Json(secondary->number) : Json()}},
      fmt::format("Distribute cluster.key, and restart the brains one at a time. Then {}.",
                  *next_step));
  return {};
}

}  // namespace

void add_secret_commands(CLI::App& app, const GlobalOptions& options) {
  const auto accepts_lockout = std::make_shared<bool>(false);
  CLI::App& group =
      add_command_group(app, "secret", "Rotate the cluster secret while the fleet works");
  const auto add_step = [&](const char* name, const char* description, RotationStep step) {
    CLI::App* command = group.add_subcommand(name, description);
    set_action(*command, [&options, accepts_lockout, step] {
      return run_rotation_step(options, *accepts_lockout, step);
    });
    return command;
  };
  add_step("add", "Step 1: create a secret that brains accept too", add_secret);
  add_step("activate", "Step 2: use the new secret, and still accept the old one", activate_secret);
  add_step("retire", "Step 3: remove the old secret", retire_secret)
      ->add_flag("--accept-lockout", *accepts_lockout,
                 "Proceed although some robots still have keys of the old secret");
}

}  // namespace fleetbrain
