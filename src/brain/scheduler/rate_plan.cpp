#include "brain/scheduler/rate_plan.h"

#include <cmath>

namespace fleetbrain {
namespace {

// The highest rate in [low_hz, high_hz] that `fits`, to a relative error of 1e-3, or low_hz.
double find_highest_rate(double low_hz, double high_hz, const auto& fits) {
  if (fits(high_hz)) {
    return high_hz;
  }
  while (high_hz - low_hz > 1e-3 * low_hz) {
    const double middle_hz = (low_hz + high_hz) / 2;
    (fits(middle_hz) ? low_hz : high_hz) = middle_hz;
  }
  return low_hz;
}

}  // namespace

RequestRates compute_min_rates(const ControlConfig& control, const CoverageTimes& times) {
  // The reserve takes at most half of the horizon: shedding for more would cost more fallback than
  // a failure does.
  const Duration idle_period =
      std::max(times.horizon - kReservedDelayCount * times.delay, times.horizon / 2);
  const double idle_hz =
      control.min_idle_rate_hz.value_or(std::min(1 / to_seconds(idle_period), control.min_rate_hz));
  // Below this rate, each chunk expires before the next one starts.
  const double covering_hz = 1 / to_seconds(std::max(times.horizon - times.min_delay, 1ns));
  return {std::min(std::max(control.min_rate_hz, covering_hz), control.rate_hz),
          std::min(std::max(idle_hz, covering_hz), control.get_idle_rate_hz())};
}

double compute_demand_hz(const std::vector<RobotService*>& robots, const RequestRates& rates) {
  double demand_hz = 0;
  for (const RobotService* robot : robots) {
    demand_hz += rates.get_demand_hz(*robot);
  }
  return demand_hz;
}

RequestRates plan_rates(const std::vector<RobotService*>& robots, double capacity_hz,
                        const RequestRates& minimum, const RequestRates& nominal) {
  const double budget_hz = kTargetUtilization * capacity_hz;
  const double min_demand_hz = compute_demand_hz(robots, minimum);
  const double active_hz =
      find_highest_rate(minimum.active_hz, nominal.active_hz, [&](double rate_hz) {
        return compute_demand_hz(robots, {rate_hz, minimum.idle_hz}) <=
               std::max(budget_hz, min_demand_hz);
      });
  if (active_hz < nominal.active_hz) {
    return {active_hz, minimum.idle_hz};
  }
  // An idle robot learns of a lower rate only with its next reply, so the idle rate leaves capacity
  // for one standard deviation more active robots.
  const auto active_count = static_cast<double>(std::ranges::count_if(
      robots, [](const RobotService* robot) { return robot->demand.is_active; }));
  const double idle_fraction = 1 - active_count / std::max(1.0, static_cast<double>(robots.size()));
  const double reserved_count = std::sqrt(active_count * idle_fraction);
  return {active_hz, find_highest_rate(minimum.idle_hz, nominal.idle_hz, [&](double rate_hz) {
            return compute_demand_hz(robots, {active_hz, rate_hz}) +
                       reserved_count * (active_hz - rate_hz) <=
                   budget_hz;
          })};
}

}  // namespace fleetbrain
