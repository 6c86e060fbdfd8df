#pragma once

#include <functional>
#include <vector>

#include "brain/robot_entry.h"
#include "config/cluster_config.h"

namespace fleetbrain {

// Rates are planned for this fraction of the capacity. The rest serves extra requests, and drains
// the backlog that jitter and stalls leave.
inline constexpr double kTargetUtilization = 0.965;
// Robots are shed if their minimum rates need more than this fraction of the capacity.
inline constexpr double kMaxUtilization = 0.99;

struct RequestRates {
  double active_hz = 0;
  double idle_hz = 0;
  double held_hz = 0;     // Of robots that need no worker.
  double refresh_hz = 0;  // Replaces a lower held_hz.

  [[nodiscard]] double get_offered_hz(const RobotDemand& demand) const {
    if (demand.is_held) {
      return std::max(held_hz, refresh_hz);
    }
    return demand.is_active ? active_hz : idle_hz;
  }
  [[nodiscard]] bool is_link_limited(const RobotService& robot) const {
    return robot.demand.max_rate_hz < get_offered_hz(robot.demand);
  }
  [[nodiscard]] double get_offered_hz(const RobotService& robot) const {
    return std::max(get_offered_hz(robot.demand), robot.covering_hz);
  }
  // The rate at which `robot` needs the policy when it is offered these rates.
  [[nodiscard]] double get_demand_hz(const RobotService& robot) const {
    return robot.demand.is_held ? 0 : std::min(get_offered_hz(robot), robot.demand.max_rate_hz);
  }
};

[[nodiscard]] inline RequestRates get_nominal_rates(const ControlConfig& control) {
  return {control.rate_hz, control.get_idle_rate_hz(), control.get_idle_rate_hz()};
}

// Each is counted from a chunk's observation.
struct CoverageTimes {
  Duration horizon{};    // To its expiry.
  Duration delay{};      // To its start, with the margin that the robot prefers.
  Duration min_delay{};  // To its start, when the robot's coverage is short.
};

// The longest period that leaves the coverage for a retry and a failover.
[[nodiscard]] Duration compute_safe_period(Duration horizon, Duration delay);
// The rates below which a brain sheds robots instead. held_hz is that of the safe period.
[[nodiscard]] RequestRates compute_min_rates(const ControlConfig& control,
                                             const CoverageTimes& times);

// The rate of held robots while the driver could take every robot at the nominal rate; otherwise 0.
[[nodiscard]] double compute_refresh_hz(const ControlConfig& control, std::size_t robot_count,
                                        double request_capacity_hz);

[[nodiscard]] double compute_demand_hz(const std::vector<RobotService*>& robots,
                                       const RequestRates& rates);

// The fraction of the capacity of `worker_count` workers that the active rate may use.
[[nodiscard]] double compute_active_utilization(std::size_t worker_count);

// The capacity in chunks a second, given the highest rate of any robot.
using CapacityFunction = std::function<double(double)>;

// The highest rates at which `robots` fit kTargetUtilization of the capacity, or `minimum`. The
// active rate falls only once the idle rate is at its minimum. The idle rate also leaves
// `reserved_hz`. An active rate with ample coverage uses `active_utilization` instead.
[[nodiscard]] RequestRates plan_rates(const std::vector<RobotService*>& robots,
                                      const CapacityFunction& compute_capacity_hz,
                                      const RequestRates& minimum, const RequestRates& nominal,
                                      double reserved_hz, double active_utilization);

}  // namespace fleetbrain
