#include "brain/scheduler/phase_plan.h"

#include <algorithm>
#include <cmath>

namespace fleetbrain {
namespace {

double wrap_phase(double phase) { return phase - std::floor(phase); }

}  // namespace

void PhasePlan::set_period(BrainTime now, Duration period) {
  if (period != period_) {
    origin_ = now - scale_duration(period, get_phase(now));
    period_ = period;
  }
}

double PhasePlan::get_phase(BrainTime time) const {
  return wrap_phase(to_seconds((time - origin_) % period_) / to_seconds(period_));
}

Duration PhasePlan::compute_time_to_phase(BrainTime time, double phase) const {
  return scale_duration(period_, wrap_phase(phase - get_phase(time)));
}

void spread_phases(std::vector<RobotService*>& robots) {
  std::ranges::stable_sort(robots, {},
                           [](const RobotService* robot) { return robot->timing.phase; });
  const double spacing = 1 / static_cast<double>(std::max<std::size_t>(robots.size(), 1));
  double offset = 0;
  for (std::size_t index = 0; index < robots.size(); ++index) {
    offset += (robots[index]->timing.phase - static_cast<double>(index) * spacing) * spacing;
  }
  for (std::size_t index = 0; index < robots.size(); ++index) {
    robots[index]->timing.phase = wrap_phase(offset + static_cast<double>(index) * spacing);
  }
}

}  // namespace fleetbrain
