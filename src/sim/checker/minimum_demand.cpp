#include "sim/checker/minimum_demand.h"

#include <cmath>

namespace fleetbrain::sim {
namespace {

constexpr double kSpareFactor = 1.1;
// A request and its chunk take kExchangeSizeFactor * observation bytes + kExchangeOverheadBytes.
constexpr double kExchangeSizeFactor = 1.15;
constexpr double kExchangeOverheadBytes = 1000;
// For packet_overhead_us: the payload of a packet that fits an MTU of 1,280.
constexpr double kPacketBytes = 1200;

double get_min_idle_rate_hz(const RunContext& context) {
  const ControlSettings& control = context.scenario->control;
  // Without activity events, any arm may be active.
  if (context.history_version == 1) {
    return control.min_rate_hz;
  }
  return control.min_idle_rate_hz.value_or(
      std::min(control.min_rate_hz, 2 / to_seconds(control.horizon)));
}

double get_exchange_airtime_us(const WifiSettings& wifi, std::uint32_t observation_bytes) {
  const double byte_count = kExchangeSizeFactor * observation_bytes + kExchangeOverheadBytes;
  const double packet_count = std::ceil(byte_count / kPacketBytes) + 1;
  return 8 * byte_count / wifi.access_point_mbit_s + packet_count * wifi.packet_overhead_us;
}

}  // namespace

MinimumDemand::MinimumDemand(const RunContext& context)
    : context_(context), min_idle_rate_hz_(get_min_idle_rate_hz(context)) {
  const bool is_airtime_limited = has_limited_airtime(*context.scenario);
  for (const auto& [index, robot] : context.activity.robots) {
    append_changes(robot, fleet_);
    if (is_airtime_limited) {
      append_changes(robot, access_points_[{robot.identity.site, robot.identity.access_point}]);
    }
  }
  accumulate_changes(fleet_);
  for (auto& [key, changes] : access_points_) {
    accumulate_changes(changes);
  }
}

double MinimumDemand::get_required_capacity_hz(Duration time) const {
  return get_required_rates(fleet_, time).model_hz;
}

bool MinimumDemand::is_airtime_short(const PowerOnEvent& robot, Duration time) const {
  if (access_points_.empty()) {
    return false;
  }
  const WifiSettings& wifi = get_wifi_settings(robot, time);
  if (wifi.access_point_mbit_s <= 0) {
    return false;
  }
  const auto [model_hz, hold_hz] =
      get_required_rates(access_points_.at({robot.site, robot.access_point}), time);
  const std::uint32_t observation_bytes = context_.scenario->control.get_min_observation_bytes();
  const double airtime_us = model_hz * get_exchange_airtime_us(wifi, observation_bytes) +
                            hold_hz * get_exchange_airtime_us(wifi, 0);
  return kSpareFactor * airtime_us / 1e6 + wifi.background_mbit_s / wifi.access_point_mbit_s > 1;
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

MinimumDemand::RequestRates MinimumDemand::get_required_rates(const CountSeries& series,
                                                              Duration time) const {
  const auto next = std::ranges::upper_bound(series, time, {}, &RobotCounts::time);
  const RobotCounts counts = next == series.begin() ? RobotCounts{} : next[-1];
  const double active_hz = counts.active_count * context_.scenario->control.min_rate_hz;
  const double idle_hz = (counts.powered_count - counts.active_count) * min_idle_rate_hz_;
  return context_.scenario->policy.idle_mode == IdleMode::kHold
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
