#include "sim/sizing/size_search.h"

#include <cmath>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_keys.h"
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
  SizeSearch search{.quantity = quantity};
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

std::uint32_t get_ample_brain_count(const Scenario& scenario) {
  const double demand_hz =
      static_cast<double>(list_robots(scenario).size()) * scenario.control.rate_hz;
  const double count = std::ceil(demand_hz / kAmpleLoad / get_brain_capacity_hz(scenario));
  return static_cast<std::uint32_t>(
      std::clamp<double>(count, scenario.brains.count, kMaxBrainCount));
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
    Scenario resized = resize_access_points(scenario, value);
    resized.brains.count = get_ample_brain_count(resized);
    return resized;
  };
  return search_range("robots_per_access_point",
                      {.first = size,
                       .min = 1,
                       .max = static_cast<std::uint32_t>(size * max_factor),
                       .is_maximizing = true},
                      make_scenario, run_trial);
}

Result<SizeSearch> search_brain_count(const Scenario& scenario, const SizeTrial& run_trial) {
  const auto make_scenario = [&](std::uint32_t value) {
    Scenario resized = scenario;
    resized.brains.count = value;
    return resized;
  };
  const std::uint32_t count = scenario.brains.count;
  // The parser knows how many brains the replicas, the racks and the faults' targets need.
  std::uint32_t min_count = 1;
  while (min_count < count && !parse_scenario(render_scenario(make_scenario(min_count)), "")) {
    ++min_count;
  }
  const std::uint32_t max_count =
      std::clamp(count * kMaxGrowthFactor, get_ample_brain_count(scenario), kMaxBrainCount);
  return search_range("brains", {.first = count, .min = min_count, .max = max_count}, make_scenario,
                      run_trial);
}

}  // namespace

bool requires_high_load(const Expectation& expectation) {
  const std::string& key = expectation.report_key;
  return !expectation.is_maximum &&
         (key == "load" || key == "goodput_fraction" || key == "go_local_count");
}

Result<std::vector<SizeSearch>> size_scenario(Scenario scenario, const SizeTrial& run_trial) {
  std::erase_if(scenario.expectations, requires_high_load);
  if (scenario.expectations.empty()) {
    return Error{
        "the scenario has no [expect] limit to size for, such as max_avoidable_fallback_ppm"};
  }
  if (!scenario.zones.empty()) {
    return Error{"the search varies brains.count, which a scenario with [[zones]] does not have"};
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
  Result<SizeSearch> search = search_brain_count(scenario, run_trial);
  RETURN_IF_ERROR(search);
  searches.push_back(*std::move(search));
  return searches;
}

}  // namespace fleetbrain::sim
