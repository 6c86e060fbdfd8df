#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <set>

#include "config/batch_time_table.h"
#include "config/brain_addresses.h"
#include "config/cache_settings.h"
#include "config/config_file.h"
#include "config/config_keywords.h"
#include "config/file_digests.h"
#include "config/horizon_check.h"
#include "config/pools.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxReplicaCount = 9;
constexpr std::size_t kMaxNamedPoolCount = 64;
constexpr std::size_t kMaxVersionCount = 64;

template <typename Value>
void require_unique(std::set<Value>& seen_values, const Value& value, const TomlTable& table,
                    std::string_view key) {
  if (!seen_values.insert(value).second) {
    table.report_error(key, "the value is already used by an earlier entry");
  }
}

void read_server(const TomlTable& table, ServerSettings& server) {
  server.secrets_directory =
      table.get_string("secrets_directory", server.secrets_directory.string());
  server.log_level = table.get_keyword("log_level", server.log_level, kLogLevelNames);
  server.drain_timeout = table.get_duration("drain_timeout_s", server.drain_timeout, 0, 3600);
  server.peer_timeout = table.get_duration("peer_timeout_ms", server.peer_timeout, 50, 60'000);
}

void read_api(const TomlTable& table, HttpServerSettings& api) {
  api.max_connections = table.get_integer("max_connections", api.max_connections, 1, 1'000'000);
  api.request_timeout = table.get_duration("request_timeout_s", api.request_timeout, 0.1, 3600);
  api.idle_timeout = table.get_duration("idle_timeout_s", api.idle_timeout, 0.1, 86'400);
}

void read_control(const TomlTable& table, ControlConfig& control) {
  control.rate_hz = table.get_number("rate_hz", control.rate_hz, 0.1, 200);
  control.min_rate_hz = table.get_number(
      "min_rate_hz", std::min(control.min_rate_hz, control.rate_hz), 0.1, control.rate_hz);
  control.horizon = table.get_duration("horizon_ms", control.horizon, 10, 60'000);
  for (const auto& [key, rate_hz] : {std::pair("idle_rate_hz", &control.idle_rate_hz),
                                     std::pair("min_idle_rate_hz", &control.min_idle_rate_hz)}) {
    if (table.has_key(key)) {
      *rate_hz = table.get_number(key, 0.1, 0.1, 200);
    }
  }
  control.dscp = table.get_integer("dscp", control.dscp, 0, 63);
  check_idle_rates(table, control);
  check_horizon(table, control);
}

void read_tasks(const TomlTable& table, TaskConfig& tasks) {
  tasks.max_attempts = table.get_integer("max_attempts", tasks.max_attempts, 1, 1000);
  tasks.max_returns = table.get_integer("max_returns", tasks.max_returns, 1, 1000);
  tasks.max_queued_tasks =
      table.get_integer("max_queued_tasks", tasks.max_queued_tasks, 1, 100'000'000);
  tasks.permit_duration = table.get_duration("permit_duration_s", tasks.permit_duration, 0.1, 3600);
  if (table.has_key("retention_days")) {
    tasks.retention = std::chrono::days(table.get_integer("retention_days", 1, 1, 36'500));
  }
  if (table.has_key("max_permit_duration_s")) {
    tasks.max_permit_duration =
        table.get_duration("max_permit_duration_s", {}, to_seconds(tasks.permit_duration), 3600);
  }
}

void read_simulated_policy(const TomlTable& table, SimulatedPolicyConfig& policy) {
  policy.batch_base = table.get_duration("batch_base_ms", policy.batch_base, 0, 1e7);
  policy.per_robot = table.get_duration("per_robot_ms", policy.per_robot, 0, 1e7);
  policy.jitter_sigma = table.get_number("jitter_sigma", policy.jitter_sigma, 0, 10);
  policy.stall_probability = table.get_number("stall_probability", policy.stall_probability, 0, 1);
  policy.stall = table.get_duration("stall_ms", policy.stall, 0, 1e7);
  policy.refresh_base = table.get_duration("refresh_base_ms", policy.refresh_base, 0, 1e7);
  policy.refresh_per_robot =
      table.get_duration("refresh_per_robot_ms", policy.refresh_per_robot, 0, 1e7);
  policy.warm_up_time = table.get_duration("warm_up_ms", policy.warm_up_time, 0, 1e7);
  if (table.has_key("effect")) {
    policy.effect = static_cast<std::uint8_t>(table.get_keyword_index("effect", 0, kEffectNames));
  }
}

void check_version_name(const TomlTable& table, std::string_view key, const std::string& version) {
  if (!is_valid_model_version(version)) {
    table.report_error(
        key, fmt::format("expected {}, found {}", kModelVersionSyntax, quote_toml_string(version)));
  }
}

// Requires the rest of `policy`, from which each version inherits.
void read_versions(const TomlTable& table, PolicyConfig& policy) {
  const TomlTable versions = table.get_table("versions");
  const std::vector<std::string> names = versions.get_keys();
  if (names.empty()) {
    return;
  }
  if (names.size() > kMaxVersionCount) {
    return table.report_error("versions", fmt::format("expected at most {} versions, found {}",
                                                      kMaxVersionCount, names.size()));
  }
  if (policy.model_version.empty()) {
    table.report_error("version",
                       "required key is missing: it names the model that brains start with");
  }
  for (const std::string& name : names) {
    check_version_name(versions, name, name);
    SimulatedPolicyConfig& simulated = policy.versions[name] = policy.simulated;
    const TomlTable settings = versions.get_table(name).get_table("simulated");
    read_simulated_policy(settings, simulated);
    if (settings.has_key("batch_times_ms")) {
      simulated.batch_times = read_batch_times(settings, policy.max_batch);
    }
  }
  policy.versions.try_emplace(policy.model_version, policy.simulated);
}

JointSpecification read_joint(const TomlTable& table) {
  table.require_keys({"name", "type", "max_velocity", "max_acceleration"});
  JointSpecification joint{.name = table.get_string("name"),
                           .type = table.get_keyword("type", JointType::kRevolute, kJointTypeNames),
                           .min_position = table.get_number("min_position", 0)};
  if (joint.type != JointType::kContinuous || table.has_key("min_position") ||
      table.has_key("max_position")) {
    table.require_keys({"min_position", "max_position"});
  }
  joint.max_position = table.get_number("max_position", 0, joint.min_position);
  joint.max_velocity = table.get_number("max_velocity", 0, 1e-6);
  joint.max_acceleration = table.get_number("max_acceleration", 0, 1e-6);
  return joint;
}

void read_policy(const TomlTable& table, PolicyConfig& policy) {
  policy.max_batch = table.get_integer("max_batch", policy.max_batch, 1, 4096);
  policy.model_version = table.get_string("version");
  if (table.has_key("version")) {
    check_version_name(table, "version", policy.model_version);
  }
  policy.cache = read_cache_config(table, policy.max_batch);
  read_simulated_policy(table.get_table("simulated"), policy.simulated);
  policy.simulated.batch_times = read_batch_times(table.get_table("simulated"), policy.max_batch);
  read_versions(table, policy);
  std::set<std::string> names;
  for (const TomlTable& joint_table : table.get_tables("joints")) {
    policy.joints.push_back(read_joint(joint_table));
    require_unique(names, policy.joints.back().name, joint_table, "name");
  }
}

void read_pools(const TomlTable& root, ClusterConfig& cluster) {
  const TomlTable pools = root.get_table("pools");
  const std::vector<std::string> names = pools.get_keys();
  if (names.size() > kMaxNamedPoolCount) {
    return root.report_error("pools", fmt::format("expected at most {} pools, found {}",
                                                  kMaxNamedPoolCount, names.size()));
  }
  for (const std::string& name : names) {
    if (const auto valid = validate_name(name); !valid || name == kDefaultPoolName) {
      return pools.report_error(
          name, valid ? "[control] and [policy] define this pool" : valid.error().message);
    }
    PoolConfig& pool = cluster.other_pools[name];
    read_control(pools.get_table(name).get_table("control"), pool.control);
    read_policy(pools.get_table(name).get_table("policy"), pool.policy);
  }
}

std::string read_brain_pool(const TomlTable& table, const ClusterConfig& cluster) {
  const auto pool = resolve_pool_name(cluster, table.get_string("pool", kDefaultPoolName));
  if (!pool) {
    table.report_error("pool", pool.error().message);
  }
  return pool ? *pool : "";
}

// Leaves the default pool selected.
void read_adapters(const TomlTable& root, ConfigFile& config) {
  std::vector<TomlTable> implicit_policies;
  bool has_real_policy = false;
  for (const std::string& name : config.cluster.list_pool_names()) {
    config.select_pool(name);
    const TomlTable policy =
        (name.empty() ? root : root.get_table("pools").get_table(name)).get_table("policy");
    config.adapter = read_adapter_settings(root, policy, config.path.parent_path(), config.cluster);
    config.select_version(config.cluster.policy.model_version);
    has_real_policy |= config.adapter.kind != PolicyKind::kSimulated;
    if (!policy.has_key("kind") &&
        (!name.empty() || std::ranges::count(config.cluster.brains, "", &BrainConfig::pool) > 0)) {
      implicit_policies.push_back(policy);
    }
  }
  config.select_pool("");
  if (has_real_policy && !implicit_policies.empty()) {
    implicit_policies.front().report_error(
        "kind", "required key is missing: another pool has a policy that is not simulated");
  }
}

Endpoint read_ip_address(const TomlTable& table, std::string_view key) {
  const std::string text = table.get_string(key);
  if (table.has_error()) {
    return {};  // The resolver can block for seconds on each malformed address.
  }
  const auto endpoint = resolve_endpoint(text);
  if (!endpoint) {
    table.report_error(key, endpoint.error().message);
    return {};
  }
  if (endpoint->port == 0 || is_wildcard(*endpoint)) {
    table.report_error(key, fmt::format("other machines cannot connect to \"{}\"; use the --listen "
                                        "options to listen on a wildcard address",
                                        text));
  }
  return *endpoint;
}

std::string read_zone(const TomlTable& table, std::string_view key) {
  std::string zone = table.get_string(key);
  if (const auto valid = validate_name(zone); !valid && table.has_key(key)) {
    table.report_error(key, valid.error().message);
  }
  return zone;
}

void read_brains(const TomlTable& root, ClusterConfig& cluster) {
  std::set<BrainId> ids;
  std::set<std::pair<bool, std::string>> addresses;
  for (const TomlTable& table : root.get_tables("brains")) {
    table.require_keys({"id", "robot_address", "peer_address", "api_address"});
    BrainConfig& brain = cluster.brains.emplace_back(
        BrainConfig{.id = BrainId{table.get_integer("id", 0U, 0, kMaxListedId)},
                    .rack = table.get_integer("rack", 0U, 0, kMaxListedId),
                    .worker_count = table.get_integer("workers", 1U, 1, kMaxWorkerCount),
                    .zone = read_zone(table, "zone"),
                    .pool = read_brain_pool(table, cluster)});
    for (const BrainAddressField& field : kBrainAddressFields) {
      if (const std::string text = table.get_string(field.key); has_host_name(text)) {
        brain.*field.name = text;
      } else {
        brain.*field.endpoint = read_ip_address(table, field.key);
      }
      require_unique(addresses, {field.is_tcp, format_brain_address(brain, field)}, table,
                     field.key);
    }
    require_unique(ids, brain.id, table, "id");
  }
  std::ranges::sort(cluster.brains, {}, &BrainConfig::id);
}

std::uint64_t read_group_id(const TomlTable& table) {
  const std::string text = table.get_string("group_id");
  const auto group_id = parse_integer<std::uint64_t>(text, 16);
  if (!group_id || text.size() != 16) {
    table.report_error("group_id",
                       "expected 16 hexadecimal digits, found " + quote_toml_string(text));
  }
  return group_id.value_or(0);
}

std::vector<BrainId> read_replicas(const TomlTable& table, const ClusterConfig& cluster) {
  std::vector<BrainId> replicas;
  for (const std::int64_t value : table.get_integers("replicas", 0, kMaxListedId)) {
    const BrainId id{static_cast<std::uint32_t>(value)};
    if (cluster.find_brain(id) == nullptr) {
      table.report_error("replicas", fmt::format("no [[brains]] table has id={}", value));
    } else if (std::ranges::find(replicas, id) != replicas.end()) {
      table.report_error("replicas", fmt::format("brain {} is listed twice", value));
    } else {
      replicas.push_back(id);
    }
  }
  if (replicas.empty() || replicas.size() > kMaxReplicaCount) {
    table.report_error("replicas", fmt::format("expected 1 to {} brain ids, found {}",
                                               kMaxReplicaCount, replicas.size()));
  }
  return replicas;
}

void read_site_zones(const TomlTable& table, const ClusterConfig& cluster, SiteConfig& site) {
  site.home_zone = read_zone(table, "home_zone");
  if (std::ranges::count(cluster.brains, site.home_zone, &BrainConfig::zone) == 0) {
    table.report_error("home_zone",
                       site.home_zone.empty()
                           ? "required key is missing: every [[brains]] table has a zone"
                           : "no [[brains]] table has zone=" + quote_toml_string(site.home_zone));
  }
  if (table.has_key("overflow_zones")) {
    for (const std::string& zone :
         site.overflow_zones.emplace(table.get_strings("overflow_zones"))) {
      if (const auto valid = validate_name(zone); !valid) {
        table.report_error("overflow_zones", valid.error().message);
      }
    }
  }
}

void read_sites(const TomlTable& root, ClusterConfig& cluster) {
  std::set<SiteId> ids;
  std::set<std::string> names;
  std::set<std::uint64_t> group_ids;
  for (const TomlTable& table : root.get_tables("sites")) {
    table.require_keys({"id", "name", "group_id", "replicas"});
    SiteConfig& site = cluster.sites.emplace_back(SiteConfig{
        .id = SiteId{table.get_integer("id", 0U, 0, kMaxListedId)},
        .name = table.get_string("name"),
        .group_id = read_group_id(table),
        .replicas = read_replicas(table, cluster),
        .expected_robot_count = table.get_integer("expected_robots", 0U, 0, 10'000'000)});
    if (const auto valid = validate_name(site.name); !valid) {
      table.report_error("name", valid.error().message);
    }
    read_site_zones(table, cluster, site);
    require_unique(ids, site.id, table, "id");
    require_unique(names, site.name, table, "name");
    require_unique(group_ids, site.group_id, table, "group_id");
  }
}

void read_config(const TomlTable& root, bool requires_brains, ConfigFile& config) {
  static_cast<void>(root.get_integer("format_version", kConfigFormatVersion, kConfigFormatVersion,
                                     kConfigFormatVersion));
  read_server(root.get_table("server"), config.server);
  read_api(root.get_table("api"), config.server.api);
  read_control(root.get_table("control"), config.cluster.control);
  read_tasks(root.get_table("tasks"), config.cluster.tasks);
  ScalingConfig& scaling = config.cluster.scaling;
  scaling.start_delay =
      root.get_table("scaling").get_duration("start_delay_s", scaling.start_delay, 0, 3600);
  read_policy(root.get_table("policy"), config.cluster.policy);
  read_pools(root, config.cluster);
  read_brains(root, config.cluster);
  if (requires_brains && config.cluster.brains.empty()) {
    root.report_error("brains", "required key is missing");
  }
  read_sites(root, config.cluster);
  read_adapters(root, config);
}

Result<ConfigFile> parse_config_text(std::string_view text, const std::filesystem::path& path,
                                     bool requires_brains) {
  ConfigFile config{.path = path, .digest = compute_text_digest(text)};
  RETURN_IF_ERROR(parse_toml(text, path.string(), [&](const TomlTable& root) {
    read_config(root, requires_brains, config);
  }));
  return config;
}

}  // namespace

Result<> validate_name(std::string_view name) {
  if (!is_valid_name(name)) {
    return Error{R"(expected a name of 1 to 64 letters, digits, "_" and "-", found )" +
                 quote_toml_string(name)};
  }
  return {};
}

Result<ConfigFile> load_config_file(const std::filesystem::path& path) {
  const auto text = read_file(path, kMaxTomlFileBytes);
  RETURN_IF_ERROR(text);
  return parse_config_file(*text, path);
}

Result<ConfigFile> parse_config_file(std::string_view text, const std::filesystem::path& path) {
  Result<ConfigFile> config = parse_unresolved_config_file(text, path);
  RETURN_IF_ERROR(config);
  apply_resolved_names(resolve_names(list_brain_names(config->cluster)), config->cluster);
  return config;
}

Result<ConfigFile> parse_unresolved_config_file(std::string_view text,
                                                const std::filesystem::path& path) {
  return parse_config_text(text, path, /*requires_brains=*/true);
}

Result<ConfigFile> parse_joining_config_file(std::string_view text,
                                             const std::filesystem::path& path) {
  return parse_config_text(text, path, /*requires_brains=*/false);
}

}  // namespace fleetbrain
