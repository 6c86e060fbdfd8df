#include "config/adapter_settings.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <set>
#include <span>

#include "protocol/jpeg_codec.h"
#include "protocol/numpy_types.h"
#include "support/common/check.h"
#include "support/common/host_names.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

constexpr std::int64_t kMaxTensorBytes = 1 << 20;
constexpr std::int64_t kMaxSessionCount = 128;
constexpr std::string_view kDefaultOpenpiPort = ":8000";
constexpr std::string_view kDefaultTlsPort = ":443";

std::vector<std::string> read_command(const TomlTable& table) {
  std::vector<std::string> command = table.get_strings("command");
  if (command.empty()) {
    table.report_error("command", R"(expected a list such as ["python3", "policy.py"])");
  }
  return command;
}

PythonSettings read_python(const TomlTable& table) {
  PythonSettings settings{.command = read_command(table)};
  settings.batch_timeout = table.get_duration("batch_timeout_ms", settings.batch_timeout, 1, 6e5);
  settings.warm_up_timeout =
      table.get_duration("warm_up_timeout_s", settings.warm_up_timeout, 0.1, 86'400);
  return settings;
}

std::size_t find_joint_index(const TomlTable& table, std::string_view key, const std::string& name,
                             const PolicyConfig& policy) {
  const auto joint = std::ranges::find(policy.joints, name, &JointSpecification::name);
  if (joint == policy.joints.end()) {
    table.report_error(key, "no [[policy.joints]] table has name=" + quote_toml_string(name));
  }
  return joint - policy.joints.begin();
}

OpenpiJoint read_action_joint(const TomlTable& table, const PolicyConfig& policy) {
  table.require_keys({"joint"});
  const auto find_number = [&](std::string_view key) {
    return table.has_key(key) ? std::optional(table.get_number(key, 0)) : std::nullopt;
  };
  OpenpiJoint joint{
      find_joint_index(table, "joint", table.get_string("joint"), policy),
      table.get_keyword("kind", ActionKind::kPosition, {"position", "delta", "velocity"}),
      table.get_number("scale", 1), table.get_number("offset", 0), find_number("action_scale")};
  joint.action_min = find_number("action_min").value_or(joint.action_min);
  joint.action_max = find_number("action_max").value_or(joint.action_max);
  joint.threshold = find_number("threshold");
  if (joint.scale == 0 || joint.action_scale == 0) {
    table.report_error(joint.scale == 0 ? "scale" : "action_scale",
                       "expected a value other than 0");
  }
  if (joint.action_min >= joint.action_max) {
    table.report_error("action_max", fmt::format("expected more than action_min={}, found {}",
                                                 joint.action_min, joint.action_max));
  }
  if (joint.threshold && !table.has_error() &&
      (joint.action_kind != ActionKind::kPosition ||
       policy.joints[joint.joint_index].type != JointType::kGripper)) {
    table.report_error("threshold", R"(requires kind = "position" and a joint of type "gripper")");
  }
  if (joint.threshold && !table.has_error() && !table.has_key("scale") && !joint.action_scale) {
    table.report_error("threshold",
                       "without a scale its direction is ambiguous; add action_scale = -1 to close "
                       "the gripper above it, or action_scale = 1 to open it, as 0.3.0 did");
  }
  joint.action_positions = table.get_numbers("action_positions");
  if (table.has_key("action_positions")) {
    table.require_keys({"action_min", "action_max"});
    if (joint.action_positions.size() < 2 || joint.action_kind != ActionKind::kPosition ||
        joint.action_scale || joint.threshold) {
      table.report_error("action_positions",
                         "requires at least 2 values, kind = \"position\", "
                         "and neither action_scale nor threshold");
    }
  }
  return joint;
}

std::vector<OpenpiJoint> read_action_joints(const TomlTable& openpi, const PolicyConfig& policy) {
  std::vector<OpenpiJoint> joints;
  std::set<std::size_t> used_indices;
  for (const TomlTable& table : openpi.get_tables("actions")) {
    const OpenpiJoint& joint = joints.emplace_back(read_action_joint(table, policy));
    if (!used_indices.insert(joint.joint_index).second) {
      table.report_error("joint", "the joint is already used by an earlier entry");
    }
  }
  for (std::size_t index = 0; used_indices.empty() && index < policy.joints.size(); ++index) {
    joints.push_back({index});
  }
  return joints;
}

Tensor read_expected_tensor(const TomlTable& table) {
  table.require_keys({"tensor", "shape"});
  std::vector<std::string_view> type_names;
  for (const NumpyType& type : std::span(kNumpyTypes).subspan(1)) {
    type_names.push_back(type.name);
  }
  Tensor tensor{table.get_string("tensor"),
                static_cast<ElementType>(1 + table.get_keyword_index("type", 0, type_names))};
  auto byte_count = static_cast<double>(get_numpy_type(tensor.element_type).element_bytes);
  for (const std::int64_t extent : table.get_integers("shape", 1, kMaxTensorBytes)) {
    tensor.shape.push_back(static_cast<std::uint32_t>(extent));
    byte_count *= static_cast<double>(extent);
  }
  const std::size_t max_bytes =
      parse_image_layout(tensor) ? kMaxDecodedImageBytes : kMaxTensorBytes;
  if (byte_count > static_cast<double>(max_bytes)) {
    table.report_error("shape", fmt::format("the tensor has {} bytes, and a request at most {}",
                                            byte_count, max_bytes));
  }
  return tensor;
}

OpenpiInput read_input(const TomlTable& table, const PolicyConfig& policy,
                       const std::vector<OpenpiJoint>& action_joints) {
  table.require_keys({"key"});
  OpenpiInput input{table.get_string("key"), table.get_string("parent")};
  for (const std::string& name : table.get_strings("joints")) {
    const std::size_t index = find_joint_index(table, "joints", name, policy);
    const auto joint = std::ranges::find(action_joints, index, &OpenpiJoint::joint_index);
    input.joints.push_back(joint != action_joints.end() ? *joint : OpenpiJoint{index});
  }
  if (input.joints.empty()) {
    input.tensor = read_expected_tensor(table);
  }
  return input;
}

std::vector<OpenpiInput> read_inputs(const TomlTable& openpi, const PolicyConfig& policy,
                                     const std::vector<OpenpiJoint>& action_joints) {
  std::vector<OpenpiInput> inputs;
  // Pairs of parent and key. A nested map uses its key at the top level.
  std::set<std::pair<std::string, std::string>> used_keys{{"", "prompt"}};
  if (openpi.has_key("max_sessions")) {
    used_keys.insert({{"", "endpoint"}, {"", "session_id"}});
  }
  std::set<std::string> parent_keys{""};
  for (const TomlTable& table : openpi.get_tables("inputs")) {
    const OpenpiInput& input = inputs.emplace_back(read_input(table, policy, action_joints));
    if (parent_keys.insert(input.parent_key).second &&
        !used_keys.emplace("", input.parent_key).second) {
      table.report_error("parent", "the observation already has this key");
    }
    if (!used_keys.emplace(input.parent_key, input.key).second) {
      table.report_error("key", "the observation already has this key");
    }
  }
  if (inputs.empty()) {
    openpi.report_error("inputs", "required key is missing");
  }
  return inputs;
}

Result<OpenpiServer> parse_server(const std::string& url) {
  const bool uses_tls = boost::istarts_with(url, "wss://");
  if (!uses_tls && !boost::istarts_with(url, "ws://")) {
    return Error{R"(expected "ws://HOST:PORT" or "wss://HOST:PORT", found )" +
                 quote_toml_string(url)};
  }
  const std::size_t host_offset = url.find("//") + 2;
  const std::size_t target_offset = url.find('/', host_offset);
  OpenpiServer server{
      .url = url, .host = url.substr(0, target_offset).substr(host_offset), .uses_tls = uses_tls};
  if (target_offset != std::string::npos) {
    server.target = url.substr(target_offset);
  }
  if (server.host.ends_with(']') || server.host.find(':') == std::string::npos) {
    server.host += uses_tls ? kDefaultTlsPort : kDefaultOpenpiPort;
  }
  // Only the worker that uses a host name resolves it.
  if (!has_host_name(server.host)) {
    RETURN_IF_ERROR(resolve_endpoint(server.host));
  }
  return server;
}

std::vector<OpenpiServer> read_servers(const TomlTable& table, std::string_view key) {
  std::vector<OpenpiServer> servers;
  for (const std::string& url : table.get_strings(key)) {
    if (const Result<OpenpiServer> server = parse_server(url)) {
      servers.push_back(*server);
    } else {
      table.report_error(key, server.error().message);
    }
  }
  return servers;
}

std::filesystem::path read_optional_path(const TomlTable& table, std::string_view key,
                                         const std::filesystem::path& directory) {
  const std::string path = table.get_string(key);
  return path.empty() ? std::filesystem::path() : directory / path;
}

std::vector<OpenpiServer> read_brain_servers(const TomlTable& table, std::string_view key,
                                             const BrainConfig& brain) {
  std::vector<OpenpiServer> servers = read_servers(table, key);
  if (servers.size() != brain.worker_count) {
    table.report_error(key, fmt::format("expected one URL for each of workers={}, found {}",
                                        brain.worker_count, servers.size()));
  }
  return servers;
}

// A version needs a command or servers of its own, or it would name the model of another one.
OpenpiDeployment read_version_deployment(const TomlTable& version, const OpenpiDeployment& base,
                                         const ClusterConfig& cluster) {
  const TomlTable table = version.get_table("openpi");
  if (table.has_key("command")) {
    return {read_command(table), base.servers, base.joining_servers};
  }
  if (!table.has_key("servers") && !table.has_key("joining_servers")) {
    version.report_error("openpi", "expected command, servers or joining_servers in this table");
  }
  OpenpiDeployment deployment{.joining_servers = read_servers(table, "joining_servers")};
  for (const auto& [brain_id, base_servers] : base.servers) {
    deployment.servers[brain_id] = read_brain_servers(
        table.get_table("servers"), std::to_string(brain_id.value), *cluster.find_brain(brain_id));
  }
  return deployment;
}

// A server that no worker restarts has one model, so two versions cannot share it.
void check_distinct_servers(const TomlTable& policy, const AdapterSettings& settings) {
  std::map<std::string, std::string> versions_by_address;
  for (const auto& [version, version_settings] : settings.versions) {
    const OpenpiDeployment& deployment = version_settings.openpi;
    if (!deployment.command.empty()) {
      continue;
    }
    std::vector<OpenpiServer> servers = deployment.joining_servers;
    for (const auto& [brain_id, brain_servers] : deployment.servers) {
      std::ranges::copy(brain_servers, std::back_inserter(servers));
    }
    for (const OpenpiServer& server : servers) {
      if (const std::string& other =
              versions_by_address.try_emplace(server.host + server.target, version).first->second;
          other != version) {
        policy.report_error(
            "versions",
            fmt::format("versions {} and {} both name the server {}, which has one model", other,
                        version, server.url));
      }
    }
  }
}

OpenpiSettings read_openpi(const TomlTable& root, const TomlTable& policy,
                           const std::filesystem::path& directory, const ClusterConfig& cluster) {
  const TomlTable table = policy.get_table("openpi");
  if (cluster.policy.joints.empty()) {
    policy.report_error("joints", R"(required for kind = "openpi")");
  }
  table.require_keys({"action_rate_hz"});
  OpenpiSettings settings{from_seconds(1 / table.get_number("action_rate_hz", 1, 0.1, 1000)),
                          read_action_joints(table, cluster.policy)};
  settings.inputs = read_inputs(table, cluster.policy, settings.action_joints);
  settings.joints = cluster.policy.joints;
  settings.default_prompt = table.get_string("prompt");
  settings.request_timeout =
      table.get_duration("request_timeout_ms", settings.request_timeout, 1, 6e5);
  settings.warm_up_timeout =
      table.get_duration("warm_up_timeout_s", settings.warm_up_timeout, 0.1, 86'400);
  settings.api_key_path = read_optional_path(table, "api_key_file", directory);
  settings.ca_path = read_optional_path(table, "ca_file", directory);
  settings.max_session_count = table.get_integer("max_sessions", 0U, 1, kMaxSessionCount);
  if (table.has_key("command")) {
    settings.deployment.command = read_command(table);
  }
  settings.deployment.joining_servers = read_servers(table, "joining_servers");
  for (const TomlTable& brain_table : root.get_tables("brains")) {
    const BrainId id{brain_table.get_integer("id", 0U, 0, UINT32_MAX)};
    if (const BrainConfig* brain = cluster.find_brain(id);
        brain != nullptr && brain->pool == cluster.pool_name) {
      settings.deployment.servers[id] = read_brain_servers(brain_table, "openpi_servers", *brain);
    }
  }
  return settings;
}

}  // namespace

AdapterSettings read_adapter_settings(const TomlTable& root, const TomlTable& policy,
                                      const std::filesystem::path& directory,
                                      ClusterConfig& cluster) {
  AdapterSettings settings{
      policy.get_keyword("kind", PolicyKind::kSimulated, {"simulated", "python", "openpi"})};
  for (const auto& [kind, name] :
       {std::pair{PolicyKind::kPython, "python"}, std::pair{PolicyKind::kOpenpi, "openpi"}}) {
    if (settings.kind != kind && policy.has_key(name)) {
      policy.report_error(name,
                          fmt::format(R"(this table requires kind = "{}" in [policy])", name));
    }
  }
  const TomlTable versions = policy.get_table("versions");
  if (settings.kind == PolicyKind::kPython) {
    settings.python = read_python(policy.get_table("python"));
    for (const auto& [version, simulated] : cluster.policy.versions) {
      settings.versions[version].python_command =
          versions.has_key(version) ? read_command(versions.get_table(version).get_table("python"))
                                    : settings.python.command;
    }
  } else if (settings.kind == PolicyKind::kOpenpi) {
    settings.openpi = read_openpi(root, policy, directory, cluster);
    const OpenpiDeployment& base = settings.openpi.deployment;
    for (const auto& [version, simulated] : cluster.policy.versions) {
      settings.versions[version].openpi =
          versions.has_key(version)
              ? read_version_deployment(versions.get_table(version), base, cluster)
              : base;
    }
    check_distinct_servers(policy, settings);
    // The protocol has no batches, so a larger one would only hold back its first results.
    cluster.policy.max_batch = 1;
    cluster.policy.idle_mode = IdleMode::kHold;
    if (cluster.policy.cache) {
      policy.report_error("cache",
                          "an openpi server keeps its own caches; set openpi.max_sessions");
    }
    if (const std::size_t count = settings.openpi.max_session_count; count > 0) {
      cluster.policy.cache = {.robot_mib = 1, .worker_mib = static_cast<double>(count)};
    }
  }
  cluster.policy.idle_mode = policy.get_keyword("idle", cluster.policy.idle_mode, kIdleModeNames);
  return settings;
}

}  // namespace fleetbrain
