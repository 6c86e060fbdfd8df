#include "sim/checker/minimum_demand.h"

#include <cmath>

#include "sim/scenario/phy_rate.h"

namespace fleetbrain::sim {
namespace {

constexpr double kSpareFactor = 1.1;
// A request and its chunk take kExchangeSizeFactor * observation bytes + kExchangeOverheadBytes.
constexpr double kExchangeSizeFactor = 1.15;
constexpr double kExchangeOverheadBytes = 1000;
// For packet_overhead_us: the payload of a packet that fits an MTU of 1,280.
constexpr double kPacketBytes = 1200;
// With contention: an exchange's channel accesses, and the size above which collisions cost more.
constexpr double kChannelAccessUs = 500;
constexpr std::uint32_t kLargeObservationBytes = 50'000;

double get_min_idle_rate_hz(const RunContext& context, const ControlSettings& control) {
  // Without activity events, any arm may be active.
  if (context.history_version == 1) {
    return control.min_rate_hz;
  }
  return control.min_idle_rate_hz.value_or(
      std::min(control.min_rate_hz, 2 / to_seconds(control.horizon)));
}

}  // namespace

double get_exchange_airtime_us(const WifiSettings& wifi, std::uint32_t mcs,
                               std::uint32_t observation_bytes) {
  const double byte_count = kExchangeSizeFactor * observation_bytes + kExchangeOverheadBytes;
  if (wifi.model == WifiModel::kContention) {
    const double bit_count = (observation_bytes > kLargeObservationBytes ? 24 : 16) * byte_count;
    return kChannelAccessUs + 1e6 * bit_count / get_phy_bit_rate(wifi, mcs);
  }
  const double packet_count = std::ceil(byte_count / kPacketBytes) + 1;
  return kSpareFactor *
         (8 * byte_count / wifi.access_point_mbit_s + packet_count * wifi.packet_overhead_us);
}

MinimumDemand::MinimumDemand(const RunContext& context)
    : context_(context), home_zones_(list_zones(*context.scenario).size()) {
  const Scenario& scenario = *context.scenario;
  for (const auto& [index, robot] : context.activity.robots) {
    if (context.get_pool(robot.identity) == context.pool) {
      append_changes(robot, home_zones_[context.get_home_zone(robot.identity.site)]);
    }
    add_station(robot, scenario.wifi);
    for (const AppliedFault& applied : context.faults) {
      if (applied.fault->kind == FaultKind::kWifiDegrade &&
          applied.includes_access_point(robot.identity.site, robot.identity.access_point)) {
        add_station(robot, applied.fault->wifi);
      }
    }
  }
  std::ranges::for_each(home_zones_, accumulate_changes);
  for (auto& [key, changes_by_group] : access_points_) {
    for (auto& [group, changes] : changes_by_group) {
      accumulate_changes(changes);
    }
  }
}

double MinimumDemand::get_required_capacity_hz(std::uint32_t home_zone, Duration time) const {
  return get_required_rates(context_.pool, home_zones_[home_zone], time).model_hz;
}

bool MinimumDemand::is_airtime_short(const PowerOnEvent& robot, Duration time) const {
  if (access_points_.empty()) {
    return false;
  }
  const WifiSettings& wifi = get_wifi_settings(robot, time);
  const auto entry = access_points_.find({robot.site, robot.access_point, &wifi});
  if (entry == access_points_.end()) {
    return false;
  }
  double airtime_us = 0;
  for (const auto& [group, series] : entry->second) {
    const auto& [pool, mcs] = group;
    const std::uint32_t observation_bytes =
        get_pool_control(*context_.run_scenario, pool).get_min_observation_bytes();
    const auto [model_hz, hold_hz] = get_required_rates(pool, series, time);
    airtime_us += model_hz * get_exchange_airtime_us(wifi, mcs, observation_bytes) +
                  hold_hz * get_exchange_airtime_us(wifi, mcs, 0);
  }
  const double background_fraction =
      wifi.model == WifiModel::kQueue ? wifi.background_mbit_s / wifi.access_point_mbit_s : 0;
  return airtime_us / 1e6 + background_fraction > 1;
}

void MinimumDemand::add_station(const RobotActivity& robot, const WifiSettings& wifi) {
  if (wifi.has_limited_airtime()) {
    const PowerOnEvent& identity = robot.identity;
    auto& changes_by_group = access_points_[{identity.site, identity.access_point, &wifi}];
    append_changes(
        robot,
        changes_by_group[{context_.get_pool(identity), get_station_mcs(wifi, identity.robot_id)}]);
  }
}

void MinimumDemand::append_changes(const RobotActivity& robot, CountSeries& changes) {
  for (const auto& [start, end] : robot.powered_times) {
    changes.insert(changes.end(), {{start, 1, 0}, {end, -1, 0}});
  }
  for (const auto& [interval, task_id] : robot.active_periods) {
    changes.insert(changes.end(), {{interval.start, 0, 1}, {interval.end, 0, -1}});
  }
}

void MinimumDemand::accumulate_changes(CountSeries& changes) {
  std::ranges::sort(changes, {}, &RobotCounts::time);
  for (std::size_t index = 1; index < changes.size(); ++index) {
    changes[index].powered_count += changes[index - 1].powered_count;
    changes[index].active_count += changes[index - 1].active_count;
  }
}

MinimumDemand::RequestRates MinimumDemand::get_required_rates(const std::string& pool,
                                                              const CountSeries& series,
                                                              Duration time) const {
  const auto next = std::ranges::upper_bound(series, time, {}, &RobotCounts::time);
  const RobotCounts counts = next == series.begin() ? RobotCounts{} : next[-1];
  const ControlSettings& control = get_pool_control(*context_.run_scenario, pool);
  const double active_hz = counts.active_count * control.min_rate_hz;
  const double idle_hz =
      (counts.powered_count - counts.active_count) * get_min_idle_rate_hz(context_, control);
  return get_pool_policy(*context_.run_scenario, pool).idle_mode == IdleMode::kHold
             ? RequestRates{active_hz, idle_hz}
             : RequestRates{active_hz + idle_hz, 0};
}

// Of overlapping wifi_degrade faults, the one that started last applies.
const WifiSettings& MinimumDemand::get_wifi_settings(const PowerOnEvent& robot,
                                                     Duration time) const {
  const AppliedFault* latest = nullptr;
  for (const AppliedFault& applied : context_.faults) {
    if (applied.fault->kind == FaultKind::kWifiDegrade && applied.interval.contains_time(time) &&
        applied.includes_access_point(robot.site, robot.access_point) &&
        (latest == nullptr || applied.interval.start >= latest->interval.start)) {
      latest = &applied;
    }
  }
  return latest != nullptr ? latest->fault->wifi : context_.scenario->wifi;
}

}  // namespace fleetbrain::sim
