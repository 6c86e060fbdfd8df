#include "brain/scheduler/admission.h"

#include <algorithm>
#include <cmath>

#include "brain/scheduler/shedding.h"

namespace fleetbrain {
namespace {

// The remaining capacity drains the backlog that jitter and stalls leave.
constexpr double kTargetUtilization = 0.965;
// Robots are readmitted up to the first utilization and shed above the second, so that noise in the
// measured capacity does not change the shed subset.
constexpr double kAdmitUtilization = 0.945;
constexpr double kShedUtilization = 0.99;
// For one horizon, the running chunks cover the refusals that this much overload causes. By then
// moves, or a corrected capacity, have often removed it.
constexpr double kBriefShedUtilization = 1.25;
// A saturated brain takes a robot only from an owner whose load is higher by this factor, so that
// fleet-wide overload causes no handovers.
constexpr double kSaturatedMoveRatio = 1.3;
constexpr int kAbsentPeriodCount = 3;
constexpr int kMaxExchangeCount = 4;

}  // namespace

Admission::Admission(BrainTime now, const ControlConfig& control)
    : control_(control),
      phase_plan_(now, from_seconds(1 / control.rate_hz)),
      next_move_time_(now) {}

double Admission::compute_load(std::size_t robot_count) const {
  return capacity_hz_ > 0 ? static_cast<double>(robot_count) * control_.rate_hz / capacity_hz_ : 0;
}

std::size_t Admission::compute_served_limit(double utilization) const {
  if (capacity_hz_ <= 0) {
    return SIZE_MAX;
  }
  return std::max<std::size_t>(
      1, static_cast<std::size_t>(utilization * capacity_hz_ / control_.min_rate_hz));
}

std::size_t Admission::compute_shed_limit(BrainTime now) const {
  const bool is_sustained = overload_time_ && now - *overload_time_ >= control_.horizon;
  return compute_served_limit(is_sustained ? kShedUtilization : kBriefShedUtilization);
}

void Admission::record_request(BrainTime now, BrainTime observation_time, bool has_task,
                               RobotService& robot) {
  robot.last_request_time = now;
  robot.has_task = has_task;
  if (robot.state != ServiceState::kAbsent) {
    return;
  }
  // A robot with a task is admitted above the limit; the next plan sheds an idle one for it.
  const bool is_admitted = has_task || served_count_ < compute_shed_limit(now);
  robot.state = is_admitted ? ServiceState::kServed : ServiceState::kShed;
  robot.state_time = now;
  robot.phase = phase_plan_.get_phase(observation_time);
  robot.is_asked_to_move = false;
  robots_.push_back(&robot);
  served_count_ += is_admitted ? 1 : 0;
  has_membership_changed_ = true;
  reservations_.erase(robot.key);
}

void Admission::exclude_pause(Duration duration) {
  for (RobotService* robot : robots_) {
    robot->last_request_time += std::min(duration, phase_plan_.get_period());
  }
}

void Admission::update_plan(BrainTime now, double capacity_hz) {
  capacity_hz_ = capacity_hz;
  std::erase_if(reservations_, [&](const auto& entry) { return entry.second <= now; });
  remove_absent_robots(now);
  update_shedding(now);
  update_period(now);
  ask_robots_to_move(now);
  if (std::exchange(has_membership_changed_, false)) {
    std::vector<RobotService*> served_robots;
    std::ranges::copy_if(robots_, std::back_inserter(served_robots), [](const RobotService* robot) {
      return robot->state == ServiceState::kServed;
    });
    spread_phases(served_robots);
  }
}

void Admission::remove_absent_robots(BrainTime now) {
  const Duration timeout = phase_plan_.get_period() * kAbsentPeriodCount;
  std::erase_if(robots_, [&](RobotService* robot) {
    const bool is_served = robot->state == ServiceState::kServed;
    // A readmitted robot is still waiting for its retry time.
    const bool may_be_waiting = !is_served || robot->last_request_time < robot->state_time;
    if (now - robot->last_request_time <= timeout + (may_be_waiting ? kShedRetryTime : 0s)) {
      return false;
    }
    served_count_ -= is_served ? 1 : 0;
    robot->state = ServiceState::kAbsent;
    has_membership_changed_ = true;
    return true;
  });
}

void Admission::update_shedding(BrainTime now) {
  const bool is_overloaded = robots_.size() > compute_served_limit(kShedUtilization);
  overload_time_ = is_overloaded ? std::optional(overload_time_.value_or(now)) : std::nullopt;
  const std::size_t shed_limit = compute_shed_limit(now);
  if (served_count_ == robots_.size() && served_count_ <= shed_limit) {
    return;
  }
  const std::size_t admit_limit = std::min(robots_.size(), compute_served_limit(kAdmitUtilization));
  const std::size_t served_count = std::clamp(served_count_, admit_limit, shed_limit);
  has_membership_changed_ |= served_count != served_count_;
  served_count_ = served_count;
  SheddingPlan plan(now, robots_);
  plan.set_served_count(served_count_);
  for (int count = 0; count < kMaxExchangeCount && plan.exchange_robots(); ++count) {
    has_membership_changed_ = true;
  }
}

void Admission::update_period(BrainTime now) {
  const double load = compute_load(served_count_);
  const double rate_hz =
      load > kTargetUtilization ? control_.rate_hz * kTargetUtilization / load : control_.rate_hz;
  phase_plan_.set_period(now, from_seconds(1 / std::max(rate_hz, control_.min_rate_hz)));
}

// Asks as many robots as are in excess, and waits for those that leave to be noticed as absent.
void Admission::ask_robots_to_move(BrainTime now) {
  if (get_load() <= 1 || now < next_move_time_) {
    return;
  }
  next_move_time_ = now + phase_plan_.get_period() * (kAbsentPeriodCount + 2);
  const double excess_fraction = 1 - kTargetUtilization / get_load();
  const auto count =
      static_cast<std::size_t>(excess_fraction * static_cast<double>(robots_.size()));
  for (std::size_t index = 0; index < count; ++index) {
    robots_[next_move_index_++ % robots_.size()]->is_asked_to_move = true;
  }
}

double Admission::get_reported_load(const RobotService& robot) const {
  return std::max(get_load(), robot.state == ServiceState::kShed ? get_max_served_load() : 0);
}

bool Admission::has_capacity() const {
  return compute_load(robots_.size() + reservations_.size() + 1) <= kTargetUtilization;
}

bool Admission::reserve_capacity(BrainTime now, RobotKey robot_key, double owner_load) {
  if (!reservations_.contains(robot_key)) {
    const double load = compute_load(robots_.size() + reservations_.size() + 1);
    const bool avoids_shedding = load <= kAdmitUtilization * get_max_served_load() &&
                                 owner_load > kShedUtilization * get_max_served_load();
    if (!avoids_shedding && load * (has_capacity() ? 1 : kSaturatedMoveRatio) >= owner_load) {
      return false;
    }
    reservations_[robot_key] = now + phase_plan_.get_period() * kAbsentPeriodCount;
  }
  return true;
}

}  // namespace fleetbrain
