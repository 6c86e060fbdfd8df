#include <fmt/format.h>

#include "config/batch_time_table.h"
#include "config/brain_addresses.h"
#include "config/cache_settings.h"
#include "config/config_file.h"
#include "config/config_keywords.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

std::string render_server(const ServerSettings& server) {
  return fmt::format(R"(
[server]
secrets_directory = {}  # Relative to this file.
log_level = "{}"  # debug, info, warning or error.
drain_timeout_s = {}  # The longest time from SIGTERM to exit.
peer_timeout_ms = {}  # Replaces a stalled connection between brains. Keep it above two round trips.

[api]
max_connections = {}
request_timeout_s = {}  # To receive one request, or to send one response.
idle_timeout_s = {}  # Between the requests of a connection.
)",
                     quote_toml_string(server.secrets_directory.string()),
                     kLogLevelNames.at(static_cast<std::size_t>(server.log_level)),
                     to_seconds(server.drain_timeout), to_milliseconds(server.peer_timeout),
                     server.api.max_connections, to_seconds(server.api.request_timeout),
                     to_seconds(server.api.idle_timeout));
}

// An absent value becomes a comment that shows `example`.
std::string render_optional(std::string_view key, std::optional<double> value, double example) {
  return fmt::format("{}{} = {}", value ? "" : "# ", key, value.value_or(example));
}

std::string render_control(std::string_view prefix, const ControlConfig& control) {
  return fmt::format(
      R"(
[{}control]
rate_hz = {}  # Chunk requests per second of each robot.
min_rate_hz = {}  # In overload the rate drops to this before any robot is sent local.
horizon_ms = {}  # A chunk expires this long after its observation.
{}  # The rate of an idle robot. Default: rate_hz.
{}  # Its lowest rate. Default: derived from the horizon and the delay.
{}  # Marks the packets to robots, from 0 to 63. Default: 0.
)",
      prefix, control.rate_hz, control.min_rate_hz, to_milliseconds(control.horizon),
      render_optional("idle_rate_hz", control.idle_rate_hz, control.rate_hz),
      render_optional("min_idle_rate_hz", control.min_idle_rate_hz, control.min_rate_hz),
      render_optional("dscp",
                      control.dscp != 0 ? std::optional<double>(control.dscp) : std::nullopt, 0));
}

std::string render_tasks(const TaskConfig& tasks) {
  return fmt::format(
      R"(
[tasks]
max_attempts = {}  # A task fails after this many grasps that moved nothing.
max_returns = {}  # A task fails after this many attempts that ended without a grasp.
max_queued_tasks = {}  # Per site. Further tasks are refused with status 429.
permit_duration_s = {}  # How long a robot may take from requesting a permit to closing its gripper.
{}  # Limits permit_duration_s. Each site keeps its first value for good.
{}  # `ledger archive` purges older closed tasks, whose ids stay in use. Default: never.
)",
      tasks.max_attempts, tasks.max_returns, tasks.max_queued_tasks,
      to_seconds(tasks.permit_duration),
      render_optional("max_permit_duration_s",
                      tasks.max_permit_duration
                          ? std::optional(to_seconds(*tasks.max_permit_duration))
                          : std::nullopt,
                      to_seconds(tasks.get_max_permit_duration())),
      render_optional(
          "retention_days",
          tasks.retention ? std::optional<double>(tasks.retention->count()) : std::nullopt, 90));
}

std::string render_joint(std::string_view prefix, const JointSpecification& joint) {
  return fmt::format(R"(
[[{}policy.joints]]
name = {}
type = "{}"
min_position = {}
max_position = {}
max_velocity = {}
max_acceleration = {}
)",
                     prefix, quote_toml_string(joint.name),
                     kJointTypeNames.at(static_cast<std::size_t>(joint.type)), joint.min_position,
                     joint.max_position, joint.max_velocity, joint.max_acceleration);
}

std::string render_refresh_times(const SimulatedPolicyConfig& simulated) {
  return simulated.get_mean_refresh_time(1) == 0ns
             ? ""
             : fmt::format("refresh_base_ms = {}\nrefresh_per_robot_ms = {}\n",
                           to_milliseconds(simulated.refresh_base),
                           to_milliseconds(simulated.refresh_per_robot));
}

std::string render_simulated(const SimulatedPolicyConfig& simulated) {
  std::string text = fmt::format(
      "batch_base_ms = {}\nper_robot_ms = {}\njitter_sigma = {}\nstall_probability = {}\n"
      "stall_ms = {}\n",
      to_milliseconds(simulated.batch_base), to_milliseconds(simulated.per_robot),
      simulated.jitter_sigma, simulated.stall_probability, to_milliseconds(simulated.stall));
  if (simulated.warm_up_time > 0ns) {
    text += fmt::format("warm_up_ms = {}\n", to_milliseconds(simulated.warm_up_time));
  }
  if (simulated.effect) {
    text += fmt::format("effect = \"{}\"\n", kEffectNames.at(*simulated.effect));
  }
  return text + render_refresh_times(simulated) + render_batch_times(simulated.batch_times);
}

// `prefix` is empty for the default pool, and "pools.NAME." for another.
std::string render_policy(std::string_view prefix, const PolicyConfig& policy) {
  std::string text = fmt::format(
      R"(
[{}policy]
kind = "simulated"  # Or python or openpi; see docs/guides/policies.md.
max_batch = {}  # Robots in one call of the policy.
{}{}{}idle = "hold"  # Skips the policy for an arm at rest without a task. Default: run; hold for openpi.

# Batch time = (batch_base_ms + per_robot_ms * size) * lognormal jitter, plus occasional stalls.
[{}policy.simulated]
{}
# One [[policy.joints]] table for each joint that the policy drives; none means the simulated arm.
)",
      prefix, policy.max_batch,
      policy.model_version.empty() ? "" : fmt::format("version = \"{}\"\n", policy.model_version),
      render_cache_config(policy.cache), policy.idle_mode == IdleMode::kHold ? "" : "# ", prefix,
      render_simulated(policy.simulated));
  for (const auto& [version, simulated] : policy.versions) {
    text += fmt::format("\n[{}policy.versions.\"{}\".simulated]\n{}", prefix, version,
                        render_simulated(simulated));
  }
  for (const JointSpecification& joint : policy.joints) {
    text += render_joint(prefix, joint);
  }
  return text;
}

// The default is omitted, so that brains of release 0.4.0 accept the file.
std::string render_scaling(const ScalingConfig& scaling) {
  return fmt::format(
      "\n{0}[scaling]\n{0}start_delay_s = {1}  # From the request for a brain to its first "
      "chunk.\n",
      scaling.start_delay == ScalingConfig{}.start_delay ? "# " : "",
      to_seconds(scaling.start_delay));
}

std::string render_site_zones(const SiteConfig& site) {
  std::string text;
  if (!site.home_zone.empty()) {
    text += fmt::format("home_zone = {}\n", quote_toml_string(site.home_zone));
  }
  if (site.overflow_zones) {
    std::vector<std::string> literals(site.overflow_zones->size());
    std::ranges::transform(*site.overflow_zones, literals.begin(), quote_toml_string);
    text += fmt::format("overflow_zones = [{}]\n", fmt::join(literals, ", "));
  }
  return text;
}

std::string render_brain(const BrainConfig& brain) {
  std::string text = fmt::format("\n[[brains]]\nid = {}\nrack = {}\nworkers = {}\n", brain.id.value,
                                 brain.rack, brain.worker_count);
  if (!brain.zone.empty()) {
    text += fmt::format("zone = {}\n", quote_toml_string(brain.zone));
  }
  if (!brain.pool.empty()) {
    text += fmt::format("pool = {}\n", quote_toml_string(brain.pool));
  }
  for (const BrainAddressField& field : kBrainAddressFields) {
    text += fmt::format("{} = \"{}\"\n", field.key, format_brain_address(brain, field));
  }
  return text;
}

}  // namespace

std::string render_site(const SiteConfig& site) {
  std::vector<std::uint32_t> replicas;
  replicas.reserve(site.replicas.size());
  for (const BrainId id : site.replicas) {
    replicas.push_back(id.value);
  }
  return fmt::format(R"(
[[sites]]
id = {}
name = {}
group_id = "{:016x}"
replicas = [{}]
expected_robots = {}
{})",
                     site.id.value, quote_toml_string(site.name), site.group_id,
                     fmt::join(replicas, ", "), site.expected_robot_count, render_site_zones(site));
}

std::string render_config_file(const ConfigFile& config) {
  std::string text = fmt::format(
      "# A fleetbrain cluster. Every brain reads this same file, and reloads it on SIGHUP.\n"
      "# Validate a change with `fleetbrain config check`.\n"
      "format_version = {}\n",
      kConfigFormatVersion);
  const PoolConfig default_pool = config.cluster.get_pool("");
  text += render_server(config.server) + render_control("", default_pool.control) +
          render_tasks(config.cluster.tasks) + render_scaling(config.cluster.scaling) +
          render_policy("", default_pool.policy);
  for (const std::string& name : config.cluster.list_pool_names()) {
    if (!name.empty()) {
      const PoolConfig pool = config.cluster.get_pool(name);
      const std::string prefix = "pools." + name + ".";
      text += render_control(prefix, pool.control) + render_policy(prefix, pool.policy);
    }
  }
  text +=
      "\n# A rack is a failure domain, and a worker is an accelerator. robot_address is UDP and\n"
      "# peer_address is TCP. api_address is HTTP on a loopback address, and HTTPS on any other.\n";
  for (const BrainConfig& brain : config.cluster.brains) {
    text += render_brain(brain);
  }
  text +=
      "\n# Add a site with `fleetbrain site add`. Never change or reuse its id or group_id.\n"
      "# expected_robots is an estimate that sizes the site's share of the pool.\n";
  for (const SiteConfig& site : config.cluster.sites) {
    text += render_site(site);
  }
  return text;
}

}  // namespace fleetbrain
