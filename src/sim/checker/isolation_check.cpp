#include <fmt/format.h>

#include <cmath>

#include "sim/checker/bad_input_model.h"
#include "sim/checker/robot_checks.h"
#include "sim/scenario/scenario_keys.h"

namespace fleetbrain::sim {
namespace {

// Packet loss and stalls cause some fallback and some moves without any fault.
constexpr double kBackgroundFallbackFraction = 0.02;
constexpr double kBackgroundMovesPerSecond = 0.5;

// The times at which something other than `checked` can explain the robot's fallback or moves.
IntervalSet list_disturbed_times(const RobotHistory& robot, const AppliedFault& checked) {
  using enum FaultKind;
  IntervalSet times;
  const Scenario& scenario = *robot.context.scenario;
  for (const AppliedFault& applied : robot.context.faults) {
    const Fault& fault = *applied.fault;
    if (&applied != &checked && !is_kind(fault, kClockJump, kTaskBurst, kRobotJoin, kBrainJoin,
                                         kZoneStockout, kLoadChange)) {
      const Duration end = fault.kind == kBadInput && applied.includes_robot(robot.robot)
                               ? robot.get_quarantine_end(applied)
                               : applied.interval.end;
      times.add_interval(
          {applied.interval.start, end + get_worker_outage(scenario, fault) + kRecoveryLimit});
    }
  }
  for (const Interval& gap : robot.wifi_gaps) {
    times.add_interval({gap.start, gap.end + kRecoveryLimit});
  }
  for (const Boot& boot : robot.boots) {
    times.add_interval({boot.interval.start, boot.interval.start + kRecoveryLimit});
  }
  for (const SceneChangeEvent& change : robot.events.scene_changes) {
    times.add_interval({change.time, change.time + scenario.control.horizon});
  }
  return times;
}

// The batches that the robot's input may fail within `interval`, which starts at the first of them,
// if each costs a worker at least `cost`.
std::ptrdiff_t get_max_failure_count(const RobotHistory& robot, const Fault& fault,
                                     const Interval& interval, Duration cost) {
  // After a first slow trial, the quarantine lasts only one period.
  std::ptrdiff_t count = kDetectionFailureCount + (fault.effect == InputEffect::kSlow ? 1 : 0) +
                         (has_brain_fault(robot.context, interval) ? 1 : 0);
  // The first quarantine ends when the robot has lost its task.
  const auto ends_in_interval = [&](const ActivePeriod& period) {
    return period.interval.end > interval.start &&
           period.interval.end <= interval.end + kTickPeriod;
  };
  if (std::ranges::any_of(robot.context.activity.robots.at(robot.robot).active_periods,
                          ends_in_interval)) {
    ++count;
  }
  // One trial follows each quarantine. 2% covers the clock drift.
  Duration remaining_time = scale_duration(interval.get_length(), 1.02);
  for (int factor = kQuarantineFactor; (remaining_time -= factor * cost) >= 0s;
       factor = std::min(2 * factor, kMaxQuarantineFactor)) {
    ++count;
  }
  return count;
}

// A worker_failure event is recorded when its batch starts. Returns whether the brain was killed
// before that batch had raised, crashed or overrun.
bool is_aborted(const RunContext& context, InputEffect effect, const WorkerFailureEvent& failure) {
  const Duration overrun_time = context.scenario->control.horizon / 5;
  Duration failure_delay = failure.duration;
  if (effect == InputEffect::kCrash) {
    failure_delay -= kSimulatedRestartTime;
  } else if (effect == InputEffect::kHang) {
    failure_delay += overrun_time - kSimulatedBatchTimeout - kSimulatedRestartTime;
  } else if (effect == InputEffect::kSlow) {
    failure_delay += overrun_time - context.scenario->control.horizon;
  }
  return std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
    return applied.fault->kind == FaultKind::kBrainKill && applied.includes_brain(failure.brain) &&
           Interval{failure.time, failure.time + failure_delay}.contains_time(
               applied.interval.start);
  });
}

// Returns the number of batches that the robot's input has failed during `applied`.
int check_failed_batches(const RobotHistory& robot, const AppliedFault& applied, Totals& totals) {
  int count = 0;
  Duration first_time = kEndOfTime;
  Duration cost = kEndOfTime;
  for (const WorkerFailureEvent& failure : robot.context.worker_failures) {
    if (!applied.interval.contains_time(failure.time) ||
        std::ranges::count(failure.robots, robot.robot) == 0 ||
        is_aborted(robot.context, applied.fault->effect, failure)) {
      continue;
    }
    first_time = std::min(first_time, failure.time);
    cost = std::clamp<Duration>(failure.duration, 1ms, cost);
    const std::ptrdiff_t max_count =
        get_max_failure_count(robot, *applied.fault, {first_time, failure.time}, cost);
    if (++count > max_count) {
      robot.report_violation(totals, failure.time, "P8",
                             fmt::format("its input failed {} batches within {} ms, limit {}",
                                         count, (failure.time - first_time) / 1ms, max_count));
      break;
    }
  }
  return count;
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
           !robot.stalled_times.contains_time(time) &&
           !availability.is_capacity_short(robot.identity, time);
  };
  if (applied.includes_robot(robot.robot)) {
    const int move_count = count_owner_changes(robot, is_checked);
    const double max_move_count = kDetectionFailureCount +
                                  2 * check_failed_batches(robot, applied, totals) +
                                  kBackgroundMovesPerSecond * to_seconds(interval.get_length());
    if (move_count > max_move_count) {
      robot.report_violation(
          totals, interval.start, "P8",
          fmt::format("changed its owner {} times during its bad input, limit {:.0f}", move_count,
                      std::floor(max_move_count)));
    }
    return;
  }
  const Duration fallback = measure_fallback(robot, is_checked);
  const Duration max_fallback =
      scenario.control.horizon + scale_duration(interval.get_length(), kBackgroundFallbackFraction);
  if (fallback > max_fallback) {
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
