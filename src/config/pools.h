#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>
#include <utility>

#include "config/cluster_config.h"
#include "fleetbrain/result.h"
#include "support/common/labels.h"

// The pools of docs/guides/pools.md.
namespace fleetbrain {

// In a cluster with named pools, each robot has one label with this prefix, which names its pool.
inline constexpr std::string_view kPoolLabelPrefix = "pool=";

inline constexpr std::string_view kModelVersionSyntax =
    R"(1 to 32 letters, digits, ".", "_" and "-", of which the first is not ".")";

// A valid version needs no escaping in a path, a URL or a metric label.
inline bool is_valid_model_version(std::string version) {
  constexpr std::size_t kMaxVersionBytes = 32;
  const bool starts_with_dot = version.starts_with('.');
  std::ranges::replace(version, '.', '_');
  return !starts_with_dot && version.size() <= kMaxVersionBytes && is_valid_name(version);
}

// Returns the internal name of the pool that a user calls `name`.
inline Result<std::string> resolve_pool_name(const ClusterConfig& config, std::string_view name) {
  std::vector<std::string> names = config.list_pool_names();
  if (const auto pool = std::ranges::find(names, name, format_pool_name); pool != names.end()) {
    return *pool;
  }
  std::ranges::transform(names, names.begin(), format_pool_name);
  return Error{fmt::format(R"(unknown pool "{}"; the configuration has: {})", name.substr(0, 80),
                           fmt::join(names, ", "))};
}

// Returns the user's name of each pool that a label of `label_set` names.
inline std::vector<std::string_view> list_labelled_pools(std::string_view label_set) {
  std::vector<std::string_view> names;
  while (!label_set.empty()) {
    if (const std::string_view label = take_token(label_set, kLabelTerminator);
        label.starts_with(kPoolLabelPrefix)) {
      names.push_back(label.substr(kPoolLabelPrefix.size()));
    }
  }
  return names;
}

// Returns `label_set` with the label of `pool` in place of any other pool's.
inline std::string replace_pool_label(std::string_view label_set, std::string_view pool) {
  std::string pool_label = std::string(kPoolLabelPrefix) + format_pool_name(pool);
  std::string result;
  while (!label_set.empty()) {
    const std::string_view label = take_token(label_set, kLabelTerminator);
    if (!pool_label.empty() && pool_label < label) {
      result.append(std::exchange(pool_label, {})) += kLabelTerminator;
    }
    if (!label.starts_with(kPoolLabelPrefix)) {
      result.append(label) += kLabelTerminator;
    }
  }
  return pool_label.empty() ? result : result + pool_label + kLabelTerminator;
}

// Returns the cluster as placement sees it for one pool: that pool's brains, and the fraction of
// each site's robots that their workers stand for. A pool that `config` lacks has no brain.
inline ClusterConfig restrict_to_pool(ClusterConfig config, const std::string& pool) {
  if (config.has_pool(pool)) {
    config.select_pool(pool);
  }
  const auto count_workers = [&] {
    std::uint64_t worker_count = 0;
    for (const BrainConfig& brain : config.brains) {
      worker_count += brain.worker_count;
    }
    return std::max<std::uint64_t>(worker_count, 1);
  };
  const std::uint64_t cluster_worker_count = count_workers();
  std::erase_if(config.brains, [&](const BrainConfig& brain) { return brain.pool != pool; });
  const std::uint64_t pool_worker_count = count_workers();
  for (SiteConfig& site : config.sites) {
    site.expected_robot_count = static_cast<std::uint32_t>(
        (site.expected_robot_count * pool_worker_count + cluster_worker_count - 1) /
        cluster_worker_count);
  }
  config.other_pools.clear();
  return config;
}

}  // namespace fleetbrain
