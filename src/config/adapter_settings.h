#pragma once

#include <cstdint>
#include <filesystem>
#include <limits>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/cluster_config.h"
#include "fleetbrain/tensor.h"

// Which policy a brain's workers run, and how they reach it. See docs/guides/policies.md.
namespace fleetbrain {

class TomlTable;

enum class PolicyKind : std::uint8_t { kSimulated, kPython, kOpenpi };

struct PythonSettings {
  std::vector<std::string> command;
  Duration batch_timeout = 2s;
  Duration warm_up_timeout = 300s;
  bool operator==(const PythonSettings&) const = default;
};

// The meaning of a column of an openpi server's actions.
enum class ActionKind : std::uint8_t {
  kPosition,
  kDelta,  // From the position in the observation.
  kVelocity,
};

// One joint as the model sees it: model value = scale * position + offset.
struct OpenpiJoint {
  std::size_t joint_index = 0;
  ActionKind action_kind = ActionKind::kPosition;
  double scale = 1;
  double offset = 0;
  // The remaining members apply to actions only, and are in the model's units.
  std::optional<double> action_scale;  // Replaces `scale`.
  double action_min = -std::numeric_limits<double>::infinity();
  double action_max = std::numeric_limits<double>::infinity();
  std::optional<double> threshold;  // Each action selects one end of the joint's range.
  // Unless empty, the SI positions of evenly spaced actions from action_min to action_max.
  std::vector<double> action_positions;
  bool operator==(const OpenpiJoint&) const = default;
};

// One key of the observation map. It holds either joint positions or one of the robot's tensors.
struct OpenpiInput {
  std::string key;
  std::string parent_key;  // Of the nested map that holds the key; empty for the top level.
  std::vector<OpenpiJoint> joints;
  Tensor tensor;  // The expected name, type and shape, without data.
  bool operator==(const OpenpiInput&) const = default;
};

struct OpenpiServer {
  std::string url;
  std::string host;  // With the port, as written in the URL.
  std::string target = "/";
  bool uses_tls = false;
  bool operator==(const OpenpiServer&) const = default;
};

// The servers that have one model version.
struct OpenpiDeployment {
  std::vector<std::string> command;  // Starts a worker's server. Empty if someone else does.
  std::map<BrainId, std::vector<OpenpiServer>> servers;  // One per worker.
  std::vector<OpenpiServer> joining_servers;             // Those of a brain that joins.
  bool operator==(const OpenpiDeployment&) const = default;
};

struct OpenpiSettings {
  Duration action_step{};
  std::vector<OpenpiJoint> action_joints;  // In column order.
  std::vector<OpenpiInput> inputs;
  std::vector<JointSpecification> joints;  // Of the policy.
  std::string default_prompt;              // Empty for the server's default.
  Duration request_timeout = 2s;
  Duration warm_up_timeout = 300s;
  std::filesystem::path api_key_path;  // Empty for no key.
  std::filesystem::path ca_path;       // Empty for the system's authorities.
  std::size_t max_session_count = 0;   // Of each server. With 0, its model keeps no history.
  OpenpiDeployment deployment;
  bool operator==(const OpenpiSettings&) const = default;
};

// What a model version replaces, for its kind of policy.
struct VersionSettings {
  std::vector<std::string> python_command;
  OpenpiDeployment openpi;
  bool operator==(const VersionSettings&) const = default;
};

struct AdapterSettings {
  PolicyKind kind = PolicyKind::kSimulated;
  PythonSettings python;
  OpenpiSettings openpi;
  std::map<std::string, VersionSettings> versions;
  bool operator==(const AdapterSettings&) const = default;
};

// Reads kind, idle, [python] and [openpi] from `policy`, the table of the pool that `cluster` has
// selected, and the openpi_servers of that pool's brains. Requires the rest of `cluster`, and sets
// its idle_mode, and for openpi its max_batch and its cache. Paths are relative to `directory`.
AdapterSettings read_adapter_settings(const TomlTable& root, const TomlTable& policy,
                                      const std::filesystem::path& directory,
                                      ClusterConfig& cluster);

}  // namespace fleetbrain
