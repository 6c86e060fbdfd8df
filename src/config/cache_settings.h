#pragma once

#include <fmt/format.h>

#include "config/cluster_config.h"
#include "support/toml/toml_reader.h"

// The key `cache` of a policy's table, in a configuration file and in a scenario.
namespace fleetbrain {

inline std::optional<CacheConfig> read_cache_config(const TomlTable& policy,
                                                    std::uint32_t max_batch) {
  if (!policy.has_key("cache")) {
    return std::nullopt;
  }
  const TomlTable table = policy.get_table("cache");
  table.require_keys({"robot_mib", "worker_mib"});
  CacheConfig cache{.robot_mib = table.get_number("robot_mib", 1, 0.001, 1e7),
                    .worker_mib = table.get_number("worker_mib", 1e7, 0.001, 1e7),
                    .refresh_rate_hz = table.get_number("refresh_rate_hz", 0, 0.01, 1000)};
  if (cache.get_slot_count() < max_batch) {
    table.report_error(
        "worker_mib",
        fmt::format("holds {} caches of robot_mib = {}, expected at least max_batch = {}",
                    cache.get_slot_count(), cache.robot_mib, max_batch));
  }
  if (table.has_key("max_age_ms")) {
    table.require_keys({"refresh_rate_hz"});
    cache.max_age = table.get_duration("max_age_ms", {}, 1, 1e6);
  }
  return cache;
}

// One line with an inline table; empty without a cache.
inline std::string render_cache_config(const std::optional<CacheConfig>& cache) {
  if (!cache) {
    return {};
  }
  std::string text =
      fmt::format("cache = {{robot_mib = {}, worker_mib = {}", cache->robot_mib, cache->worker_mib);
  if (cache->refresh_rate_hz > 0) {
    text += fmt::format(", refresh_rate_hz = {}", cache->refresh_rate_hz);
  }
  if (cache->max_age) {
    text += fmt::format(", max_age_ms = {}", to_milliseconds(*cache->max_age));
  }
  return text + "}\n";
}

}  // namespace fleetbrain
