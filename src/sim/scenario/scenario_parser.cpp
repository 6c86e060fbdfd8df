#include <fmt/format.h>

#include <limits>
#include <set>
#include <utility>

#include "config/batch_time_table.h"
#include "config/cache_settings.h"
#include "config/horizon_check.h"
#include "config/pools.h"
#include "sim/scenario/fault_target.h"
#include "sim/scenario/report_metrics.h"
#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_keys.h"
#include "sim/scenario/scenario_pools.h"
#include "support/common/check.h"
#include "support/common/text.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kMaxSiteCount = 1000;
constexpr std::size_t kMaxZoneCount = 1000;

// Overwrites each visited value whose key is present in the table.
class KeyReader {
 public:
  KeyReader(const TomlTable& table, const Scenario& scenario)
      : table_(table), scenario_(scenario) {}

  [[nodiscard]] bool has_zones() const { return !scenario_.zones.empty(); }

  KeyReader& require_key(std::string_view key) {
    table_.require_keys({key});
    return *this;
  }

  template <typename T>
  void visit_number(std::string_view key, T& value, double min_value, double max_value) {
    if constexpr (std::is_integral_v<T>) {
      value = table_.get_integer(key, value, static_cast<std::int64_t>(min_value),
                                 static_cast<std::int64_t>(max_value));
    } else if constexpr (std::is_same_v<T, double>) {
      value = table_.get_number(key, value, min_value, max_value);
    } else if (table_.has_key(key)) {
      value = table_.get_duration(key, {}, min_value, max_value);
    }
  }
  template <typename T>
  void visit_number(std::string_view key, std::optional<T>& value, double min_value,
                    double max_value) {
    if (table_.has_key(key)) {
      visit_number(key, value.emplace(), min_value, max_value);
    }
  }
  void visit_batch_times(PolicySettings& policy) {
    policy.delay.batch_times = read_batch_times(table_, policy.max_batch);
  }
  void visit_cache(PolicySettings& policy) {
    policy.cache = read_cache_config(table_, policy.max_batch);
  }
  void visit_seed(std::string_view key, std::uint64_t& value) {
    value = table_.get_integer(key, value, 0, std::numeric_limits<std::int64_t>::max());
  }
  void visit_string(std::string_view key, std::string& value) {
    value = table_.get_string(key, value);
  }
  void visit_boolean(std::string_view key, bool& value) { value = table_.get_boolean(key, value); }
  template <typename Enum>
  void visit_keyword(std::string_view key, Enum& value,
                     const std::vector<std::string_view>& names) {
    value = table_.get_keyword(key, value, names);
  }
  template <typename Enum>
  void visit_keyword(std::string_view key, std::optional<Enum>& value,
                     const std::vector<std::string_view>& names) {
    if (table_.has_key(key)) {
      visit_keyword(key, value.emplace(), names);
    }
  }
  void visit_site(std::string_view key, std::uint32_t& site) {
    store_result(key, find_site(scenario_, table_.get_string(key)), site);
  }
  void visit_site(std::string_view key, std::optional<std::uint32_t>& site) {
    if (table_.has_key(key)) {
      visit_site(key, site.emplace());
    }
  }
  void visit_zone(std::string_view key, std::uint32_t& zone) {
    store_result(key, find_zone(scenario_, table_.get_string(key)), zone);
  }
  // read_pools checks the name, because the zones precede the pools.
  void visit_pool(std::string_view key, std::string& pool) { visit_string(key, pool); }
  void visit_brains(std::string_view key, std::vector<std::uint32_t>& brains) {
    for (const std::int64_t brain : table_.get_integers(key, 0, scenario_.brains.count - 1)) {
      brains.push_back(static_cast<std::uint32_t>(brain));
    }
  }
  void visit_pool_counts(std::string_view key, std::map<std::string, std::uint32_t>& counts) {
    const TomlTable table = table_.get_table(key);
    for (const std::string& name : table.get_keys()) {
      if (std::ranges::count(scenario_.pools, name, &PoolSettings::name) == 0) {
        return table.report_error(name, "no [[pools]] table has this name");
      }
      counts[name] = table.get_integer(name, 0U, 0, static_cast<std::int64_t>(kMaxRobotCount));
    }
  }
  void visit_target(std::string_view key, FaultTarget& target) {
    store_result(key, parse_target(scenario_, table_.get_string(key)), target);
  }

 private:
  template <typename T>
  void store_result(std::string_view key, const Result<T>& result, T& value) {
    if (result) {
      value = *result;
    } else if (table_.has_key(key)) {
      table_.report_error(key, result.error().message);
    }
  }

  const TomlTable& table_;
  const Scenario& scenario_;
};

template <typename Settings>
void read_keys(const TomlTable& table, const Scenario& scenario, Settings& settings) {
  KeyReader reader(table, scenario);
  visit_keys(reader, settings);
}

// Lowers a default to `limit`, and refuses an explicit value above it.
template <typename T>
void apply_limit(const TomlTable& table, std::string_view key, T& value, std::string_view limit_key,
                 T limit) {
  if (value > limit && table.has_key(key)) {
    table.report_error(key, fmt::format("{} exceeds {} = {}", value, limit_key, limit));
  }
  value = std::min(value, limit);
}

// Resets the inherited values that wifi.model does not use, and refuses explicit ones.
void apply_wifi_model(const TomlTable& table, WifiSettings& wifi) {
  using enum WifiModel;
  const auto restrict_key = [&](WifiModel model, std::string_view key, auto member) {
    const auto default_value = WifiSettings{}.*member;
    if (wifi.model != model && std::exchange(wifi.*member, default_value) != default_value &&
        table.has_key(key)) {
      table.report_error(key, fmt::format("needs model = \"{}\"",
                                          kWifiModelNames[static_cast<std::size_t>(model)]));
    }
  };
  restrict_key(kQueue, "access_point_mbit_s", &WifiSettings::access_point_mbit_s);
  restrict_key(kQueue, "queue_ms", &WifiSettings::queue);
  restrict_key(kQueue, "packet_overhead_us", &WifiSettings::packet_overhead_us);
  restrict_key(kQueue, "background_mbit_s", &WifiSettings::background_mbit_s);
  restrict_key(kContention, "mcs", &WifiSettings::mcs);
  restrict_key(kContention, "spatial_streams", &WifiSettings::spatial_streams);
  restrict_key(kContention, "use_rts", &WifiSettings::use_rts);
  restrict_key(kContention, "slow_station_fraction", &WifiSettings::slow_station_fraction);
}

// `is_duplicate` says whether an earlier `kind` has the same name.
void check_name(const TomlTable& table, std::string_view kind, const std::string& name,
                bool is_duplicate) {
  if (!is_valid_name(name)) {
    table.report_error("name", fmt::format("'{}' is not 1 to {} letters, digits, '_' or '-'", name,
                                           kMaxNameLength));
  } else if (is_duplicate) {
    table.report_error("name", fmt::format("a second {} is named '{}'", kind, name));
  }
}

void read_zones(const TomlTable& root, Scenario& scenario) {
  const std::vector<TomlTable> tables = root.get_tables("zones");
  if (tables.empty()) {
    return;
  }
  if (tables.size() > kMaxZoneCount) {
    root.report_error("zones", fmt::format("expected at most {} [[zones]] tables, found {}",
                                           kMaxZoneCount, tables.size()));
    return;
  }
  BrainSettings& brains = scenario.brains;
  brains.count = brains.rack_count = 0;
  for (const TomlTable& table : tables) {
    ZoneSettings zone;
    read_keys(table, scenario, zone);
    check_name(table, "zone", zone.name, static_cast<bool>(find_zone(scenario, zone.name)));
    if (zone.is_autoscaled() && !zone.is_ephemeral) {
      table.report_error("max_brains", "needs is_ephemeral = true");
    }
    if (!zone.is_ephemeral && zone.brain_count == 0) {
      table.report_error("brains", "0 needs is_ephemeral = true");
    }
    brains.count += zone.brain_count;
    brains.rack_count += zone.rack_count;
    scenario.zones.push_back(zone);
  }
  if (brains.count > kMaxBrainCount) {
    root.report_error("zones", fmt::format("expected at most {} brains in all, found {}",
                                           kMaxBrainCount, brains.count));
  }
  for (const std::string_view key : {"count", "racks"}) {
    if (const TomlTable table = root.get_table("brains"); table.has_key(key)) {
      table.report_error(key, "cannot be combined with [[zones]], which have their own");
    }
  }
}

void check_control(const TomlTable& table, ControlSettings& control) {
  apply_limit(table, "min_rate_hz", control.min_rate_hz, "rate_hz", control.rate_hz);
  check_idle_rates(table, control);
  check_horizon(table, control);
}

void read_settings(const TomlTable& root, Scenario& scenario) {
  read_keys(root, scenario, scenario);
  visit_tables(scenario, [&](std::string_view name, auto& settings) {
    read_keys(root.get_table(name), scenario, settings);
  });
  apply_wifi_model(root.get_table("wifi"), scenario.wifi);
  BrainSettings& brains = scenario.brains;
  apply_limit(root.get_table("brains"), "replicas", brains.replica_count, "count", brains.count);
  if (scenario.zones.empty()) {
    apply_limit(root.get_table("brains"), "racks", brains.rack_count, "count", brains.count);
  }
  if (root.has_key("cellular")) {
    read_keys(root.get_table("cellular"), scenario, scenario.cellular.emplace());
  }
  check_control(root.get_table("control"), scenario.control);
}

void read_pools(const TomlTable& root, Scenario& scenario) {
  const auto has_pool = [&](const std::string& name) {
    return std::ranges::count(scenario.pools, name, &PoolSettings::name) > 0;
  };
  const auto get_codec = [](auto& control) {
    return std::tie(control.codec, control.inter_frame_ratio, control.key_frame_ratio);
  };
  std::set<std::uint32_t> brains;
  for (const TomlTable& table : root.get_tables("pools")) {
    PoolSettings pool;
    get_codec(pool.control) = get_codec(scenario.control);
    read_keys(table, scenario, pool);
    read_keys(table.get_table("policy"), scenario, pool.policy);
    read_keys(table.get_table("control"), scenario, pool.control);
    check_control(table.get_table("control"), pool.control);
    check_name(table, "pool", pool.name, pool.name == kDefaultPoolName || has_pool(pool.name));
    if (get_codec(pool.control) != get_codec(scenario.control)) {
      table.report_error("control", "the codec and its ratios must be those of [control]");
    }
    for (const std::uint32_t brain : pool.brains) {
      if (!brains.insert(brain).second) {
        table.report_error("brains", fmt::format("brain {} is listed twice", brain));
      }
    }
    scenario.pools.push_back(pool);
  }
  for (const TomlTable& table : root.get_tables("zones")) {
    if (table.has_key("pool") && !has_pool(table.get_string("pool"))) {
      table.report_error("pool", "no [[pools]] table has this name");
    }
  }
}

void read_rollouts(const TomlTable& root, Scenario& scenario) {
  std::set<std::string> versions{std::string(kFirstVersion)};
  for (const TomlTable& table : root.get_tables("rollouts")) {
    RolloutSettings rollout;
    read_keys(table, scenario, rollout);
    if (!is_valid_model_version(rollout.version) || !versions.insert(rollout.version).second) {
      table.report_error("version", fmt::format("expected {}, other than {} and the earlier ones",
                                                kModelVersionSyntax, kFirstVersion));
    }
    if (std::ranges::count(list_pool_names(scenario), rollout.pool) == 0) {
      table.report_error("pool", "no [[pools]] table has this name");
    }
    scenario.rollouts.push_back(rollout);
  }
}

void read_sites(const TomlTable& root, Scenario& scenario) {
  const std::vector<TomlTable> tables = root.get_tables("sites");
  if (tables.empty() || tables.size() > kMaxSiteCount) {
    root.report_error("sites", fmt::format("expected 1 to {} [[sites]] tables, found {}",
                                           kMaxSiteCount, tables.size()));
    return;
  }
  for (const TomlTable& table : tables) {
    SiteSettings site;
    read_keys(table, scenario, site);
    check_name(table, "site", site.name, static_cast<bool>(find_site(scenario, site.name)));
    if (scenario.zones.empty() && table.has_key("home_zone")) {
      table.report_error("home_zone", "needs [[zones]]");
    } else if (!scenario.zones.empty() && scenario.zones[site.home_zone].is_ephemeral) {
      table.report_error("home_zone", fmt::format("'{}' is ephemeral, so it cannot hold a ledger",
                                                  scenario.zones[site.home_zone].name));
    }
    scenario.sites.push_back(site);
    const auto index = static_cast<std::uint32_t>(scenario.sites.size() - 1);
    if (!get_robot_pool(scenario, index, site.robot_count).empty()) {
      table.report_error("pool_robots",
                         fmt::format("the sum exceeds robots = {}", site.robot_count));
    }
  }
}

struct SiteSize {
  std::uint32_t robot_count = 0;
  std::uint32_t access_point_count = 0;
};

void validate_fault(const TomlTable& table, const Scenario& scenario, const Fault& fault,
                    const SiteSize& site_size) {
  using enum FaultKind;
  if (fault.at > scenario.duration) {
    table.report_error("at_s", fmt::format("{} exceeds duration_s = {}", to_seconds(fault.at),
                                           to_seconds(scenario.duration)));
  }
  if (fault.target.kind == TargetKind::kRobots && fault.kind != kClockJump) {
    table.report_error("target", "robots:SITE is a target of clock_jump only");
  }
  if (const IndexRange brains = get_zone_brains(scenario, scenario.sites[fault.site].home_zone);
      fault.kind == kMemberChange && fault.count > brains.count) {
    table.report_error("count",
                       fmt::format("{} exceeds the brain count, {}", fault.count, brains.count));
  }
  if (fault.kind == kCellularOutage && !scenario.cellular) {
    table.report_error("kind", "cellular_outage needs the table [cellular]");
  }
  if (is_kind(fault, kApOutage, kWifiDegrade) &&
      fault.access_point >= site_size.access_point_count) {
    table.report_error("access_point",
                       fmt::format("{} is not below the site's access point count, {}",
                                   fault.access_point, site_size.access_point_count));
  }
  if (is_kind(fault, kBadInput, kGripperFailure, kRobotRestart, kRobotClone, kRobotPause) &&
      fault.count > site_size.robot_count) {
    table.report_error("count", fmt::format("{} exceeds the site's robot count, {}", fault.count,
                                            site_size.robot_count));
  }
}

void read_faults(const TomlTable& root, Scenario& scenario) {
  const std::vector<TomlTable> tables = root.get_tables("faults");
  double robot_count = 0;
  for (const TomlTable& table : tables) {
    Fault fault{.wifi = scenario.wifi};
    read_keys(table, scenario, fault);
    apply_wifi_model(table, fault.wifi);
    scenario.faults.push_back(fault);
    robot_count += fault.kind == FaultKind::kRobotJoin ? fault.count : 0;
  }
  for (const SiteSettings& site : scenario.sites) {
    robot_count += site.robot_count;
  }
  if (robot_count < 1 || robot_count > kMaxRobotCount) {
    root.report_error("sites", fmt::format("expected 1 to {} robots in all, found {}",
                                           kMaxRobotCount, robot_count));
  }
  if (root.has_error()) {
    return;
  }
  std::vector<SiteSize> site_sizes(scenario.sites.size());
  for (const RobotLocation& robot : list_robots(scenario)) {
    site_sizes[robot.site] = {robot.robot_id + 1, robot.access_point + 1};
  }
  for (std::size_t index = 0; index < tables.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    validate_fault(tables[index], scenario, fault, site_sizes[fault.site]);
  }
}

void read_expectations(const TomlTable& table, Scenario& scenario) {
  for (const std::string& key : table.get_keys()) {
    const double limit = table.get_number(key, 0);
    bool is_known = false;
    visit_metrics({}, [&](const std::string& report_key, const auto& /*value*/) {
      if (key == "max_" + report_key || key == "min_" + report_key) {
        scenario.expectations.push_back({report_key, key.starts_with("max_"), limit});
        is_known = true;
      }
    });
    if (!is_known) {
      table.report_error(key, "unknown key: expected max_ or min_ before a key of report.json");
    }
  }
}

TomlCallback make_root_reader(Scenario& scenario) {
  return [&scenario](const TomlTable& root) {
    read_zones(root, scenario);
    read_settings(root, scenario);
    read_pools(root, scenario);
    read_rollouts(root, scenario);
    read_sites(root, scenario);
    read_faults(root, scenario);
    read_expectations(root.get_table("expect"), scenario);
  };
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view text, std::string_view file_name) {
  Scenario scenario;
  RETURN_IF_ERROR(parse_toml(text, file_name, make_root_reader(scenario)));
  return scenario;
}

Result<Scenario> load_scenario(const std::filesystem::path& path) {
  Scenario scenario;
  RETURN_IF_ERROR(parse_toml_file(path, make_root_reader(scenario)));
  return scenario;
}

}  // namespace fleetbrain::sim
