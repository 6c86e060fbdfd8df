#include "brain/scheduler/request_planner.h"

#include "brain/scheduler/phase_spreading.h"
#include "protocol/recovery_limit.h"

namespace fleetbrain {
namespace {

// The inverse of the newest request's weight in a robot's mean uplink jitter.
constexpr int kJitterSampleCount = 8;
// An invited request leaves this many mean jitters early, which covers 99% of an exponential tail.
constexpr double kGuardJitterCount = 5;
constexpr Duration kTimerSlack = 1ms;
// More requests than a robot can send within a horizon.
constexpr std::uint64_t kMaxLaterCount = 1 << 16;
// A robot's coverage is short once it leaves fewer hold times: for a retry and a failover.
constexpr double kReservedHoldCount = 3;
// An invitation costs a packet, so it must shorten the wait by this fraction of the horizon.
constexpr double kMinInvitationGain = 0.04;
// Standard deviations of the batch time in an announced hold time.
constexpr double kHoldDeviationCount = 3;
// The same for the time that requests are invited to, so that a worker rarely waits for them.
constexpr double kEarlyDeviationCount = -1;
// Of the batch interval. Workers that start small batches together leave a long gap after them.
// With several workers the fraction rises to 1 with their utilization.
constexpr double kMinStaggerFraction = 0.8;
// Of the batch interval: the time by which further requests may lengthen a planned batch. Beyond
// it, they delay the other requests by more than they would wait for the next worker.
constexpr double kBatchExtensionFraction = 0.25;
// The fraction of a phase error that one request corrects, and its bound as a fraction of a period.
constexpr double kPhaseGain = 0.5;
constexpr double kMaxPhaseStepFraction = 0.1;
// Of an excess hold time. At the nominal rate and without a backlog, the rest would
// cost rate and shorten no queue.
constexpr double kNominalPostponedFraction = 0.4;
// Of the coverage that two turnarounds leave. Two consecutive batches can wait, and both can
// overrun.
constexpr double kLateRequestFraction = 1.0 / 3;
// Of the same coverage: the age at which a queued request is renewed.
constexpr double kMaxAgeFraction = 0.25;
// Of the batch interval, or of that coverage if it is less: how long a worker waits for a renewal.
constexpr double kRenewalFraction = 0.05;

}  // namespace

void RequestPlanner::update_plan(BrainTime now) {
  const std::vector<RobotService*>& robots = admission_.get_served_robots();
  const CostModel& cost_model = workers_.get_cost_model();
  const auto worker_count =
      static_cast<std::int64_t>(std::max<std::size_t>(workers_.count_usable_workers(now), 1));
  const double demand_hz = compute_demand_hz(robots, admission_.get_rates());
  // 1 if batches of `size` need kTargetUtilization of the workers' time.
  const auto compute_load = [&](std::size_t size) {
    return demand_hz * to_seconds(cost_model.predict_time(size) / worker_count) /
           (kTargetUtilization * static_cast<double>(size));
  };
  const std::size_t max_size = workers_.get_max_batch_size();
  for (batch_size_ = 1; batch_size_ < max_size && compute_load(batch_size_) > 1;) {
    ++batch_size_;
  }
  // After a backlog, larger batches would persist, because their robots return together.
  const bool is_limited =
      cost_model.has_samples() && compute_load(batch_size_) <= 1 &&
      std::ranges::any_of(robots, &RobotDemand::is_working, &RobotService::demand);
  size_limit_ = is_limited ? std::max(batch_size_, workers_.find_batch_size(from_seconds(
                                                       1 / admission_.get_rates().active_hz)))
                           : SIZE_MAX;
  batch_time_ = cost_model.predict_time(batch_size_);
  batch_interval_ = workers_.has_affinity() ? batch_time_ : batch_time_ / worker_count;
  const Duration extended_time =
      batch_time_ + scale_duration(batch_interval_, kBatchExtensionFraction);
  for (extended_size_ = batch_size_;
       extended_size_ < max_size && cost_model.predict_time(extended_size_ + 1) <= extended_time;) {
    ++extended_size_;
  }
  const std::int64_t computed_count = std::ranges::count(
      robots, false, [](const RobotService* robot) { return robot->demand.is_held; });
  wait_time_ = computed_count > worker_count ? batch_interval_ : 0ns;
  stagger_time_ = scale_duration(
      std::min(wait_time_, cost_model.predict_time(1)),
      std::clamp(worker_count > 1 ? compute_load(batch_size_) : 0, kMinStaggerFraction, 1.0));
  likely_batch_time_ = cost_model.predict_likely_time(batch_size_ + 1) + kTimerSlack;
  late_batch_time_ = cost_model.predict_upper_time(batch_size_, kHoldDeviationCount);
  spare_coverage_ =
      admission_.get_control().horizon - 2 * batch_time_ - admission_.get_mean_round_trip();
  late_request_timeout_ = spare_coverage_ < batch_interval_
                              ? scale_duration(std::max(spare_coverage_, 0ns), kLateRequestFraction)
                              : 0ns;

  Duration total_wait{};
  is_inviting_ = false;
  for (const RobotService* robot : robots) {
    const bool is_invited = needs_invitation(*robot);
    is_inviting_ |= is_invited;
    total_wait += is_invited ? get_guard_time(*robot) : wait_time_;
  }
  planned_hold_time_ = batch_time_ + total_wait / std::max<std::int64_t>(std::ssize(robots), 1);
  newcomer_hold_time_ =
      planned_hold_time_ + (computed_count == worker_count ? batch_interval_ : 0ns);
  next_invitation_time_ =
      is_inviting_ ? std::min(next_invitation_time_, now + 3 * batch_interval_) : BrainTime::max();
  const RequestRates rates = get_nominal_rates(admission_.get_control());
  spread_phases(now, rates.active_hz);
  if (rates.idle_hz != rates.active_hz) {
    spread_phases(now, rates.idle_hz);
  }
}

// Lower rates change with each plan, and so have no phases. A robot with short coverage cannot
// afford a later request.
void RequestPlanner::spread_phases(BrainTime now, double rate_hz) {
  candidates_.clear();
  for (RobotService* robot : admission_.get_served_robots()) {
    if (admission_.get_rates().get_demand_hz(*robot) == rate_hz &&
        robot->timing.due_time != BrainTime::min() &&
        robot->timing.due_time + get_reserved_time() < robot->timing.coverage_deadline) {
      candidates_.push_back(robot);
    }
  }
  compute_phase_errors(now, candidates_, from_seconds(1 / rate_hz));
}

// One large batch would leave small ones to the other workers, whose low throughput then makes the
// next large one. So the workers share a backlog, with a share left for the next round.
// Once a coverage is short, throughput matters more.
std::size_t RequestPlanner::choose_batch_size(BrainTime now) const {
  const RequestQueue::Entries& entries = queue_.get_entries();
  const std::size_t worker_count = workers_.get_worker_count();
  if (is_inviting_ || worker_count == 1 || workers_.has_affinity() ||
      entries.size() <= extended_size_) {
    return get_size_limit();
  }
  const std::size_t size = extended_size_ + (entries.size() - extended_size_) / (worker_count + 1);
  const auto has_short_coverage = [&](const auto& entry) {
    return entry.second.context.get_coverage_deadline() < now + get_reserved_time();
  };
  return size >= get_size_limit() || std::ranges::any_of(entries, has_short_coverage)
             ? get_size_limit()
             : size;
}

Duration RequestPlanner::get_reserved_time() const {
  return scale_duration(planned_hold_time_, kReservedHoldCount);
}

Duration RequestPlanner::get_nominal_period(const RobotService& robot) const {
  return from_seconds(1 / get_nominal_rates(admission_.get_control()).get_offered_hz(robot.demand));
}

Duration RequestPlanner::get_covering_period(const RobotService& robot) const {
  const Duration horizon = std::min(robot.chunk_horizon, admission_.get_control().horizon);
  return std::max(horizon - planned_hold_time_ - get_guard_time(robot) - robot.demand.margin,
                  horizon / 2);
}

// The rates suit the mean robot. One with a longer delay or shorter chunks needs a shorter period.
Duration RequestPlanner::get_period(const RobotService& robot) const {
  const ControlConfig& control = admission_.get_control();
  const double rate_hz = admission_.get_rates().get_offered_hz(robot);
  const Duration horizon = std::min(robot.chunk_horizon, control.horizon);
  const Duration max_period =
      rate_hz >= admission_.get_rates().held_hz && !control.min_idle_rate_hz
          ? compute_safe_period(horizon, planned_hold_time_ + robot.demand.margin)
          : get_covering_period(robot);
  // P4's limit can count from the previous request. A held chunk costs no computation, so its
  // period leaves time for a failover and two more turnarounds.
  const Duration max_held_period = std::max(
      kRecoveryTimeLimit - 5 * (planned_hold_time_ + robot.demand.margin), kMaxFailoverTime / 2);
  const Duration period = robot.demand.is_held ? std::min(max_period, max_held_period) : max_period;
  return std::min(from_seconds(1 / rate_hz), std::max(period, get_nominal_period(robot)));
}

// A request that precedes the reply to its predecessor ages by the batch time's jitter. One that
// follows the reply takes a round trip, and waits for the next worker.
bool RequestPlanner::awaits_replies(const RobotService& robot) const {
  return !robot.demand.is_held &&
         wait_time_ + robot.demand.round_trip <= late_batch_time_ - batch_time_ &&
         likely_batch_time_ >= get_period(robot);
}

Duration RequestPlanner::get_guard_time(const RobotService& robot) const {
  return scale_duration(robot.timing.uplink_jitter, kGuardJitterCount) +
         robot.timing.reassembly_time + workers_.get_driver_limits().read_delay + kTimerSlack;
}

bool RequestPlanner::needs_invitation(const RobotService& robot) const {
  return wait_time_ - get_lead_time(robot) >
             scale_duration(admission_.get_control().horizon, kMinInvitationGain) &&
         !robot.demand.is_held && !admission_.get_rates().is_link_limited(robot) &&
         !workers_.has_affinity() && !awaits_replies(robot);
}

BrainTime RequestPlanner::get_order_time(BrainTime time, const RobotService& robot) const {
  const BrainTime urgent_time = robot.timing.coverage_deadline - get_reserved_time();
  return std::min(urgent_time, time + (robot.demand.is_active ? 0ns : batch_interval_));
}

BrainTime RequestPlanner::get_critical_order_time(BrainTime now) const {
  return now + batch_interval_ + late_batch_time_ - get_reserved_time();
}

BrainTime RequestPlanner::record_request(const RequestContext& request, RobotService& robot) {
  RobotTiming& timing = robot.timing;
  const auto add_sample = [&](Duration& mean, Duration sample) {
    mean +=
        (std::min(sample, batch_interval_ + request.margin + 2 * mean) - mean) / kJitterSampleCount;
  };
  add_sample(timing.uplink_jitter, request.first_packet_time - request.origin_time);
  add_sample(timing.reassembly_time, request.arrival_time - request.first_packet_time);
  std::erase(awaited_robots_, robot.key);

  timing.sequence = request.sequence;
  timing.source = request.source;
  timing.extra_reply_count = request.extra_reply_count;
  timing.invitation_count = 0;
  timing.coverage_deadline = request.get_coverage_deadline();
  // Replies pace a robot that awaits them, so after a fast batch it need not wait for the mean.
  const Duration period = awaits_replies(robot) ? get_nominal_period(robot) : get_period(robot);
  // At the nominal rate, a request that is slightly early or late does not shift the later ones.
  const Duration tolerance = std::min(batch_interval_ + request.margin, period) / 2;
  const bool is_on_schedule = admission_.is_rate_nominal(robot.demand) &&
                              timing.due_time >= request.origin_time - tolerance &&
                              timing.due_time <= request.origin_time + tolerance;
  timing.due_time = (is_on_schedule ? timing.due_time : request.origin_time) + period;
  return std::min(get_order_time(request.arrival_time, robot),
                  request.get_deadline() - planned_hold_time_);
}

void RequestPlanner::record_dispatch(BrainTime now, const RequestContext& request,
                                     std::size_t batch_size, RobotService& robot) const {
  RobotTiming& timing = robot.timing;
  timing.finish_time =
      now + workers_.get_cost_model().predict_upper_time(batch_size, kEarlyDeviationCount);
  timing.coverage_deadline = request.get_coverage_deadline() + request.horizon - request.coverage;
  // A hold time that the plan and its jitter do not explain postpones the robot's next request,
  // which spreads requests out.
  const Duration hold_time = timing.finish_time - request.arrival_time;
  if (!needs_invitation(robot)) {
    const Duration excess =
        std::clamp(hold_time - batch_time_ - batch_interval_, 0ns, get_period(robot));
    const bool is_spread = admission_.is_rate_nominal(robot.demand) &&
                           queue_.get_entries().size() < workers_.get_max_batch_size();
    timing.due_time += scale_duration(excess, is_spread ? kNominalPostponedFraction : 1);
    const Duration max_step = scale_duration(get_period(robot), kMaxPhaseStepFraction);
    timing.due_time +=
        std::clamp(scale_duration(timing.phase_error, kPhaseGain), -max_step, max_step);
  }
  timing.phase_error = 0ns;
}

void RequestPlanner::record_batch_start(BrainTime now) {
  staggered_start_time_ = now + stagger_time_;
  renewal_deadline_.reset();
  // A batch long before the invited one does not replace it.
  if (is_inviting_ &&
      (now + batch_interval_ / 2 >= invited_batch_time_ || awaited_robots_.empty())) {
    awaited_robots_.clear();
    invited_batch_time_ = BrainTime::min();
    next_invitation_time_ = now;
  }
}

Duration RequestPlanner::predict_hold_time(const RobotService& robot) const {
  const CostModel& cost_model = workers_.get_cost_model();
  const std::size_t max_size = workers_.get_max_batch_size();
  const std::size_t size = std::min(batch_size_ + 1, max_size);
  const std::size_t batch_count = 1 + queue_.get_entries().size() / max_size;
  return get_guard_time(robot) + cost_model.predict_upper_time(size, kHoldDeviationCount) +
         cost_model.predict_time(size) * batch_count /
             (workers_.has_affinity() ? 1 : workers_.get_worker_count());
}

void RequestPlanner::fill_schedule(const RequestContext& request, const RobotService& robot,
                                   proto::RequestSchedule& schedule) const {
  // A request that is sent sooner would wait for its own predecessor.
  Duration period = std::max(get_period(robot),
                             awaits_replies(robot)
                                 ? late_batch_time_ + std::min(robot.demand.margin, batch_time_ / 4)
                                 : batch_time_);
  Duration gap = period;
  // A request that was refused on arrival has not advanced due_time.
  if (robot.state == ServiceState::kServed && robot.timing.due_time > request.origin_time) {
    gap = robot.timing.due_time - request.origin_time;
    if (needs_invitation(robot)) {
      // These times apply only if the invitation is lost.
      const Duration spare_time =
          robot.timing.coverage_deadline - robot.timing.due_time - planned_hold_time_;
      if (late_request_timeout_ == 0ns) {
        gap += std::clamp(spare_time, batch_interval_ / 2, batch_interval_);
      }
      gap = std::max(gap, backlog_end_time_ - request.origin_time);
      period += batch_interval_;
    }
    // due_time can follow a later request, for each of which the robot adds a period.
    // The sequences of another boot are far ahead, and such a request's reply is ignored.
    const auto later_count = static_cast<std::int64_t>(
        std::min(std::max(robot.timing.sequence, request.sequence).value - request.sequence.value,
                 kMaxLaterCount));
    schedule.set_next_request_ns((gap - later_count * period).count());
  }
  schedule.set_planned_hold_time_ms(static_cast<std::uint32_t>(planned_hold_time_ / 1ms));
  schedule.set_period_ns(period.count());
  // Link control may lower the robot's rate only as far as its own turnaround allows.
  const auto get_max_period_ms = [&](double min_rate_hz) {
    return static_cast<std::uint32_t>(
        std::min(from_seconds(1 / min_rate_hz), get_covering_period(robot)) / 1ms);
  };
  const RequestRates& min_rates = admission_.get_min_rates();
  schedule.set_max_active_period_ms(get_max_period_ms(
      std::max(min_rates.active_hz, robot.demand.is_working() ? robot.covering_hz : 0)));
  schedule.set_max_idle_period_ms(get_max_period_ms(min_rates.idle_hz));
  schedule.set_active_period_ns(from_seconds(1 / admission_.get_rates().active_hz).count());
  schedule.set_expected_hold_time_ns(
      workers_.get_cost_model().has_samples() ? predict_hold_time(robot).count() : 0);
}

void RequestPlanner::renew_aged_requests(BrainTime now) {
  const Duration max_age = scale_duration(spare_coverage_, kMaxAgeFraction);
  // No request has waited that long for a batch that starts on time.
  if (batch_interval_ <= max_age || spare_coverage_ <= 0ns ||
      queue_.get_entries().size() > get_size_limit() || renewal_deadline_) {
    return;
  }
  const Duration timeout =
      scale_duration(std::min(batch_interval_, spare_coverage_), kRenewalFraction);
  for (const RobotService* robot : admission_.get_served_robots()) {
    const RequestContext* queued = queue_.find_request(robot->key);
    if (queued != nullptr && now - queued->arrival_time > std::max(max_age, timeout) &&
        get_lead_time(*robot) < timeout && !admission_.get_rates().is_link_limited(*robot) &&
        !workers_.blocks_request(*queued)) {
      renewals_.push_back({robot->key, now});
      if (std::ranges::count(awaited_robots_, robot->key) == 0) {
        awaited_robots_.push_back(robot->key);
      }
      renewal_deadline_ = now + timeout;
    }
  }
}

void RequestPlanner::collect_candidates(BrainTime now) {
  candidates_.clear();
  for (RobotService* robot : admission_.get_served_robots()) {
    RobotTiming& timing = robot->timing;
    // A request that was sent during its predecessor's batch would age for a cycle of the layouts.
    const RequestContext* queued = queue_.find_request(robot->key);
    const bool needs_request = queued == nullptr || (admission_.get_layout_count() > 1 &&
                                                     queued->arrival_time < timing.finish_time);
    // A robot that has ignored two invitations sends by itself once it can.
    if (!robot->demand.is_held && timing.due_time != BrainTime::min() &&
        timing.invitation_count < 2 && needs_request &&
        !admission_.get_rates().is_link_limited(*robot)) {
      timing.ready_time = std::max(timing.finish_time, now + get_lead_time(*robot));
      candidates_.push_back(robot);
    }
  }
}

const std::vector<RequestPlanner::Invitation>& RequestPlanner::invite_robots(BrainTime now) {
  invitations_.clear();
  invitations_.swap(renewals_);
  if (now < next_invitation_time_ || !invitations_.empty()) {
    return invitations_;
  }
  next_invitation_time_ = now + batch_interval_ / 2;
  const std::size_t max_size = get_size_limit();
  const std::size_t queue_size = queue_.get_entries().size();
  collect_candidates(now);
  const auto due_count = std::ranges::count_if(
      candidates_, [&](const RobotService* robot) { return robot->timing.due_time <= now; });
  const auto backlog_count = static_cast<std::int64_t>((queue_size + due_count) / max_size);
  backlog_end_time_ =
      backlog_count > 1 ? now + (backlog_count + 2) * batch_interval_ : now - batch_time_;
  BrainTime batch_time = queue_size > 0 ? now : BrainTime::max();
  for (const RobotService* robot : candidates_) {
    // No worker idles while a robot's rate is too low for a retry, or a batch outlasts two periods.
    // An extra request would start that batch before the invited ones arrive.
    const RequestRates& rates = admission_.get_rates();
    const Duration offset = rates.get_offered_hz(robot->demand) < rates.held_hz ||
                                    batch_time_ > 2 * get_nominal_period(*robot)
                                ? -batch_interval_
                                : get_guard_time(*robot);
    batch_time =
        std::min(batch_time, std::max(robot->timing.due_time + offset, robot->timing.ready_time));
  }
  batch_time = std::max(batch_time, workers_.predict_free_time(now, kEarlyDeviationCount));
  if (batch_time > now + 2 * batch_interval_ || queue_size >= max_size) {
    return invitations_;
  }
  std::erase_if(candidates_, [&](const RobotService* robot) {
    // A robot takes the batch nearest to its due time. Below its nominal rate, it may also fill the
    // one before.
    const Duration advance =
        batch_interval_ / 2 + (admission_.is_rate_nominal(robot->demand) ? 0ns : batch_interval_);
    return robot->timing.due_time > batch_time + advance ||
           robot->timing.ready_time > batch_time + batch_interval_ / 4;
  });
  std::ranges::stable_sort(candidates_, {}, [&](const RobotService* robot) {
    return get_order_time(robot->timing.due_time, *robot);
  });
  candidates_.resize(std::min(candidates_.size(), max_size - queue_size));
  awaited_robots_.clear();
  for (const RobotService* robot : candidates_) {
    batch_time =
        needs_invitation(*robot) ? std::max(batch_time, robot->timing.ready_time) : batch_time;
  }
  for (RobotService* robot : candidates_) {
    ++robot->timing.invitation_count;
    if (needs_invitation(*robot)) {
      invitations_.push_back({robot->key, batch_time - get_guard_time(*robot)});
      awaited_robots_.push_back(robot->key);
    }
  }
  invited_batch_time_ = batch_time;
  next_invitation_time_ = batch_time + batch_interval_ / 2;
  return invitations_;
}

BrainTime RequestPlanner::get_batch_start_time() const {
  const RequestQueue::Entries& entries = queue_.get_entries();
  if (renewal_deadline_ && !awaited_robots_.empty()) {
    return *renewal_deadline_;
  }
  const BrainTime idle_time = workers_.get_finish_time();
  // For a robot without coverage, all of the wait is fallback.
  const auto can_wait = [&](const auto& entry) {
    const RequestContext& request = entry.second.context;
    return invited_batch_time_ <=
           std::max(request.arrival_time, idle_time) +
               (request.coverage > 0ns ? batch_interval_ / 2 : request.min_margin);
  };
  const bool should_wait = !awaited_robots_.empty() && entries.size() < get_size_limit() &&
                           std::ranges::all_of(entries, can_wait);
  if (should_wait) {
    return invited_batch_time_ + late_request_timeout_;
  }
  return entries.size() < batch_size_ && !is_inviting_ && !workers_.has_affinity()
             ? staggered_start_time_
             : BrainTime::min();
}

}  // namespace fleetbrain
