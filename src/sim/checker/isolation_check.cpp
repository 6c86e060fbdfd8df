#include <fmt/format.h>

#include <cmath>

#include "sim/checker/bad_input_model.h"
#include "sim/checker/robot_checks.h"
#include "sim/scenario/scenario_keys.h"

namespace fleetbrain::sim {
namespace {

// P4 judges the recovery from another fault, which may take this long.
constexpr Duration kRecoveryTime = 2s;
// Packet loss and stalls cause some fallback and some moves without any fault.
constexpr double kBackgroundFallbackFraction = 0.02;
constexpr double kBackgroundMovesPerSecond = 0.5;

// The times at which something other than `judged` can explain the robot's fallback or moves.
IntervalSet list_disturbed_times(const RobotHistory& robot, const AppliedFault& checked) {
  using enum FaultKind;
  IntervalSet times;
  const Scenario& scenario = *robot.context.scenario;
  for (const AppliedFault& applied : robot.context.faults) {
    const Fault& fault = *applied.fault;
    if (&applied != &checked && !is_kind(fault, kClockJump, kTaskBurst, kRobotJoin)) {
      const Duration end = fault.kind == kBadInput && applied.includes_robot(robot.robot)
                               ? robot.get_quarantine_end(applied)
                               : applied.interval.end;
      times.add_interval(
          {applied.interval.start, end + get_worker_outage(scenario, fault) + kRecoveryTime});
    }
  }
  for (const Interval& gap : robot.link_gaps) {
    times.add_interval({gap.start, gap.end + kRecoveryTime});
  }
  for (const Boot& boot : robot.boots) {
    times.add_interval({boot.interval.start, boot.interval.start + kRecoveryTime});
  }
  for (const SceneChangeEvent& change : robot.events.scene_changes) {
    times.add_interval({change.time, change.time + scenario.control.horizon});
  }
  return times;
}

// Those of the detection, one early trial, and one trial after each doubling quarantine.
double get_allowed_failure_count(Duration fault_length, Duration worker_outage) {
  if (worker_outage == 0s) {
    return 0;
  }
  return kDetectionFailureCount + 1 +
         std::floor(std::log2(1 + to_seconds(fault_length) /
                                      to_seconds(kQuarantineFactor * worker_outage)));
}

template <typename Predicate>
Duration measure_fallback(const RobotHistory& robot, const Predicate& is_checked) {
  Duration fallback{};
  for (const Boot& boot : robot.boots) {
    for (const TickSpan& span : boot.spans) {
      for (Duration time = span.start; !span.is_cloud && time < span.get_end();
           time += kTickPeriod) {
        fallback += is_checked(time) ? kTickPeriod : 0s;
      }
    }
  }
  return fallback;
}

template <typename Predicate>
int count_owner_changes(const RobotHistory& robot, const Predicate& is_checked) {
  const std::vector<RequestEvent>& requests = robot.events.requests;
  int count = 0;
  for (std::size_t index = 1; index < requests.size(); ++index) {
    count += requests[index].epoch != requests[index - 1].epoch && is_checked(requests[index].time)
                 ? 1
                 : 0;
  }
  return count;
}

void check_bad_input(const RobotHistory& robot, const AppliedFault& applied,
                     const Availability& availability, Totals& totals) {
  const Scenario& scenario = *robot.context.scenario;
  const Interval interval =
      applied.interval.intersect_with({-kEndOfTime, robot.boots.back().interval.end});
  const IntervalSet disturbed_times = list_disturbed_times(robot, applied);
  const auto is_checked = [&](Duration time) {
    return interval.contains_time(time) && !disturbed_times.contains_time(time) &&
           !robot.stalled_times.contains_time(time) && !availability.is_overloaded(time);
  };
  const Duration outage = get_worker_outage(scenario, *applied.fault);
  const double failure_count =
      applied.fault->count * get_allowed_failure_count(interval.get_length(), outage);

  const int move_count = count_owner_changes(robot, is_checked);
  const double max_move_count = kDetectionFailureCount + 2 * failure_count +
                                kBackgroundMovesPerSecond * to_seconds(interval.get_length());
  if (move_count > max_move_count && applied.includes_robot(robot.robot)) {
    robot.report_violation(
        totals, interval.start, "P8",
        fmt::format("changed its owner {} times during its bad input, limit {:.0f}", move_count,
                    std::floor(max_move_count)));
  }
  const Duration fallback = measure_fallback(robot, is_checked);
  const Duration max_fallback = scenario.control.horizon + scale_duration(outage, failure_count) +
                                scale_duration(interval.get_length(), kBackgroundFallbackFraction);
  if (fallback > max_fallback && !applied.includes_robot(robot.robot)) {
    robot.report_violation(
        totals, interval.start, "P8",
        fmt::format("spent {} ms in fallback during another robot's bad input, limit {} ms",
                    fallback / 1ms, max_fallback / 1ms));
  }
}

}  // namespace

void check_input_isolation(const RobotHistory& robot, const Availability& availability,
                           Totals& totals) {
  for (const AppliedFault& applied : robot.context.faults) {
    if (applied.fault->kind == FaultKind::kBadInput) {
      check_bad_input(robot, applied, availability, totals);
    }
  }
}

}  // namespace fleetbrain::sim
