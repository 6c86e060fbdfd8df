#include "robot/session/link_demand.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

double compute_log_ratio(Duration longer, Duration shorter) {
  return std::log(std::max(to_seconds(longer) / to_seconds(shorter), 1.0));
}

double compute_size_range(const RobotOptions& options) {
  const std::size_t min_bytes = options.min_observation_bytes.value_or(options.observation_bytes);
  return std::log(static_cast<double>(std::max<std::size_t>(options.observation_bytes, 1)) /
                  static_cast<double>(std::max<std::size_t>(min_bytes, 1)));
}

std::uint32_t to_reduction_percent(double remaining_fraction) {
  return static_cast<std::uint32_t>(std::lround(100 * (1 - remaining_fraction)));
}

}  // namespace

LinkDemand::LinkDemand(const RobotOptions& options)
    : nominal_bytes_(options.observation_bytes),
      size_range_(compute_size_range(options)),
      horizon_(options.horizon),
      nominal_period_(from_seconds(1 / options.rate_hz)),
      max_active_period_(horizon_ / 2),
      max_idle_period_(horizon_ / 2) {}

void LinkDemand::update_limits(const proto::RequestSchedule& schedule) {
  const auto update_period = [&](Duration& period, Duration value) {
    period = value > 0ns ? std::min(value, horizon_) : period;
  };
  update_period(nominal_period_, Duration{schedule.active_period_ns()});
  update_period(max_active_period_, 1ms * schedule.max_active_period_ms());
  update_period(max_idle_period_, 1ms * schedule.max_idle_period_ms());
}

double LinkDemand::get_min_rate_level() const {
  return get_min_size_level() + compute_log_ratio(max_active_period_, nominal_period_);
}

double LinkDemand::get_max_level() const {
  return get_min_size_level() + kSheddingRange + compute_log_ratio(horizon_, nominal_period_);
}

Duration LinkDemand::get_min_period(double level, Activity activity) const {
  if (level <= 0) {
    return 0ns;
  }
  const double min_rate_level = get_min_rate_level();
  double exponent = activity == Activity::kActive
                        ? std::min(level, min_rate_level) - get_min_size_level()
                        : std::min(level / kIdleLevel, 1.0) *
                              compute_log_ratio(max_idle_period_, nominal_period_);
  exponent += std::max(level - min_rate_level - kSheddingRange, 0.0);
  return exponent > 0 ? std::min(scale_duration(nominal_period_, std::exp(exponent)), horizon_)
                      : 0ns;
}

Duration LinkDemand::get_control_period(double level) const {
  return level < kIdleLevel ? std::max(max_idle_period_ / 2, nominal_period_)
                            : std::max(get_min_period(level, Activity::kActive), nominal_period_);
}

std::size_t LinkDemand::get_observation_budget(double level, Activity activity) const {
  const double exponent =
      activity == Activity::kActive ? level - kIdleLevel : level / kIdleLevel * size_range_;
  return static_cast<std::size_t>(std::llround(static_cast<double>(nominal_bytes_) *
                                               std::exp(-std::clamp(exponent, 0.0, size_range_))));
}

double LinkDemand::find_activation_level(double idle_level, Duration transfer_time) const {
  const double size_ratio = std::exp(std::clamp(idle_level / kIdleLevel, 0.0, 1.0) * size_range_);
  const double excess =
      compute_log_ratio(scale_duration(transfer_time, size_ratio), nominal_period_);
  return excess > 0 ? std::max(idle_level, std::min(kIdleLevel + excess, get_min_rate_level()))
                    : idle_level;
}

double LinkDemand::get_size_fraction(double level) const {
  return std::exp(-std::clamp(level - kIdleLevel, 0.0, size_range_));
}

void LinkDemand::fill_report(double level, proto::LinkReport& report) const {
  // The values of LinkDegradation count the thresholds below the level.
  const auto thresholds = {0.0, kIdleLevel, get_min_size_level(), get_min_rate_level()};
  report.set_degradation(static_cast<proto::LinkDegradation>(
      std::ranges::count_if(thresholds, [&](double threshold) { return level > threshold; })));
  const Duration period = std::max(get_min_period(level, Activity::kActive), nominal_period_);
  report.set_rate_reduction_percent(
      to_reduction_percent(to_seconds(nominal_period_) / to_seconds(period)));
  report.set_size_reduction_percent(to_reduction_percent(get_size_fraction(level)));
  if (report.degradation() > proto::LINK_DEGRADATION_IDLE) {
    report.set_nominal_observation_bytes(static_cast<std::uint32_t>(nominal_bytes_));
  }
}

}  // namespace fleetbrain
