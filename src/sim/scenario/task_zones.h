#pragma once

#include <algorithm>
#include <optional>
#include <string>

#include "config/pools.h"
#include "sim/scenario/scenario_pools.h"
#include "support/common/text.h"

// With tasks.zones, a site's robots take the zones in turn, and so does every second task that is
// not pinned. A zone is a label. Without tasks.zones, the labels of any named pools
// take their role: every second task requires the pool of the next robot in turn.
namespace fleetbrain::sim {

// Each zone has a robot.
inline std::optional<std::string> find_zone(const Scenario& scenario, std::uint32_t site,
                                            std::uint32_t robot_id) {
  if (scenario.tasks.zone_count == 0 && !scenario.pools.empty()) {
    return std::string(kPoolLabelPrefix) +
           format_pool_name(get_robot_pool(scenario, site, robot_id));
  }
  const std::uint32_t zone_count =
      std::min(scenario.tasks.zone_count, scenario.sites[site].robot_count);
  return zone_count == 0 ? std::nullopt
                         : std::optional("zone=" + std::to_string(robot_id % zone_count));
}

// For a task that is not pinned.
inline std::optional<std::string> find_task_zone(const Scenario& scenario, std::uint32_t site,
                                                 std::string_view task_id) {
  const auto index = parse_integer<std::uint64_t>(task_id.substr(task_id.rfind('-') + 1));
  const std::uint32_t robot_count = scenario.sites[site].robot_count;
  if (!index || *index % 2 == 0 || robot_count == 0) {
    return std::nullopt;
  }
  const std::uint64_t robot_id =
      scenario.tasks.zone_count > 0 ? *index / 2 : *index / 2 % robot_count;
  return find_zone(scenario, site, static_cast<std::uint32_t>(robot_id));
}

}  // namespace fleetbrain::sim
