#pragma once

#include <string>
#include <string_view>

#include "fleetbrain/result.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Returns the index in scenario.sites.
Result<std::uint32_t> find_site(const Scenario& scenario, std::string_view name);
Result<std::uint32_t> find_zone(const Scenario& scenario, std::string_view name);

// Parses text such as "followers:north:2", and checks it against the brains and sites.
Result<FaultTarget> parse_target(const Scenario& scenario, std::string_view text);
std::string format_target(const Scenario& scenario, const FaultTarget& target);

}  // namespace fleetbrain::sim
