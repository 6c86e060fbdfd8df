#include <fmt/format.h>

#include "sim/checker/bad_input_model.h"
#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kSuspensionSampleInterval = 50ms;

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

class RecoveryCheck {
 public:
  RecoveryCheck(const RobotHistory& robot, const Availability& availability, Totals& totals)
      : robot_(robot), availability_(availability), totals_(totals) {
    link_faults_ = robot.degraded_times;
    for (const Interval& gap : robot.link_gaps) {
      link_faults_.add_interval(gap);
    }
    for (const Interval& interval : robot.bad_input_times) {
      link_faults_.add_interval(interval);
    }
    // The ledger fences one of two copies of a robot permanently, and either may be that one.
    if (robot.robot >= robot.context.robots.size()) {
      clone_time_ = -kEndOfTime;
    }
    for (const AppliedFault& applied : robot.context.faults) {
      if (applied.fault->kind == FaultKind::kRobotClone && applied.includes_robot(robot.robot)) {
        clone_time_ = std::min(clone_time_, applied.interval.start);
      }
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
    for (Duration time = interval.start + kSuspensionSampleInterval / 2; time < interval.end;
         time += kSuspensionSampleInterval) {
      ++totals_.fleet.p4_samples;
      totals_.fleet.p4_suspended_samples +=
          time >= clone_time_ || is_promise_suspended(boot, time) ? 1 : 0;
    }
  }

 private:
  // Steps through the period tick by tick, with one clock for each of the three figures.
  void check_period(const Boot& boot, const FallbackPeriod& period) {
    RestartableClock recovery;
    RestartableClock promise;
    RestartableClock unexcused;
    const Duration end = std::min(period.interval.end, clone_time_);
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
      time = next_time;
    }
    totals_.max_recovery = std::max(totals_.max_recovery, recovery.max_elapsed);
    totals_.max_promised_recovery = std::max(totals_.max_promised_recovery, promise.max_elapsed);
    totals_.max_unexcused_fallback =
        std::max(totals_.max_unexcused_fallback, unexcused.max_elapsed);
    if (promise.max_elapsed > kRecoveryLimit) {
      robot_.report_violation(
          totals_, promise.start_of_max, "P4",
          fmt::format("still in fallback {:.0f} ms after its link or a brain had recovered",
                      to_milliseconds(promise.max_elapsed)));
    }
  }

  [[nodiscard]] bool is_promise_suspended(const Boot& boot, Duration time) const {
    return availability_.is_capacity_short(robot_.identity, time) ||
           (!availability_.has_quorum(robot_.identity.site, time) && !has_usable_grant(boot, time));
  }

  // The robot holds the grant of its latest request, and its highest grant.
  [[nodiscard]] bool has_usable_grant(const Boot& boot, Duration time) const {
    const std::vector<RequestEvent>& requests = robot_.events.requests;
    const auto next_request = std::ranges::upper_bound(requests, time, {}, &RequestEvent::time);
    // Before its first request, a boot has seen only replayed grants of earlier boots.
    if (next_request == requests.begin() || next_request[-1].time < boot.interval.start) {
      return false;
    }
    if (availability_.is_brain_usable(next_request[-1].brain, time)) {
      return true;
    }
    const GrantEvent* highest = nullptr;
    for (const GrantEvent& grant : robot_.events.grants) {
      if (Interval{boot.interval.start, time}.contains_time(grant.time) &&
          (highest == nullptr || grant.epoch > highest->epoch)) {
        highest = &grant;
      }
    }
    return highest != nullptr && highest->epoch > robot_.get_adopted_epoch(time) &&
           availability_.is_brain_usable(highest->brain, time);
  }

  const RobotHistory& robot_;
  const Availability& availability_;
  Totals& totals_;
  IntervalSet link_faults_;
  Duration clone_time_ = kEndOfTime;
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
