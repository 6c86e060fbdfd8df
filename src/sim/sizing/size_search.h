#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "sim/checker/report.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

struct SizeSearch {
  // "robots_per_access_point", "brains", "zones.NAME.brains" or "zones.NAME.max_brains".
  std::string quantity;
  std::map<std::uint32_t, Report> reports;  // By the quantity's value.
  // The fewest brains, or the most robots, that passed. Absent if no value did.
  std::optional<std::uint32_t> result;
  bool is_at_bound =
      false;  // The result is the end of the search range, and no value failed beyond it.
};

// Runs `scenario`, in which `quantity` has `value`.
using SizeTrial = std::function<Result<Report>(std::string_view quantity, std::uint32_t value,
                                               const Scenario& scenario)>;

// Whether spare capacity makes a run miss this limit. size_scenario ignores such limits.
bool requires_high_load(const Expectation& expectation);

// Searches for the robots per access point if the airtime is limited, and then for the brains of
// each zone, the home zones first. Each search is a bisection, and so assumes that more capacity
// never makes a run fail.
Result<std::vector<SizeSearch>> size_scenario(Scenario scenario, const SizeTrial& run_trial);

}  // namespace fleetbrain::sim
