#include "brain/scheduler/admission.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <numeric>

#include "brain/scheduler/shedding.h"

namespace fleetbrain {
namespace {

// Robots are shed above kMaxUtilization, and a part of them is readmitted only up to this, so that
// changes of activity and noise in the measured capacity rarely change the shed subset.
constexpr double kReadmitUtilization = 0.9;
// The shed limit for the first horizon of an overload, during which running chunks cover refusals.
// By then moves, or a corrected capacity, have often ended it.
constexpr double kBriefShedUtilization = 1.25;
// After a scene change the arm holds still until its next chunk, which smaller batches deliver
// sooner. Against the idle rate, a scene change therefore counts as this many requests.
constexpr double kSceneChangeWeight = 4;
constexpr double kSceneChangeWindowSeconds = 4;
// Below this load, the error of a new estimate of the capacity can explain the excess.
constexpr double kMinEvictionLoad = 1.3;
// At a lower load wake-ups dominate a request's time, so a driver underestimates its capacity.
constexpr double kMinMeasuredDriverLoad = 0.5;
constexpr double kMinFirstRetryFraction = 0.1;  // Of DriverLimits::kMaxShedRetryTime.

// Fibonacci hashing gives each robot a fixed position in [0, 1).
double hash_to_fraction(RobotKey key) {
  return std::ldexp(static_cast<double>(key * 0x9E3779B97F4A7C15), -64);
}

bool is_served(const RobotService* robot) { return robot->state == ServiceState::kServed; }

std::size_t count_computed_robots(const std::vector<RobotService*>& robots) {
  return std::ranges::count(robots, false,
                            [](const RobotService* robot) { return robot->demand.is_held; });
}

}  // namespace

double Admission::compute_budget_hz(double utilization) const {
  return capacity_hz_ > 0 ? utilization * capacity_hz_ : std::numeric_limits<double>::infinity();
}

double Admission::compute_shed_limit_hz(BrainTime now) const {
  const bool is_sustained = overload_time_ && now - *overload_time_ >= control_.horizon;
  return compute_budget_hz(is_sustained ? kMaxUtilization : kBriefShedUtilization);
}

bool Admission::can_admit(BrainTime now, const RobotService& robot, bool is_new,
                          ShedRank previous_rank, double min_demand_hz) const {
  const ShedRank rank = robot.demand.shed_rank;
  // A driver drops an excess, and robots without a reply send more. So a robot displaces only those
  // of lower ranks. Free capacity goes to the next request, not to a robot that may have left.
  if (is_driver_loaded()) {
    const double limit_hz = std::accumulate(
        rank_demands_hz_.begin(), rank_demands_hz_.begin() + static_cast<int>(rank),
        compute_budget_hz(rank == ShedRank::kTask ? kMaxUtilization : kTargetUtilization));
    // As in SheddingPlan, one robot is served whatever the limit is.
    return !robot.layout.is_excluded && (min_demand_hz <= limit_hz || served_min_demand_hz_ == 0);
  }
  // A robot that becomes active is served above the limit; update_plan sheds idle ones for it.
  return rank > previous_rank || (is_new && degradation_ < proto::DEGRADATION_SHEDDING &&
                                  min_demand_hz <= compute_shed_limit_hz(now));
}

void Admission::record_request(BrainTime now, const RobotDemand& demand, RobotService& robot) {
  const bool is_new = robot.state == ServiceState::kAbsent;
  const ShedRank previous_rank = is_new ? ShedRank::kIdle : robot.demand.shed_rank;
  robot.last_request_time = now;
  robot.demand = demand;
  if (demand.shed_rank == ShedRank::kTask) {
    robot.layout.task_hash = demand.layout_hash;
  }
  if (is_new) {
    robots_.push_back(&robot);
    robot.state = ServiceState::kShed;
    robot.state_time = now;
    robot.timing = {};
    robot.layout.is_excluded = false;
    reservation_end_times_.erase(robot.key);
    absent_task_times_.erase(robot.key);
  }
  if (is_served(&robot)) {
    return;
  }
  const double min_demand_hz = served_min_demand_hz_ + min_rates_.get_demand_hz(robot);
  if (demand.is_held || can_admit(now, robot, is_new, previous_rank, min_demand_hz)) {
    robot.state = ServiceState::kServed;
    robot.state_time = now;
    served_min_demand_hz_ = min_demand_hz;
  }
}

// Robots that arrive together would otherwise return together, and each time cause a backlog.
Duration Admission::schedule_retry(BrainTime now, const DriverLimits& limits,
                                   RobotService& robot) const {
  if (!is_driver_loaded() || robot.state_time != now) {
    return limits.shed_retry_time;
  }
  const Duration retry_time =
      scale_duration(DriverLimits::kMaxShedRetryTime,
                     std::lerp(kMinFirstRetryFraction, 1.0, hash_to_fraction(robot.key)));
  robot.timing.due_time = now + retry_time;
  return retry_time;
}

void Admission::record_speed_change(BrainTime now) {
  eviction_load_ = get_load();
  eviction_end_time_ = now + control_.horizon;
}

std::size_t Admission::count_task_robots() const {
  return absent_task_times_.size() +
         std::ranges::count(robots_, ShedRank::kTask,
                            [](const RobotService* robot) { return robot->demand.shed_rank; });
}

bool Admission::is_evicting(BrainTime now) const {
  return now < eviction_end_time_ && eviction_load_ > kMinEvictionLoad;
}

bool Admission::should_evict(BrainTime now, const RobotService& robot) const {
  // A stable subset of twice the excess leaves, because those that stay also get longer batches.
  return is_evicting(now) && robot.demand.is_working() &&
         hash_to_fraction(robot.key) * eviction_load_ >= 2 - eviction_load_;
}

void Admission::record_eviction(BrainTime now, RobotService& robot) const {
  if (robot.departure_time < now - control_.horizon) {
    robot.departure_time = now + robot.demand.get_move_time();
  }
}

void Admission::exclude_pause(Duration duration) {
  for (RobotService* robot : robots_) {
    robot->last_request_time += std::min(duration, from_seconds(1 / rates_.active_hz));
  }
}

void Admission::update_plan(BrainTime now, const WorkerPool& workers, Duration hold_time) {
  capacity_hz_ = workers.compute_capacity_hz(now);
  max_robot_count_ = workers.get_max_robot_count(now);
  if (degradation_ >= proto::DEGRADATION_SHEDDING) {
    capacity_hz_ = std::min(capacity_hz_, workers.get_driver_limits().get_request_capacity_hz());
  }
  scene_change_count_ *= std::exp(-to_seconds(std::max(now - std::exchange(plan_time_, now), 0ns)) /
                                  kSceneChangeWindowSeconds);
  remove_absent_robots(now, workers.get_driver_limits().shed_retry_time);
  update_min_rates(workers, hold_time);
  const std::size_t worker_count = std::max<std::size_t>(workers.count_usable_workers(now), 1);
  // A request can wait for one cycle of the layouts, and its successor ends one cycle after it.
  layouts_ = select_layouts(now, robots_, workers, worker_count,
                            (control_.horizon - mean_round_trip_) / 2);
  update_shedding(now);
  served_robots_.clear();
  std::ranges::copy_if(robots_, std::back_inserter(served_robots_), is_served);
  served_min_demand_hz_ = compute_demand_hz(served_robots_, min_rates_);
  demand_hz_ = compute_demand_hz(robots_, {control_.rate_hz, min_rates_.idle_hz});
  rank_demands_hz_.clear();
  const DriverLimits& limits = workers.get_driver_limits();
  const bool is_driver_the_limit = capacity_hz_ >= limits.get_request_capacity_hz() &&
                                   demand_hz_ >= kMinMeasuredDriverLoad * limits.capacity_hz;
  // A read_delay says that the packet rate is high, so a surge would soon reach the limit.
  if ((is_driver_the_limit || limits.read_delay > 0ns) && max_robot_count_ == SIZE_MAX) {
    rank_demands_hz_.resize(static_cast<std::size_t>(ShedRank::kTask) + 1);
    for (const RobotService* robot : served_robots_) {
      rank_demands_hz_[static_cast<std::size_t>(robot->demand.shed_rank)] +=
          min_rates_.get_demand_hz(*robot);
    }
  }
  eviction_load_ = std::max(eviction_load_, get_load());
  const auto compute_capacity_hz = [&](double rate_hz) {
    return capacity_hz_ > 0 ? workers.compute_capacity_hz(now, rate_hz) : compute_budget_hz(1);
  };
  // Workers share no backlog if each robot is bound to one, or if they are not the limit.
  const bool is_pooled = !workers.has_affinity() &&
                         capacity_hz_ < workers.get_driver_limits().get_request_capacity_hz();
  rates_ = plan_rates(served_robots_, compute_capacity_hz, min_rates_, max_rates_,
                      kSceneChangeWeight * scene_change_count_ / kSceneChangeWindowSeconds,
                      compute_active_utilization(is_pooled ? worker_count : 1));
  rates_.refresh_hz = compute_refresh_hz(control_, robots_.size(),
                                         workers.get_driver_limits().get_request_capacity_hz());
  degradation_ = classify_degradation();
}

// A robot is absent once its next request is overdue by two active periods. An evicted one has
// probably moved, and its demand would lower the rates and lengthen the batches of the others.
void Admission::remove_absent_robots(BrainTime now, Duration shed_retry_time) {
  const Duration active_period = from_seconds(1 / rates_.active_hz);
  std::erase_if(robots_, [&](RobotService* robot) {
    // A readmitted robot sends nothing until its retry_after has elapsed.
    const bool is_suspended = !is_served(robot) || robot->last_request_time < robot->state_time;
    const double rate_hz =
        std::min(rates_.get_offered_hz(robot->demand), robot->demand.max_rate_hz);
    const BrainTime request_time =
        std::max(robot->timing.due_time,
                 robot->last_request_time +
                     std::max(from_seconds(1 / rate_hz), is_suspended ? shed_retry_time : 0ns));
    if (now <= request_time + 2 * active_period &&
        robot->last_request_time >= robot->departure_time) {
      return false;
    }
    if (robot->demand.shed_rank == ShedRank::kTask) {
      absent_task_times_[robot->key] = robot->last_request_time;
    }
    robot->state = ServiceState::kAbsent;
    return true;
  });
  std::erase_if(absent_task_times_,
                [&](const auto& entry) { return now > entry.second + control_.horizon; });
}

void Admission::update_min_rates(const WorkerPool& workers, Duration hold_time) {
  CoverageTimes mean{control_.horizon, hold_time, hold_time};
  const std::int64_t robot_count = std::ssize(robots_);
  for (const RobotService* robot : robots_) {
    mean.horizon -=
        (control_.horizon - std::min(robot->chunk_horizon, control_.horizon)) / robot_count;
    mean.min_delay += robot->demand.round_trip / robot_count;
    mean.delay += robot->demand.margin / robot_count;
  }
  mean_round_trip_ = mean.min_delay - hold_time;
  // A robot has one computation at a time.
  const auto limit_rates = [&](RequestRates rates, std::size_t batch_size) {
    const double max_hz = 1 / to_seconds(workers.get_cost_model().predict_time(batch_size) + 1ns);
    return RequestRates{std::min(rates.active_hz, max_hz), std::min(rates.idle_hz, max_hz),
                        rates.held_hz};
  };
  mean.delay += workers.get_cost_model().predict_upper_time(workers.get_max_batch_size(), 3) -
                workers.get_cost_model().predict_time(workers.get_max_batch_size());
  min_rates_ = limit_rates(compute_min_rates(control_, mean), workers.get_max_batch_size());
  max_rates_ = limit_rates(get_nominal_rates(control_), 1);
  update_covering_rates(workers,
                        limit_rates(get_nominal_rates(control_), workers.get_max_batch_size()));
}

// In overload a request can take one batch later than its due time, so the period of a short chunk
// leaves one batch interval. The mean of the working robots applies to the next robot that works.
void Admission::update_covering_rates(const WorkerPool& workers, const RequestRates& limits) {
  const Duration batch_interval =
      workers.get_cost_model().predict_likely_time(workers.get_max_batch_size()) /
      static_cast<std::int64_t>(workers.get_worker_count());
  double excess_hz = 0;
  int working_count = 0;
  for (RobotService* robot : robots_) {
    robot->covering_hz =
        robot->short_chunk_duration == Duration::max()
            ? 0
            : std::min(1 / to_seconds(std::max(robot->short_chunk_duration - batch_interval, 1ns)),
                       limits.get_offered_hz(robot->demand));
    if (robot->demand.is_working() && robot->chunk_horizon != Duration::max()) {
      excess_hz += std::max(robot->covering_hz - min_rates_.active_hz, 0.0);
      ++working_count;
    }
  }
  task_min_rate_hz_ = min_rates_.active_hz + excess_hz / std::max(working_count, 1);
}

void Admission::limit_robot_count(BrainTime now, std::vector<RobotService*>& candidates) const {
  if (candidates.size() <= max_robot_count_) {
    return;
  }
  std::ranges::stable_sort(candidates, std::greater{}, [](const RobotService* robot) {
    return std::tuple(robot->demand.is_held, robot->demand.shed_rank, is_served(robot));
  });
  const std::size_t kept_count =
      max_robot_count_ + (candidates.size() - count_computed_robots(candidates));
  for (; candidates.size() > kept_count; candidates.pop_back()) {
    if (std::exchange(candidates.back()->state, ServiceState::kShed) != ServiceState::kShed) {
      candidates.back()->state_time = now;
    }
  }
}

void Admission::update_shedding(BrainTime now) {
  std::vector<RobotService*> candidates;
  candidates.reserve(robots_.size());
  for (RobotService* robot : robots_) {
    if (robot->demand.is_held || !robot->layout.is_excluded) {
      candidates.push_back(robot);
    } else if (std::exchange(robot->state, ServiceState::kShed) != ServiceState::kShed) {
      robot->state_time = now;
    }
  }
  limit_robot_count(now, candidates);
  const double min_demand_hz = compute_demand_hz(candidates, min_rates_);
  const bool is_overloaded = min_demand_hz > compute_budget_hz(kMaxUtilization);
  overload_time_ = is_overloaded ? std::optional(overload_time_.value_or(now)) : std::nullopt;
  const double shed_limit_hz = compute_shed_limit_hz(now);
  if (min_demand_hz <= shed_limit_hz && std::ranges::all_of(candidates, is_served)) {
    return;
  }
  const bool can_readmit_all = min_demand_hz <= compute_budget_hz(kTargetUtilization);
  // can_admit does all but the exchanges between sites. In a large fleet a SheddingPlan would stop
  // the core for milliseconds.
  if (is_driver_loaded() && !can_readmit_all && served_min_demand_hz_ <= shed_limit_hz &&
      std::ranges::adjacent_find(candidates, std::not_equal_to{}, &RobotService::site_id) ==
          candidates.end()) {
    return;
  }
  SheddingPlan plan(now, candidates, min_rates_);
  if (can_readmit_all || !is_driver_loaded()) {
    plan.readmit_robots(can_readmit_all ? shed_limit_hz : compute_budget_hz(kReadmitUtilization));
  }
  // Under can_admit, a site that arrives late gets its fraction only by these exchanges.
  while (plan.exchange_robots(is_driver_loaded() ? ShedRank::kTask : ShedRank::kIdle) &&
         is_driver_loaded()) {
  }
  plan.shed_robots(shed_limit_hz);
}

proto::Degradation Admission::classify_degradation() const {
  if (served_robots_.size() < robots_.size()) {
    const bool is_active_shed = std::ranges::any_of(robots_, [](const RobotService* robot) {
      return !is_served(robot) && robot->demand.shed_rank != ShedRank::kIdle;
    });
    return is_active_shed ? proto::DEGRADATION_ACTIVE_SHEDDING : proto::DEGRADATION_SHEDDING;
  }
  if (rates_.active_hz < max_rates_.active_hz) {
    return proto::DEGRADATION_ACTIVE_RATE;
  }
  return rates_.idle_hz < max_rates_.idle_hz ? proto::DEGRADATION_IDLE_RATE
                                             : proto::DEGRADATION_NONE;
}

bool Admission::reserve_capacity(BrainTime now, const RobotService& robot) {
  std::erase_if(reservation_end_times_, [&](const auto& reservation) {
    return reservation.first == robot.key || reservation.second <= now;
  });
  const auto robot_count = static_cast<double>(reservation_end_times_.size() + 1);
  const bool has_slot =
      max_robot_count_ == SIZE_MAX ||
      count_computed_robots(served_robots_) + reservation_end_times_.size() < max_robot_count_;
  const bool has_capacity = has_slot && !is_evicting(now) &&
                            degradation_ < proto::DEGRADATION_SHEDDING &&
                            !layouts_.would_exclude(robot) &&
                            served_min_demand_hz_ + robot_count * task_min_rate_hz_ <=
                                compute_budget_hz(kTargetUtilization);
  if (has_capacity) {
    reservation_end_times_[robot.key] = now + control_.horizon;
  }
  return has_capacity;
}

}  // namespace fleetbrain
