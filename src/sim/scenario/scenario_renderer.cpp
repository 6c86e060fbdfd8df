#include <fmt/format.h>

#include "config/batch_time_table.h"
#include "config/cache_settings.h"
#include "sim/scenario/fault_target.h"
#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_keys.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain::sim {
namespace {

// Appends a line for each visited value.
class KeyWriter {
 public:
  KeyWriter(std::string& output, const Scenario& scenario) : output_(output), scenario_(scenario) {}

  [[nodiscard]] bool has_zones() const { return !scenario_.zones.empty(); }

  KeyWriter& require_key(std::string_view /*key*/) { return *this; }

  template <typename T>
  void visit_number(std::string_view key, const T& value, double min_value, double max_value) {
    if constexpr (std::is_arithmetic_v<T>) {
      append_line(key, value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      append_line(key, key.ends_with("_ms") ? to_milliseconds(value) : to_seconds(value));
    } else if (value) {
      visit_number(key, *value, min_value, max_value);
    }
  }
  void visit_batch_times(const PolicySettings& policy) {
    output_ += render_batch_times(policy.delay.batch_times);
  }
  void visit_cache(const PolicySettings& policy) { output_ += render_cache_config(policy.cache); }
  void visit_seed(std::string_view key, std::uint64_t value) { append_line(key, value); }
  void visit_string(std::string_view key, std::string_view value) {
    append_line(key, quote_toml_string(value));
  }
  void visit_boolean(std::string_view key, bool value) { append_line(key, value); }
  template <typename Enum>
  void visit_keyword(std::string_view key, Enum value, const std::vector<std::string_view>& names) {
    visit_string(key, names[static_cast<std::size_t>(value)]);
  }
  template <typename Enum>
  void visit_keyword(std::string_view key, std::optional<Enum> value,
                     const std::vector<std::string_view>& names) {
    if (value) {
      visit_keyword(key, *value, names);
    }
  }
  void visit_site(std::string_view key, std::optional<std::uint32_t> site) {
    if (site) {
      visit_string(key, scenario_.sites[*site].name);
    }
  }
  void visit_zone(std::string_view key, std::uint32_t zone) {
    visit_string(key, scenario_.zones[zone].name);
  }
  void visit_pool(std::string_view key, const std::string& pool) {
    if (!pool.empty()) {
      visit_string(key, pool);
    }
  }
  void visit_brains(std::string_view key, const std::vector<std::uint32_t>& brains) {
    append_line(key, fmt::format("[{}]", fmt::join(brains, ", ")));
  }
  void visit_pool_counts(std::string_view key, const std::map<std::string, std::uint32_t>& counts) {
    for (const auto& [pool, count] : counts) {
      append_line(fmt::format("{}.{}", key, pool), count);
    }
  }
  void visit_target(std::string_view key, const FaultTarget& target) {
    visit_string(key, format_target(scenario_, target));
  }

 private:
  template <typename T>
  void append_line(std::string_view key, const T& value) {
    output_ += fmt::format("{} = {}\n", key, value);
  }

  std::string& output_;
  const Scenario& scenario_;
};

}  // namespace

std::string render_scenario(const Scenario& scenario) {
  Scenario copy = scenario;  // visit_keys takes mutable references.
  std::string output;
  KeyWriter writer(output, scenario);
  visit_keys(writer, copy);
  visit_tables(copy, [&](std::string_view name, auto& settings) {
    output += fmt::format("\n[{}]\n", name);
    visit_keys(writer, settings);
  });
  if (copy.cellular) {
    output += "\n[cellular]\n";
    visit_keys(writer, *copy.cellular);
  }
  for (ZoneSettings& zone : copy.zones) {
    output += "\n[[zones]]\n";
    visit_keys(writer, zone);
  }
  for (PoolSettings& pool : copy.pools) {
    output += "\n[[pools]]\n";
    visit_keys(writer, pool);
    output += "\n[pools.policy]\n";
    visit_keys(writer, pool.policy);
    output += "\n[pools.control]\n";
    visit_keys(writer, pool.control);
  }
  for (RolloutSettings& rollout : copy.rollouts) {
    output += "\n[[rollouts]]\n";
    visit_keys(writer, rollout);
  }
  for (SiteSettings& site : copy.sites) {
    output += "\n[[sites]]\n";
    visit_keys(writer, site);
  }
  for (Fault& fault : copy.faults) {
    output += "\n[[faults]]\n";
    visit_keys(writer, fault);
  }
  output += "\n[expect]\n";
  for (const auto& [report_key, is_maximum, limit] : scenario.expectations) {
    output += fmt::format("{}_{} = {}\n", is_maximum ? "max" : "min", report_key, limit);
  }
  return output;
}

std::string_view get_fault_name(FaultKind kind) {
  return kFaultNames[static_cast<std::size_t>(kind)];
}

std::string describe_fault(const Scenario& scenario, const Fault& fault) {
  const std::string_view name = get_fault_name(fault.kind);
  if (has_zone_key(fault)) {
    return fmt::format("{} {}", name, scenario.zones[fault.zone].name);
  }
  if (fault.kind == FaultKind::kLoadChange) {
    return fmt::format("{} {}factor={}", name,
                       fault.load_site ? scenario.sites[*fault.load_site].name + ' ' : "",
                       fault.factor);
  }
  if (has_target_key(fault)) {
    return fmt::format("{} {}", name, format_target(scenario, fault.target));
  }
  const std::string& site = scenario.sites[fault.site].name;
  if (is_kind(fault, FaultKind::kApOutage, FaultKind::kWifiDegrade)) {
    return fmt::format("{} {} access_point={}", name, site, fault.access_point);
  }
  return has_count_key(fault) ? fmt::format("{} {} count={}", name, site, fault.count)
                              : fmt::format("{} {}", name, site);
}

}  // namespace fleetbrain::sim
