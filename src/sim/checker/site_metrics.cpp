#include "sim/checker/site_metrics.h"

#include "sim/scenario/load_profile.h"

namespace fleetbrain::sim {
namespace {

// The mean number of tasks that arrive at one site, in consecutive intervals.
class ArrivalModel {
 public:
  ArrivalModel(const RunContext& context, std::uint32_t site)
      : context_(context), site_(site), robot_count_(context.scenario->sites[site].robot_count) {
    for (const AppliedFault& applied : context.faults) {
      pending_faults_.emplace(applied.interval.start, applied.fault);
    }
  }

  double count_tasks(const Interval& interval) {
    constexpr Duration kStep = 10ms;
    double count = count_burst_tasks(interval);
    for (Duration time = interval.start + kStep / 2; time < interval.end; time += kStep) {
      while (!pending_faults_.empty() && pending_faults_.begin()->first <= time) {
        const auto entry = pending_faults_.extract(pending_faults_.begin());
        const Fault& fault = *entry.mapped();
        load_.apply_fault(entry.key(), fault, site_);
        robot_count_ +=
            fault.kind == FaultKind::kRobotJoin && fault.site == site_ ? fault.count : 0;
      }
      count += context_.scenario->tasks.per_robot_hour / 3600 * robot_count_ *
               load_.get_factor(time) * to_seconds(kStep);
    }
    return count;
  }

 private:
  [[nodiscard]] double count_burst_tasks(const Interval& interval) const {
    double count = 0;
    for (const AppliedFault& applied : context_.faults) {
      if (const Fault& fault = *applied.fault;
          fault.kind == FaultKind::kTaskBurst && fault.site == site_) {
        const Duration start = applied.interval.start;
        const Interval burst{start, start + std::max(fault.duration, 1ns)};
        count += fault.count * to_seconds(burst.intersect_with(interval).get_length()) /
                 to_seconds(burst.get_length());
      }
    }
    return count;
  }

  const RunContext& context_;
  std::uint32_t site_;
  std::uint32_t robot_count_;
  LoadProfile load_;
  std::multimap<Duration, const Fault*> pending_faults_;
};

double get_worst_pick_rate_fraction(const RunContext& context, const Totals& totals) {
  std::optional<double> worst_fraction;
  for (std::uint32_t site = 0; site < context.scenario->sites.size(); ++site) {
    ArrivalModel arrivals(context, site);
    for (std::int64_t window = 0; window < context.measured.get_length() / kPickRateWindow;
         ++window) {
      const Duration start = context.measured.start + window * kPickRateWindow;
      if (const double task_count = arrivals.count_tasks({start, start + kPickRateWindow});
          task_count > 0) {
        const auto entry = totals.saved_picks.find({site, window});
        const double fraction =
            entry == totals.saved_picks.end() ? 0 : static_cast<double>(entry->second) / task_count;
        worst_fraction = std::min(worst_fraction.value_or(fraction), fraction);
      }
    }
  }
  return worst_fraction.value_or(0);
}

// The times before the brain's start, and those at which it has no process.
IntervalSet list_unbilled_times(const RunContext& context, std::uint32_t brain) {
  const BrainRecord& record = context.brains[brain];
  IntervalSet times;
  times.add_interval({-kEndOfTime, record.start_time});
  std::vector<Duration> restart_times{kEndOfTime};
  for (const AppliedFault& applied : context.faults) {
    const Fault& fault = *applied.fault;
    if (!applied.includes_brain(brain)) {
      continue;
    }
    if (fault.kind == FaultKind::kBrainKill || is_ledger_procedure(fault)) {
      times.add_interval(applied.interval);
    } else if (fault.kind == FaultKind::kBrainDrain) {
      restart_times.push_back(applied.interval.end);
    }
  }
  std::ranges::sort(restart_times);
  for (const Duration exit_time : record.exit_times) {
    times.add_interval({exit_time, exit_time >= record.removal_time
                                       ? kEndOfTime
                                       : *std::ranges::lower_bound(restart_times, exit_time)});
  }
  return times;
}

}  // namespace

void set_zone_metrics(const RunContext& context, const Totals& totals, ZoneMetrics& metrics) {
  metrics.worst_site_pick_rate_fraction = get_worst_pick_rate_fraction(context, totals);
  for (std::uint32_t brain = 0; brain < context.brains.size(); ++brain) {
    const Duration unbilled_time =
        list_unbilled_times(context, brain).get_overlap(context.measured);
    const double fraction =
        1 - to_seconds(unbilled_time) / to_seconds(context.measured.get_length());
    metrics.mean_brain_count += fraction;
    metrics.mean_worker_count +=
        fraction * get_worker_count(*context.scenario, context.get_zone(brain));
  }
}

void set_rollout_metrics(const RunContext& context, RolloutMetrics& metrics) {
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<RolloutEvent>> accounts;
  for (const RolloutEvent& event : context.rollouts) {
    accounts[{event.site, event.rollout}].push_back(event);
  }
  for (const auto& [key, events] : accounts) {
    const RolloutEvent& last = *std::ranges::max_element(events, {}, &RolloutEvent::time);
    metrics.rollouts_completed +=
        std::ranges::count(events, "complete", &RolloutEvent::state) > 0 ? 1 : 0;
    metrics.rollouts_stopped += last.stop_reason.empty() ? 0 : 1;
    metrics.rollouts_rolled_back += last.state == "rolled_back" ? 1 : 0;
    metrics.new_version_attempts += last.new_version_attempt_count;
    metrics.mixed_version_attempts += last.mixed_attempt_count;
  }
}

}  // namespace fleetbrain::sim
