#include "brain/scheduler/rate_plan.h"

#include <array>
#include <cmath>

#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

// A request becomes overdue, a probe and its repetitions fail, and the standby computes a chunk.
constexpr double kReservedDelayCount = 3.25;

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

// A quarter of the horizon outlasts most roaming gaps. Shedding for more than half of it would cost
// more fallback than failures do. P4's limit can count from the previous request, so a long period
// must also leave kMaxFailoverTime of it.
Duration compute_safe_period(Duration horizon, Duration delay) {
  const Duration reserved_time = std::max(scale_duration(delay, kReservedDelayCount),
                                          horizon - kRecoveryTimeLimit + kMaxFailoverTime);
  return horizon - std::clamp(reserved_time, horizon / 4, horizon / 2);
}

RequestRates compute_min_rates(const ControlConfig& control, const CoverageTimes& times) {
  // Below this rate, each chunk expires before the next one starts.
  const double covering_hz = 1 / to_seconds(std::max(times.horizon - times.min_delay, 1ns));
  const double safe_hz = 1 / to_seconds(compute_safe_period(times.horizon, times.delay));
  const auto choose_idle_hz = [&](double default_hz) {
    return std::min(std::max(control.min_idle_rate_hz.value_or(default_hz), covering_hz),
                    control.get_idle_rate_hz());
  };
  return {std::min(std::max(control.min_rate_hz, covering_hz), control.rate_hz),
          choose_idle_hz(std::min(safe_hz, control.min_rate_hz)), choose_idle_hz(safe_hz)};
}

// A held robot then keeps three quarters of its coverage for an outage, and notices a failed owner
// about as soon as a working one, which waits for a batch too.
double compute_refresh_hz(const ControlConfig& control, std::size_t robot_count,
                          double request_capacity_hz) {
  if (control.min_idle_rate_hz ||
      static_cast<double>(robot_count) * control.rate_hz > request_capacity_hz) {
    return 0;
  }
  return std::min(
      {4 / to_seconds(control.horizon), control.rate_hz / 2, control.get_idle_rate_hz()});
}

// Independent overruns of several workers partly cancel, so the reserve falls with the square root
// of their count.
double compute_active_utilization(std::size_t worker_count) {
  return std::min(1 - (1 - kTargetUtilization) / std::sqrt(static_cast<double>(worker_count)),
                  kMaxUtilization);
}

double compute_demand_hz(const std::vector<RobotService*>& robots, const RequestRates& rates) {
  double demand_hz = 0;
  for (const RobotService* robot : robots) {
    demand_hz += rates.get_demand_hz(*robot);
  }
  return demand_hz;
}

RequestRates plan_rates(const std::vector<RobotService*>& robots,
                        const CapacityFunction& compute_capacity_hz, const RequestRates& minimum,
                        const RequestRates& nominal, double reserved_hz,
                        double active_utilization) {
  const auto active_count =
      static_cast<double>(std::ranges::count_if(robots, [](const RobotService* robot) {
        return robot->demand.is_active && !robot->demand.is_held;
      }));
  // The search visits each run of robots with equal demands once, and usually there are few.
  std::array<std::vector<std::pair<const RobotService*, int>>, 2> runs;  // Idle and active ones.
  for (const RobotService* robot : robots) {
    auto& list = runs[robot->demand.is_active ? 1 : 0];
    if (robot->demand.is_held) {
      continue;
    }
    if (list.empty() || list.back().first->covering_hz != robot->covering_hz ||
        list.back().first->demand.max_rate_hz != robot->demand.max_rate_hz) {
      list.emplace_back(robot, 0);
    }
    ++list.back().second;
  }
  const auto fits = [&](const RequestRates& rates, double extra_hz, double utilization) {
    double demand_hz = extra_hz;
    for (const auto& list : runs) {
      for (const auto& [robot, count] : list) {
        demand_hz += count * rates.get_demand_hz(*robot);
      }
    }
    const double highest_hz = active_count > 0 ? rates.active_hz : rates.idle_hz;
    return demand_hz <= utilization * compute_capacity_hz(highest_hz);
  };
  // Active robots exceed the rate that keeps a robot safely covered only once idle ones have it.
  const auto get_min_idle_hz = [&](double active_hz) {
    return std::max(minimum.idle_hz, std::min(active_hz, minimum.held_hz));
  };
  const double active_hz =
      find_highest_rate(minimum.active_hz, nominal.active_hz, [&](double rate_hz) {
        // At twice the safe rate, a backlog costs no coverage, and so may drain slowly.
        const double utilization =
            rate_hz >= 2 * minimum.held_hz ? active_utilization : kTargetUtilization;
        return active_count == 0 || fits({rate_hz, get_min_idle_hz(rate_hz)}, 0, utilization);
      });
  // An idle robot learns of a lower rate only with its next reply, so the idle rate leaves capacity
  // for half a standard deviation more active robots.
  const double idle_fraction = 1 - active_count / std::max(1.0, static_cast<double>(robots.size()));
  const double reserved_count = std::sqrt(active_count * idle_fraction) / 2;
  const double max_idle_hz = std::clamp(active_hz, minimum.idle_hz, nominal.idle_hz);
  const double min_idle_hz = active_count > 0 ? get_min_idle_hz(active_hz) : minimum.idle_hz;
  const double idle_hz = find_highest_rate(min_idle_hz, max_idle_hz, [&](double rate_hz) {
    return fits({active_hz, rate_hz}, reserved_hz + reserved_count * (active_hz - rate_hz),
                kTargetUtilization);
  });
  return {active_hz, idle_hz, minimum.held_hz};
}

}  // namespace fleetbrain
