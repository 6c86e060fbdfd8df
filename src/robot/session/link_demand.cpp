#include "robot/session/link_demand.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

// A shed robot is without a chunk for at most this long at a time, so that it keeps its lease and
// its samples, and returns within the 2 s of P4.
constexpr Duration kMaxShedTime = 1s;
// A smaller observation takes less airtime than the rest of its request.
constexpr double kNegligibleBytes = 256;
// It is reached half a unit above kIdleLevel. Idle robots still yield to a short queue.
constexpr double kVideoTargetFactor = 4;

double count_doublings(Duration from, Duration to) {
  return std::log2(std::max(to_seconds(to) / to_seconds(from), 1.0));
}

// Geometric, with `fraction` limited to the range from 0 to 1.
Duration interpolate_period(Duration from, Duration to, double fraction) {
  return scale_duration(from,
                        std::exp2(std::clamp(fraction, 0.0, 1.0) * count_doublings(from, to)));
}

std::uint32_t to_reduction_percent(double remaining_fraction) {
  return static_cast<std::uint32_t>(std::lround(100 * (1 - remaining_fraction)));
}

}  // namespace

LinkDemand::LinkDemand(const RobotOptions& options)
    : nominal_bytes_(static_cast<double>(options.observation_bytes)),
      min_bytes_(
          static_cast<double>(options.min_observation_bytes.value_or(options.observation_bytes))),
      size_range_(
          std::log2(std::max(nominal_bytes_ / std::max(min_bytes_, kNegligibleBytes), 1.0))),
      horizon_(options.horizon),
      nominal_period_(from_seconds(1 / options.rate_hz)),
      max_active_period_(horizon_ / 2),
      max_idle_period_(horizon_ / 2),
      rate_range_(count_doublings(nominal_period_, max_active_period_)) {}

void LinkDemand::update_limits(const proto::RequestSchedule& schedule, double level) {
  const auto update_period = [&](Duration& period, Duration value) {
    period = value > 0ns ? std::min(value, horizon_) : period;
  };
  update_period(nominal_period_, Duration{schedule.active_period_ns()});
  update_period(max_active_period_, 1ms * schedule.max_active_period_ms());
  // The owner shortens the idle period as delays grow, which would feed a queue that causes them.
  const Duration min_idle_period =
      level > kIdleLevel ? std::min(max_idle_period_, horizon_ / 2) : 0ns;
  update_period(max_idle_period_,
                std::max<Duration>(1ms * schedule.max_idle_period_ms(), min_idle_period));
  max_idle_period_ = std::min(max_idle_period_, std::max(horizon_ / 2, max_active_period_));
  rate_range_ = count_doublings(nominal_period_, max_active_period_);
}

double LinkDemand::get_target_factor(double level) const {
  return has_video_ ? std::pow(kVideoTargetFactor, std::clamp(level - kIdleLevel + 0.5, 0.0, 1.0))
                    : 1;
}

bool LinkDemand::limits_large_requests(double level) const {
  return level > kIdleLevel && level <= get_min_rate_level() &&
         get_observation_budget(level, Activity::kActive, nominal_bytes_) > kLargeRequestBytes;
}

Duration LinkDemand::get_period(double level, Activity activity) const {
  if (level <= 0) {
    return nominal_period_;
  }
  const double excess_level = level - get_shedding_level();
  if (activity == Activity::kIdle) {
    return excess_level > 0
               ? interpolate_period(max_idle_period_, horizon_ + kMaxShedTime, excess_level)
               : interpolate_period(nominal_period_, max_idle_period_, level / kIdleLevel);
  }
  return excess_level > 0
             ? interpolate_period(max_active_period_, horizon_, excess_level - 1)
             : scale_duration(
                   nominal_period_,
                   std::exp2(std::max(std::min(level, get_min_rate_level()) - get_full_rate_level(),
                                      0.0)));
}

std::size_t LinkDemand::get_observation_budget(double level, Activity activity,
                                               double max_bytes) const {
  const double exponent = activity == Activity::kActive ? level - get_full_size_level()
                                                        : level / kIdleLevel * size_range_;
  const double bytes = std::min(nominal_bytes_ * std::exp2(-std::max(exponent, 0.0)), max_bytes);
  return static_cast<std::size_t>(
      std::llround(std::min(std::max({bytes, min_bytes_, 1.0}), nominal_bytes_)));
}

void LinkDemand::fill_report(double level, double max_bytes, proto::LinkReport& report) const {
  const auto bytes =
      static_cast<double>(get_observation_budget(level, Activity::kActive, max_bytes));
  const Duration period = std::max(get_period(level, Activity::kActive), nominal_period_);
  // The values of LinkDegradation count the thresholds below the level.
  const auto thresholds = {0.0, get_full_size_level(), get_full_rate_level(), get_shedding_level()};
  report.set_degradation(static_cast<proto::LinkDegradation>(
      std::ranges::count_if(thresholds, [&](double threshold) { return level > threshold; })));
  report.set_rate_reduction_percent(
      to_reduction_percent(to_seconds(nominal_period_) / to_seconds(period)));
  if (bytes < nominal_bytes_) {
    report.set_degradation(std::max(report.degradation(), proto::LINK_DEGRADATION_ACTIVE_SIZE));
    report.set_size_reduction_percent(to_reduction_percent(bytes / nominal_bytes_));
  }
  if (report.degradation() > proto::LINK_DEGRADATION_IDLE) {
    report.set_nominal_observation_bytes(static_cast<std::uint32_t>(nominal_bytes_));
  }
}

}  // namespace fleetbrain
