#include "sim/sizing/size_search.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_keys.h"
#include "sim/scenario/zones.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// A search ends at this multiple of its first value.
constexpr std::uint32_t kMaxGrowthFactor = 8;
// At this nominal load, brains are not expected to limit a fleet.
constexpr double kAmpleLoad = 0.5;

struct SearchRange {
  std::uint32_t first = 0;
  std::uint32_t min = 0;
  std::uint32_t max = 0;
  bool is_maximizing = false;
};

using ScenarioFactory = std::function<Scenario(std::uint32_t value)>;

Result<SizeSearch> search_range(std::string_view quantity, const SearchRange& range,
                                const ScenarioFactory& make_scenario, const SizeTrial& run_trial) {
  SizeSearch search{.quantity = std::string(quantity)};
  std::optional<std::uint32_t> failed_value;
  for (std::uint32_t value = range.first; !search.reports.contains(value);) {
    Result<Report> report = run_trial(quantity, value, make_scenario(value));
    RETURN_IF_ERROR(report);
    const bool has_passed = report->get_exit_status() == ExitStatus::kSuccess;
    search.reports[value] = *std::move(report);
    (has_passed ? search.result : failed_value) = value;
    if (search.result && failed_value) {
      value = (*search.result + *failed_value) / 2;
    } else {
      value = std::clamp(has_passed == range.is_maximizing ? value * 2 : value / 2, range.min,
                         range.max);
    }
  }
  search.is_at_bound = !failed_value;
  return search;
}

// A scenario without [[zones]] has only zone 0. The size of an autoscaled zone is its max_brains.
std::uint32_t get_zone_size(const Scenario& scenario, std::uint32_t zone) {
  const ZoneSettings settings = list_zones(scenario)[zone];
  return settings.is_autoscaled() ? settings.max_brain_count : settings.brain_count;
}

Scenario resize_zone(Scenario scenario, std::uint32_t zone, std::uint32_t size) {
  if (scenario.zones.empty()) {
    scenario.brains.count = size;
    return scenario;
  }
  ZoneSettings& settings = scenario.zones[zone];
  scenario.brains.count -= settings.brain_count;
  settings.brain_count = settings.is_autoscaled() ? std::min(settings.brain_count, size) : size;
  settings.max_brain_count = settings.is_autoscaled() ? size : 0;
  scenario.brains.count += settings.brain_count;
  return scenario;
}

// For all robots that may use the zone.
std::uint32_t get_ample_zone_size(const Scenario& scenario, std::uint32_t zone) {
  const auto robot_count =
      std::ranges::count_if(list_robots(scenario), [&](const RobotLocation& robot) {
        return scenario.sites[robot.site].home_zone == zone || is_common_zone(scenario, zone);
      });
  const double demand_hz = static_cast<double>(robot_count) * scenario.control.rate_hz;
  const double count = std::ceil(demand_hz / kAmpleLoad / get_brain_capacity_hz(scenario, zone));
  const std::size_t max_count = kMaxBrainCount / list_zones(scenario).size();
  return std::max(static_cast<std::uint32_t>(std::min(count, static_cast<double>(max_count))),
                  get_zone_size(scenario, zone));
}

Scenario enlarge_zones(Scenario scenario, std::span<const std::uint32_t> zones) {
  for (const std::uint32_t zone : zones) {
    scenario = resize_zone(scenario, zone, get_ample_zone_size(scenario, zone));
  }
  return scenario;
}

// The home zones come first, so that they get only what the other zones cannot do for them.
std::vector<std::uint32_t> order_zones(const Scenario& scenario) {
  std::vector<std::uint32_t> zones(list_zones(scenario).size());
  std::iota(zones.begin(), zones.end(), 0);
  std::ranges::stable_partition(
      zones, [&](std::uint32_t zone) { return !is_common_zone(scenario, zone); });
  return zones;
}

// The robots of the fullest access point.
std::uint32_t get_access_point_size(const Scenario& scenario) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> sizes;
  std::uint32_t max_size = 0;
  for (const RobotLocation& robot : list_robots(scenario)) {
    max_size = std::max(max_size, ++sizes[{robot.site, robot.access_point}]);
  }
  return max_size;
}

// A smaller size adds access points, and a larger one adds robots. The faults' access points
// therefore still exist, and the fleet can still complete as many picks.
Scenario resize_access_points(Scenario scenario, std::uint32_t size) {
  const std::uint32_t previous_size = get_access_point_size(scenario);
  const auto scale_count = [&](std::uint32_t count) {
    return static_cast<std::uint32_t>(std::uint64_t{count} * std::max(size, previous_size) /
                                      previous_size);
  };
  for (SiteSettings& site : scenario.sites) {
    site.robot_count = scale_count(site.robot_count);
    site.robots_per_access_point = std::min(scale_count(site.robots_per_access_point), size);
  }
  for (Fault& fault : scenario.faults) {
    fault.count = fault.kind == FaultKind::kRobotJoin ? scale_count(fault.count) : fault.count;
  }
  return scenario;
}

Result<SizeSearch> search_access_point_size(const Scenario& scenario, const SizeTrial& run_trial) {
  const std::uint32_t size = get_access_point_size(scenario);
  const double max_factor = std::min<double>(
      kMaxGrowthFactor, kMaxRobotCount / static_cast<double>(list_robots(scenario).size()));
  const auto make_scenario = [&](std::uint32_t value) {
    return enlarge_zones(resize_access_points(scenario, value), order_zones(scenario));
  };
  return search_range("robots_per_access_point",
                      {.first = size,
                       .min = 1,
                       .max = static_cast<std::uint32_t>(size * max_factor),
                       .is_maximizing = true},
                      make_scenario, run_trial);
}

std::string get_quantity_name(const Scenario& scenario, std::uint32_t zone) {
  return scenario.zones.empty()
             ? "brains"
             : fmt::format("zones.{}.{}", scenario.zones[zone].name,
                           scenario.zones[zone].is_autoscaled() ? "max_brains" : "brains");
}

Result<SizeSearch> search_zone_size(const Scenario& scenario, std::uint32_t zone,
                                    const SizeTrial& run_trial) {
  const auto make_scenario = [&](std::uint32_t value) {
    return resize_zone(scenario, zone, value);
  };
  const std::uint32_t count = get_zone_size(scenario, zone);
  // The parser knows how many brains the replicas, the racks and the faults' targets need.
  std::uint32_t min_count = 1;
  while (min_count < count && !parse_scenario(render_scenario(make_scenario(min_count)), "")) {
    ++min_count;
  }
  const std::uint32_t max_count =
      std::min(std::max(count * kMaxGrowthFactor, get_ample_zone_size(scenario, zone)),
               kMaxBrainCount - (scenario.brains.count - get_zone_brains(scenario, zone).count));
  return search_range(get_quantity_name(scenario, zone),
                      {.first = count, .min = min_count, .max = max_count}, make_scenario,
                      run_trial);
}

}  // namespace

bool requires_high_load(const Expectation& expectation) {
  const std::string& key = expectation.report_key;
  return expectation.is_maximum
             ? key == "mean_brain_count" || key == "mean_worker_count"
             : key == "load" || key == "goodput_fraction" || key == "go_local_count";
}

Result<std::vector<SizeSearch>> size_scenario(Scenario scenario, const SizeTrial& run_trial) {
  std::erase_if(scenario.expectations, requires_high_load);
  if (scenario.expectations.empty()) {
    return Error{
        "the scenario has no [expect] limit to size for, such as max_avoidable_fallback_ppm"};
  }
  if (!scenario.pools.empty()) {
    return Error{"the search sizes one pool; give each of the [[pools]] a scenario of its own"};
  }
  std::vector<SizeSearch> searches;
  if (scenario.wifi.has_limited_airtime()) {
    Result<SizeSearch> search = search_access_point_size(scenario, run_trial);
    RETURN_IF_ERROR(search);
    const std::optional<std::uint32_t> size = searches.emplace_back(*std::move(search)).result;
    if (!size) {
      return searches;
    }
    scenario = resize_access_points(scenario, std::min(*size, get_access_point_size(scenario)));
  }
  const std::vector<std::uint32_t> zones = order_zones(scenario);
  for (std::size_t index = 0; index < zones.size(); ++index) {
    Result<SizeSearch> search = search_zone_size(
        enlarge_zones(scenario, std::span(zones).subspan(index + 1)), zones[index], run_trial);
    RETURN_IF_ERROR(search);
    const std::optional<std::uint32_t> size = searches.emplace_back(*std::move(search)).result;
    if (!size) {
      break;
    }
    scenario = resize_zone(scenario, zones[index], *size);
  }
  return searches;
}

}  // namespace fleetbrain::sim
