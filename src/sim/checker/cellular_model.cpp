#include "sim/checker/cellular_model.h"

#include "sim/checker/minimum_demand.h"
#include "sim/scenario/scenario_pools.h"
#include "sim/scenario/turnaround.h"

namespace fleetbrain::sim {
namespace {

// Above it, a run of losses can outlast the limit of P4.
constexpr double kMaxLoss = 0.2;
// The ledger calls and the probes of one robot that changes its path.
constexpr double kControlBitsPerSecond = 24'000;

}  // namespace

std::vector<Interval> list_cellular_outages(const RunContext& context, std::uint32_t site) {
  if (!context.scenario->cellular) {
    return {{-kEndOfTime, kEndOfTime}};
  }
  std::vector<Interval> outages;
  for (const AppliedFault& applied : context.faults) {
    if (applied.fault->kind == FaultKind::kCellularOutage && applied.fault->site == site) {
      outages.push_back(applied.interval);
    }
  }
  return outages;
}

bool can_cellular_carry_site(const RunContext& context, std::uint32_t site) {
  const Scenario& scenario = *context.run_scenario;
  if (!scenario.cellular) {
    return false;
  }
  const CellularSettings& cellular = *scenario.cellular;
  Scenario cellular_scenario = *context.scenario;
  cellular_scenario.wifi = {.base_delay = cellular.base_delay,
                            .jitter = cellular.jitter,
                            .access_point_mbit_s = cellular.site_mbit_s};
  double airtime_us = 0;  // In one second.
  for (const auto& [index, robot] : context.activity.robots) {
    if (robot.identity.site == site && cellular.site_mbit_s > 0) {
      const ControlSettings& control = get_pool_control(scenario, context.get_pool(robot.identity));
      airtime_us += kControlBitsPerSecond / cellular.site_mbit_s;
      airtime_us +=
          control.min_rate_hz *
          get_exchange_airtime_us(cellular_scenario.wifi, 0, control.get_min_observation_bytes());
    }
  }
  return airtime_us <= 1e6 && cellular.loss <= kMaxLoss && cellular.budget_mb_per_day == 0 &&
         estimate_turnaround(cellular_scenario) <= get_max_turnaround(cellular_scenario);
}

}  // namespace fleetbrain::sim
