#include <fmt/format.h>

#include "sim/checker/bad_input_model.h"
#include "sim/checker/cellular_model.h"
#include "sim/checker/grant_model.h"
#include "sim/checker/robot_checks.h"
#include "sim/scenario/turnaround.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kSuspensionSampleInterval = 50ms;
// Above this turnaround, several failures in a row cannot fit in kRecoveryLimit.
constexpr Duration kMaxFixedLimitTurnaround = 200ms;
// Of the longest run of lost requests that extends the limit.
constexpr double kMinLossRunProbability = 1e-7;

// A maximal sequence of fallback ticks.
struct FallbackPeriod {
  // Ends at the next cloud tick, or at the power-off.
  Interval interval;
  // A fault that ended before this did not cause the fallback: the robot has since run a chunk that
  // it requested at this time, or has been powered on.
  Duration last_success{};
};

// Measures the time since a start that can be moved forward. A stopped clock measures nothing.
struct RestartableClock {
  std::optional<Duration> start;
  Duration max_elapsed{};
  Duration start_of_max{};

  void record_fallback_until(Duration time) {
    if (start && time - *start > max_elapsed) {
      max_elapsed = time - *start;
      start_of_max = *start;
    }
  }
};

// Compares the recoveries within one FallbackPeriod with their limits.
struct LimitCheck {
  std::set<std::uint64_t> failed_epochs;  // During the current recovery.
  Interval longest_breach;
  Duration breached_limit{};
};

// The path has carried more than probes in the seconds around `time`.
bool uses_cellular_path(const RobotHistory& robot, Duration time) {
  constexpr std::uint64_t kMaxProbeBytes = 1000;
  return std::ranges::any_of(robot.events.cellular_traffic, [&](const CellularTrafficEvent& event) {
    return event.bytes > kMaxProbeBytes && event.time - event.duration <= time &&
           time < event.time + 2 * event.duration;
  });
}

class RecoveryCheck {
 public:
  RecoveryCheck(const RobotHistory& robot, const Availability& availability, Totals& totals)
      : robot_(robot), availability_(availability), totals_(totals) {
    link_faults_ = robot.degraded_times;
    for (const Interval& gap : robot.link_gaps) {
      link_faults_.add_interval(gap);
    }
    // With another path that works, the recovery starts together with the gap.
    const bool has_other_path = can_cellular_carry_site(robot.context, robot.identity.site);
    for (const Interval& gap : robot.wifi_gaps) {
      link_faults_.add_interval({gap.start, has_other_path ? gap.start + 1ns : gap.end});
    }
    for (const Interval& outage : list_cellular_outages(robot.context, robot.identity.site)) {
      if (uses_cellular_path(robot, outage.start)) {
        link_faults_.add_interval({outage.start, outage.start + 1ns});
      }
    }
    for (const Interval& interval : robot.bad_input_times) {
      link_faults_.add_interval(interval);
    }
  }

  void check_boot(const Boot& boot) {
    // The fleet's cold start is not a recovery; cold_start_ms measures it.
    Duration last_success = std::max(boot.interval.start, robot_.context.measured.start);
    std::optional<Duration> fallback_start;
    for (const TickSpan& span : boot.spans) {
      if (!span.is_cloud) {
        fallback_start = fallback_start.value_or(span.start);
        continue;
      }
      if (fallback_start) {
        check_period(boot, {{*fallback_start, span.start}, last_success});
        fallback_start.reset();
      }
      last_success = span.exchange != nullptr ? span.exchange->request.time : span.start;
    }
    if (fallback_start) {
      check_period(boot, {{*fallback_start, boot.interval.end}, last_success});
    }
  }

  void measure_suspension(const Boot& boot) {
    const Interval interval = robot_.context.measured.intersect_with(boot.interval);
    const Duration fence_time = find_fence_time(robot_, boot);
    for (Duration time = interval.start + kSuspensionSampleInterval / 2; time < interval.end;
         time += kSuspensionSampleInterval) {
      ++totals_.fleet.p4_samples;
      totals_.fleet.p4_suspended_samples +=
          time >= fence_time || is_promise_suspended(boot, time) ? 1 : 0;
    }
  }

 private:
  // Steps through the period tick by tick, with one clock for each of the three figures.
  void check_period(const Boot& boot, const FallbackPeriod& period) {
    RestartableClock recovery;
    RestartableClock promise;
    RestartableClock unexcused;
    LimitCheck limit_check;
    const Duration end = std::min(period.interval.end, find_fence_time(robot_, boot));
    const std::vector<Duration>& brain_times = availability_.get_recovery_times();
    auto brain_time = std::ranges::upper_bound(brain_times, period.last_success);
    for (Duration time = period.last_success; time < end;) {
      const Duration next_time = std::min(time + kTickPeriod, end);
      if (!recovery.start && brain_time != brain_times.end() && *brain_time < next_time) {
        recovery.start = promise.start = *brain_time;
      }
      const bool is_link_faulty = link_faults_.overlaps_with({time, next_time});
      if (is_link_faulty) {
        recovery.start = link_faults_.get_end_before(next_time);
      }
      if (is_link_faulty || is_promise_suspended(boot, time)) {
        promise.start = unexcused.start = next_time;
      } else if (time >= period.interval.start && !unexcused.start) {
        unexcused.start = time;
      }
      if (next_time > period.interval.start) {
        if (recovery.start && robot_.context.measured.contains_time(*recovery.start)) {
          recovery.record_fallback_until(next_time);
        }
        promise.record_fallback_until(next_time);
        unexcused.record_fallback_until(next_time);
      }
      if (promise.start) {
        update_limit(boot, {*promise.start, next_time}, next_time > period.interval.start,
                     limit_check);
      }
      time = next_time;
    }
    totals_.max_recovery = std::max(totals_.max_recovery, recovery.max_elapsed);
    totals_.max_promised_recovery = std::max(totals_.max_promised_recovery, promise.max_elapsed);
    totals_.max_unexcused_fallback =
        std::max(totals_.max_unexcused_fallback, unexcused.max_elapsed);
    if (const Interval& breach = limit_check.longest_breach; breach.get_length() > 0s) {
      robot_.report_violation(
          totals_, breach.start, "P4",
          fmt::format(
              "still in fallback {:.0f} ms after its link or a brain had recovered, limit {} ms",
              to_milliseconds(breach.get_length()), limit_check.breached_limit / 1ms));
    }
  }

  // `recovery` is the current one so far, which is empty while P4 is suspended.
  void update_limit(const Boot& boot, const Interval& recovery, bool is_in_fallback,
                    LimitCheck& check) const {
    if (recovery.get_length() == 0s) {
      check.failed_epochs.clear();
    } else if (turnaround_ > kMaxFixedLimitTurnaround) {
      collect_failed_epochs(robot_, availability_, boot, recovery.end, check.failed_epochs);
    }
    const Duration limit = get_limit(recovery, std::ssize(check.failed_epochs));
    if (is_in_fallback &&
        recovery.get_length() > std::max(limit, check.longest_breach.get_length())) {
      check.longest_breach = recovery;
      check.breached_limit = limit;
    }
  }

  [[nodiscard]] bool is_promise_suspended(const Boot& boot, Duration time) const {
    return availability_.is_capacity_short(robot_.identity, time) ||
           (!availability_.has_quorum(robot_.identity.site, time) &&
            !has_usable_grant(robot_, availability_, boot, time));
  }

  // The scene changes in `interval`, and its requests that the link has lost.
  [[nodiscard]] std::int64_t count_losses(const Interval& interval) const {
    const std::int64_t unanswered_count =
        std::ranges::count_if(robot_.exchanges, [&](const Exchange& exchange) {
          const RequestEvent& request = exchange.request;
          return interval.contains_time(request.time) && !exchange.chunk_arrival &&
                 !exchange.has_go_local &&
                 availability_.is_brain_usable(robot_.identity.site, request.brain, request.time);
        });
    // A brain that never answers must not extend the limit for ever.
    const double request_loss = std::min(2 * robot_.context.scenario->wifi.loss, 0.5);
    const std::int64_t max_count =
        request_loss > 0 ? std::lround(std::log(kMinLossRunProbability) / std::log(request_loss))
                         : 0;
    return std::min(unanswered_count, max_count) +
           std::ranges::count_if(robot_.events.scene_changes, [&](const SceneChangeEvent& change) {
             return interval.contains_time(change.time);
           });
  }

  // For a recovery that has lasted for `interval` so far.
  [[nodiscard]] Duration get_limit(const Interval& interval, std::int64_t failover_count) const {
    if (turnaround_ <= kMaxFixedLimitTurnaround || interval.get_length() <= kRecoveryLimit) {
      return kRecoveryLimit;
    }
    return std::max(kRecoveryLimit,
                    (1 + 3 * failover_count + count_losses(interval)) * turnaround_);
  }

  const RobotHistory& robot_;
  const Availability& availability_;
  Totals& totals_;
  IntervalSet link_faults_;
  Duration turnaround_ = get_checked_turnaround(*robot_.context.scenario);
};

void measure_cold_start(const RobotHistory& robot, Totals& totals) {
  const RunContext& context = robot.context;
  if (robot.robot >= context.robots.size() || context.robots[robot.robot].join_fault) {
    return;
  }
  const Boot& boot = robot.boots.front();
  const auto span = std::ranges::find_if(boot.spans, &TickSpan::is_cloud);
  const Duration time = span == boot.spans.end() ? boot.interval.end : span->start;
  totals.cold_start = std::max(totals.cold_start, time - context.warmup_start);
}

}  // namespace

void check_recovery(const RobotHistory& robot, const Availability& availability, Totals& totals) {
  RecoveryCheck check(robot, availability, totals);
  for (const Boot& boot : robot.boots) {
    check.check_boot(boot);
    check.measure_suspension(boot);
  }
  measure_cold_start(robot, totals);
}

}  // namespace fleetbrain::sim
