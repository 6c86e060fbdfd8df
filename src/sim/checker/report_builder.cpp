#include "sim/checker/report_builder.h"

#include "sim/checker/site_metrics.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kListedRobotCount = 10;
// A fault's cost includes this much time after its end.
constexpr Duration kFaultRecoveryDuration = 2s;

double get_ratio(auto numerator, auto denominator) {
  return denominator > 0 ? static_cast<double>(numerator) / static_cast<double>(denominator) : 0;
}

double get_ppm(std::uint64_t tick_count, const Counters& counters) {
  return get_ratio(tick_count * 1'000'000, counters.ticks);
}

double to_robot_seconds(std::uint64_t tick_count) {
  return static_cast<double>(tick_count) * to_seconds(kTickPeriod);
}

std::uint64_t count_excused_ticks(const Counters& counters) {
  return counters.link_ticks + counters.scene_ticks + counters.power_on_ticks;
}

// Outside access point outages, and without the ticks and chunks of `excluded`.
double get_chunk_rate_hz(const Counters& sum, const Counters& excluded = {}) {
  return get_ratio(
      sum.chunks_run - sum.chunks_run_in_outage -
          (excluded.chunks_run - excluded.chunks_run_in_outage),
      to_robot_seconds(sum.ticks - sum.outage_ticks - (excluded.ticks - excluded.outage_ticks)));
}

void set_activity_metrics(const Counters& sum, const Totals& totals, ActivityMetrics& metrics) {
  const auto& [plan_age, observation_bytes] = totals.active;
  Counters active;
  double max_fallback_ppm = 0;
  std::optional<double> min_rate_hz;
  for (const auto& [site, counters] : totals.active_counters) {
    active += counters;
    max_fallback_ppm = std::max(max_fallback_ppm, get_ppm(counters.avoidable_ticks, counters));
    if (const double rate_hz = get_chunk_rate_hz(counters);
        counters.ticks > counters.outage_ticks) {
      min_rate_hz = std::min(min_rate_hz.value_or(rate_hz), rate_hz);
    }
  }
  metrics.worst_site_active_avoidable_fallback_ppm = max_fallback_ppm;
  metrics.worst_site_active_chunk_rate_hz = min_rate_hz.value_or(0);
  metrics.home_zone_fraction = get_ratio(active.home_chunks_run, active.chunks_run);
  metrics.active_fraction = get_ratio(active.ticks, sum.ticks);
  metrics.active_avoidable_fallback_ppm = get_ppm(active.avoidable_ticks, active);
  metrics.active_fallback_ppm =
      get_ppm(active.avoidable_ticks + count_excused_ticks(active), active);
  metrics.active_chunk_rate_hz = get_chunk_rate_hz(active);
  metrics.idle_chunk_rate_hz = get_chunk_rate_hz(sum, active);
  metrics.active_plan_age_p99_ms = plan_age.get_quantile_ms(0.99);
  metrics.active_observation_bytes_mean = observation_bytes.get_mean();
  metrics.active_observation_bytes_p10 = observation_bytes.get_quantile(0.1);
  metrics.observation_bytes_mean = totals.observation_bytes.get_mean();
  metrics.task_wait_p99_ms = totals.task_wait.get_quantile_ms(0.99);
}

void set_tick_metrics(const Counters& sum, const Totals& totals, ReportMetrics& metrics) {
  metrics.tick_count = sum.ticks;
  metrics.avoidable_fallback_ppm = get_ppm(sum.avoidable_ticks, sum);
  metrics.fallback_ppm = get_ppm(sum.avoidable_ticks + count_excused_ticks(sum), sum);
  metrics.link_fallback_ppm = get_ppm(sum.link_ticks, sum);
  metrics.scene_fallback_ppm = get_ppm(sum.scene_ticks, sum);
  metrics.power_on_fallback_ppm = get_ppm(sum.power_on_ticks, sum);
  metrics.mode_switches_per_robot_minute =
      get_ratio(sum.mode_switches * 60, to_robot_seconds(sum.ticks));
  metrics.quarantined_ppm =
      1e6 * get_ratio(sum.quarantined_ticks, sum.ticks + sum.quarantined_ticks);
  metrics.off_plan_ppm = 1e6 * get_ratio(sum.off_plan_ticks, sum.moving_ticks);
  metrics.held_chunk_fraction = get_ratio(sum.held_chunks_run, sum.chunks_run);
  metrics.chunk_rate_hz = get_chunk_rate_hz(sum);
  metrics.plan_age_p99_ms = totals.plan_age.get_quantile_ms(0.99);
  metrics.late_tick_fraction = get_ratio(sum.late_ticks, sum.ticks);
  metrics.owner_changes_per_robot = get_ratio(sum.adoptions, totals.fleet.robots);
  metrics.recovery_max_ms = to_milliseconds(totals.max_recovery);
  metrics.promised_recovery_max_ms = to_milliseconds(totals.max_promised_recovery);
  metrics.unexcused_fallback_max_ms = to_milliseconds(totals.max_unexcused_fallback);
  metrics.cold_start_ms = to_milliseconds(totals.cold_start);
  metrics.scene_hold_p50_ms = totals.scene_hold.get_quantile_ms(0.5);
  metrics.scene_hold_p99_ms = totals.scene_hold.get_quantile_ms(0.99);
  metrics.failover_p50_ms = totals.failover.get_quantile_ms(0.5);
  metrics.failover_p99_ms = totals.failover.get_quantile_ms(0.99);
  metrics.p4_suspended_fraction =
      get_ratio(totals.fleet.p4_suspended_samples, totals.fleet.p4_samples);
}

void set_exchange_metrics(const Counters& sum, const Totals& totals, ReportMetrics& metrics) {
  metrics.latency_p50_ms = totals.latency.get_quantile_ms(0.5);
  metrics.latency_p99_ms = totals.latency.get_quantile_ms(0.99);
  metrics.latency_p999_ms = totals.latency.get_quantile_ms(0.999);
  metrics.late_chunk_fraction = get_ratio(sum.late_chunks, sum.arrived_chunks);
  metrics.unanswered_fraction = get_ratio(sum.unanswered_requests, sum.requests);
  metrics.go_local_count = sum.go_locals;
  metrics.fenced_chunk_count = sum.fenced_chunks;
  metrics.uplink_bytes_per_robot_s = get_ratio(sum.uplink_bytes, to_robot_seconds(sum.ticks));
  metrics.downlink_bytes_per_robot_s = get_ratio(sum.downlink_bytes, to_robot_seconds(sum.ticks));
  metrics.cellular_bytes_fraction =
      get_ratio(sum.cellular_bytes, sum.uplink_bytes + sum.downlink_bytes);
  for (const auto& [before, after] : totals.bystanders) {
    metrics.bystander_p99_ratio =
        std::max(metrics.bystander_p99_ratio,
                 get_ratio(after.get_quantile_ms(0.99), before.get_quantile_ms(0.99)));
  }
}

void set_task_metrics(const Totals& totals, ReportMetrics& metrics) {
  const FleetCounters& fleet = totals.fleet;
  metrics.tasks_accepted = fleet.tasks_accepted;
  metrics.tasks_refused = fleet.tasks_refused;
  metrics.tasks_lost = fleet.tasks_lost;
  metrics.tasks_unfinished = fleet.tasks_unfinished;
  metrics.task_completion_fraction =
      fleet.unpinned_tasks == 0 ? 1 : get_ratio(fleet.picked_unpinned_tasks, fleet.unpinned_tasks);
  metrics.picks_physical = fleet.picks_physical;
  metrics.picks_saved = fleet.picks_saved;
  metrics.picks_in_doubt = fleet.picks_in_doubt;
  metrics.pick_save_p99_ms = totals.pick_save_time.get_quantile_ms(0.99);
}

void set_motion_metrics(const Totals& totals, ReportMetrics& metrics) {
  for (const MotionPeaks& peaks : totals.motion) {
    metrics.position_jump_ratio = std::max(metrics.position_jump_ratio, peaks.position_jump_ratio);
    metrics.acceleration_ratio = std::max(metrics.acceleration_ratio, peaks.acceleration_ratio);
  }
  const auto copy_peaks = [&](Transition transition, double& position, double& acceleration) {
    position = totals.motion[static_cast<std::size_t>(transition)].position_jump_ratio;
    acceleration = totals.motion[static_cast<std::size_t>(transition)].acceleration_ratio;
  };
  copy_peaks(Transition::kChunk, metrics.chunk_boundary_position_jump_ratio,
             metrics.chunk_boundary_acceleration_ratio);
  copy_peaks(Transition::kHandover, metrics.handover_position_jump_ratio,
             metrics.handover_acceleration_ratio);
  copy_peaks(Transition::kFallbackEntry, metrics.fallback_entry_position_jump_ratio,
             metrics.fallback_entry_acceleration_ratio);
}

void set_brain_metrics(const RunContext& context, const Counters& sum, ReportMetrics& metrics) {
  const Scenario& scenario = *context.scenario;
  metrics.brain_count = scenario.brains.count;
  double capacity_hz = 0;
  double demand_hz = 0;
  const std::vector<BrainLocation> brains = list_initial_brains(scenario);
  for (const std::string& pool : list_pool_names(scenario)) {
    const Scenario selected = select_pool(scenario, pool);
    for (std::uint32_t brain = 0; brain < brains.size(); ++brain) {
      if (const std::uint32_t zone = brains[brain].zone;
          get_brain_pool(scenario, brain, zone) == pool) {
        capacity_hz += get_brain_capacity_hz(selected, zone);
      }
    }
    demand_hz +=
        static_cast<double>(std::ranges::count(context.robots, pool, &RobotLocation::pool)) *
        selected.control.rate_hz;
  }
  metrics.load = get_ratio(demand_hz, capacity_hz);
  if (context.usage.empty()) {
    return;
  }
  Duration cpu_time{};
  std::uint64_t max_rss_bytes = 0;
  for (const BrainUsageEvent& usage : context.usage) {
    cpu_time += usage.cpu_time;
    max_rss_bytes = std::max(max_rss_bytes, usage.max_rss_bytes);
  }
  metrics.brain_cpu_us_per_chunk = get_ratio(cpu_time / 1us, sum.arrived_chunks);
  metrics.brain_rss_max_mib = get_ratio(max_rss_bytes, 1 << 20);
}

TimelinePoint make_timeline_point(const TimeBin& bin, double length_s) {
  const Counters& counters = bin.counters;
  return {.avoidable_fallback_ppm = get_ppm(counters.avoidable_ticks, counters),
          .excused_fallback_ppm = get_ppm(count_excused_ticks(counters), counters),
          .latency_p50_ms = bin.latency.get_quantile_ms(0.5),
          .latency_p99_ms = bin.latency.get_quantile_ms(0.99),
          .chunks_per_s = get_ratio(counters.chunks_run, length_s),
          .late_chunks_per_s = get_ratio(counters.late_chunks, length_s),
          .go_local_per_s = get_ratio(counters.go_locals, length_s),
          .owner_changes_per_s = get_ratio(counters.adoptions, length_s),
          .picks_per_s = get_ratio(counters.picks, length_s)};
}

void add_timeline(const RunContext& context, const PoolContexts& pools, const Totals& totals,
                  Report& report) {
  const Duration origin = context.measured.start;
  for (std::size_t index = 0; index < totals.bins.size(); ++index) {
    const Interval interval = totals.get_bin_interval(index);
    if (index > 0 && interval.get_length() < totals.get_bin_interval(0).get_length() / 2) {
      break;  // A short remainder has too few samples for a rate.
    }
    const double length_s = to_seconds(interval.get_length());
    TimelinePoint point = make_timeline_point(totals.bins[index], length_s);
    point.time_s = to_seconds(interval.start - origin) + length_s / 2;
    point.capacity_per_s = pools.get_chunk_capacity(interval) / length_s;
    report.timeline.push_back(point);
  }
}

// Includes each bin that overlaps `interval`.
Counters sum_counters(const Totals& totals, const Interval& interval) {
  Counters sum;
  for (std::size_t index = 0; index < totals.bins.size(); ++index) {
    if (totals.get_bin_interval(index).intersect_with(interval).get_length() > Duration{}) {
      sum += totals.bins[index].counters;
    }
  }
  return sum;
}

// The cost of a fault without an end is counted until the next fault starts.
Duration find_cost_end(const RunContext& context, const Interval& fault) {
  if (fault.end != kEndOfTime) {
    return fault.end + kFaultRecoveryDuration;
  }
  Duration end = context.measured.end;
  for (const AppliedFault& other : context.faults) {
    if (other.interval.start > fault.start) {
      end = std::min(end, other.interval.start);
    }
  }
  return std::max(end, fault.start + kFaultRecoveryDuration);
}

void add_faults(const RunContext& context, const Totals& totals, Report& report) {
  const Duration origin = context.measured.start;
  for (const AppliedFault& applied : context.faults) {
    const auto [start, end] = applied.interval;
    const Duration cost_end =
        std::min(find_cost_end(context, applied.interval), context.measured.end);
    const Counters sum = sum_counters(totals, {start, cost_end});
    report.faults.push_back({.description = describe_fault(*context.scenario, *applied.fault),
                             .start = start - origin,
                             .end = end != kEndOfTime ? std::optional(end - origin) : std::nullopt,
                             .brains = applied.brains,
                             .cost_end = cost_end - origin,
                             .avoidable_fallback_s = to_robot_seconds(sum.avoidable_ticks),
                             .excused_fallback_s = to_robot_seconds(count_excused_ticks(sum)),
                             .owner_change_count = sum.adoptions});
  }
  std::ranges::stable_sort(report.faults, {}, &FaultSpan::start);
}

void add_worst_robots(Totals& totals, Report& report) {
  auto& robots = totals.avoidable_ticks_by_robot;
  std::ranges::sort(robots, std::greater{});
  robots.resize(std::min(robots.size(), kListedRobotCount));
  for (const auto& [tick_count, name] : robots) {
    report.worst_robots.emplace_back(
        name, static_cast<double>(tick_count) * to_milliseconds(kTickPeriod));
  }
  report.metrics.worst_robot_avoidable_ms = robots.empty() ? 0 : report.worst_robots[0].second;
}

void add_time_budget(const RunContext& context, TimeBudgetTotals& budget, Report& report) {
  for (auto brain = context.scenario->brains.count; brain < context.brains.size(); ++brain) {
    if (const std::optional<Duration> time = budget.find_first_chunk_time(brain)) {
      budget.add_sample(TimePart::kBrainJoin, *time - context.brains[brain].ready_time,
                        format_brain_name(brain));
    }
  }
  report.time_budget = budget.make_budget();
}

ExpectationResult evaluate_expectation(const Expectation& expectation,
                                       const ReportMetrics& metrics) {
  ExpectationResult result{expectation};
  visit_metrics(metrics, [&](const char* key, const auto& value) {
    if (expectation.report_key == key) {
      result.value = value;
    }
  });
  result.is_met = !result.value || (expectation.is_maximum ? *result.value <= expectation.limit
                                                           : *result.value >= expectation.limit);
  return result;
}

}  // namespace

Report build_report(const RunContext& context, const PoolContexts& pools, Totals totals) {
  Counters sum;
  for (const TimeBin& bin : totals.bins) {
    sum += bin.counters;
  }
  Report report{.history_hash = totals.hash};
  ReportMetrics& metrics = report.metrics;
  metrics.violation_count = totals.fleet.violations;
  metrics.robot_count = totals.fleet.robots;
  metrics.goodput_fraction =
      get_ratio(sum.chunks_run - sum.held_chunks_run, pools.get_chunk_capacity(context.measured));
  set_tick_metrics(sum, totals, metrics);
  if (context.history_version > 1) {
    set_activity_metrics(sum, totals, metrics);
  }
  if (context.history_version < 3) {
    metrics.off_plan_ppm.reset();
  }
  set_exchange_metrics(sum, totals, metrics);
  set_task_metrics(totals, metrics);
  set_motion_metrics(totals, metrics);
  set_brain_metrics(context, sum, metrics);
  set_zone_metrics(context, totals, metrics);
  set_rollout_metrics(context, metrics);
  add_timeline(context, pools, totals, report);
  add_faults(context, totals, report);
  add_worst_robots(totals, report);
  add_time_budget(context, totals.time_budget, report);
  totals.truncate_violations();
  report.violations = std::move(totals.violations);
  report.errors = std::move(totals.errors);
  std::ranges::sort(report.errors);
  report.errors.erase(std::ranges::unique(report.errors).begin(), report.errors.end());
  for (const Expectation& expectation : context.scenario->expectations) {
    report.expectations.push_back(evaluate_expectation(expectation, metrics));
    const std::string& key = expectation.report_key;
    if (!report.expectations.back().value && (context.is_real_time || !key.starts_with("brain_"))) {
      report.errors.push_back("[expect] limits " + key + ", which this run did not measure");
    }
  }
  return report;
}

}  // namespace fleetbrain::sim
