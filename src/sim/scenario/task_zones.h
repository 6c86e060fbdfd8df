#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "sim/scenario/scenario.h"
#include "support/common/text.h"

// With tasks.zones, a site's robots take the zones in turn, and so does every second task that is
// not pinned. A zone is a label.
namespace fleetbrain::sim {

// `index` is a robot's id, or any other number. Each zone has a robot.
inline std::optional<std::string> find_zone(const Scenario& scenario, std::uint32_t site,
                                            std::uint64_t index) {
  const std::uint32_t zone_count =
      std::min(scenario.tasks.zone_count, scenario.sites[site].robot_count);
  return zone_count == 0 ? std::nullopt
                         : std::optional("zone=" + std::to_string(index % zone_count));
}

// For a task that is not pinned.
inline std::optional<std::string> find_task_zone(const Scenario& scenario, std::uint32_t site,
                                                 std::string_view task_id) {
  const auto index = parse_integer<std::uint64_t>(task_id.substr(task_id.rfind('-') + 1));
  return index && *index % 2 == 1 ? find_zone(scenario, site, *index / 2) : std::nullopt;
}

}  // namespace fleetbrain::sim
