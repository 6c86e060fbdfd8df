#include <fmt/format.h>
#include <fmt/ranges.h>

#include <numeric>
#include <set>

#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr const char* kTraceRule = "trace";
// The session learns of an attempt up to a tick before the arm, and of its end up to a tick later.
constexpr Duration kEdgeTime = 2 * kTickPeriod + 1ms;
// The runtime holds an outcome back until the gripper has shown that it is empty.
constexpr Duration kMaxOutcomeDelay = 500ms;

Duration compute_tolerance(const RobotHistory& robot, Duration duration) {
  return scale_duration(duration, 2e-6 * robot.context.scenario->virtual_time.clock_drift_ppm);
}

bool has_fault(const RobotHistory& robot, FaultKind kind) {
  return std::ranges::any_of(robot.context.faults, [&](const AppliedFault& applied) {
    return applied.fault->kind == kind && applied.includes_robot(robot.robot);
  });
}

bool has_operator_observation(const RobotHistory& robot, const Interval& period) {
  return std::ranges::any_of(robot.events.takeovers, [&](const TakeoverEvent& event) {
    return event.step == TakeoverStep::kObservation && period.contains_time(event.time);
  });
}

void check_chunk_timings(const RobotHistory& robot, Totals& totals) {
  for (const Exchange& exchange : robot.exchanges) {
    if (const ChunkTimingEvent* timing = exchange.timing) {
      // A capture can begin before the observation time.
      const Duration latency = timing->time - exchange.request.time;
      const Duration sum =
          1us * std::accumulate(timing->parts_us.begin(), timing->parts_us.end(), std::int64_t{0});
      const Duration tolerance = compute_tolerance(robot, latency) + 10us;
      if (sum < latency - tolerance || sum - 1us * timing->parts_us[0] > latency + tolerance) {
        robot.report_violation(
            totals, timing->time, kTraceRule,
            fmt::format("the parts of sequence={} add up to {} us, and its latency is {} us",
                        timing->sequence, sum / 1us, latency / 1us));
      }
    }
  }
}

// Returns an empty string if the trace agrees with what the robot did from the start of `period`.
std::string compare_trace(const RobotHistory& robot, const TraceReadEvent& trace,
                          const Interval& period) {
  const Duration tolerance = kEdgeTime + compute_tolerance(robot, period.get_length());
  if (const Duration excess = trace.duration - period.get_length();
      excess < -tolerance || excess > tolerance + kMaxOutcomeDelay) {
    return fmt::format("a duration of {} ms, not {}", trace.duration / 1ms,
                       period.get_length() / 1ms);
  }
  const Interval interval{period.start, period.start + trace.duration};
  Duration fallback{};
  for (const TickRunEvent& run : robot.events.tick_runs) {
    if (run.sequence == 0) {
      fallback +=
          interval.intersect_with({run.time, run.time + run.tick_count * kTickPeriod}).get_length();
    }
  }
  if (std::chrono::abs(trace.fallback - fallback) > tolerance) {
    return fmt::format("{} ms of fallback, not {}", trace.fallback / 1ms, fallback / 1ms);
  }
  // An operator's chunks have no timings.
  if (has_operator_observation(robot, period)) {
    return {};
  }
  // The chunks that ran and those that arrived bound the ones that the session accepted.
  const Interval outer_interval{interval.start - kEdgeTime, interval.end + tolerance};
  std::set<std::uint32_t> arrived_brains;
  std::set<std::uint32_t> run_brains;
  std::set<std::uint64_t> run_sequences;
  std::uint32_t arrived_count = 0;
  for (const Exchange& exchange : robot.exchanges) {
    if (exchange.chunk_arrival && outer_interval.contains_time(exchange.request.time) &&
        outer_interval.contains_time(*exchange.chunk_arrival)) {
      arrived_brains.insert(exchange.request.brain);
      ++arrived_count;
    }
  }
  for (const TickRunEvent& run : robot.events.tick_runs) {
    if (const Exchange* exchange = robot.find_exchange(run.sequence);
        exchange != nullptr && interval.contains_time(exchange->request.time) &&
        run.time < interval.end - tolerance) {
      run_brains.insert(exchange->request.brain);
      run_sequences.insert(run.sequence);
    }
  }
  if (trace.chunk_count < run_sequences.size() || trace.chunk_count > arrived_count) {
    return fmt::format("{} chunks, but {} ran and {} arrived", trace.chunk_count,
                       run_sequences.size(), arrived_count);
  }
  // A trace lists four owners at most, and the ledger's owners if no chunk was accepted.
  const std::set<std::uint32_t> brains(trace.brains.begin(), trace.brains.end());
  if (!run_brains.empty() &&
      (!std::ranges::includes(arrived_brains, brains) ||
       (trace.brains.size() < 4 && !std::ranges::includes(brains, run_brains)))) {
    return fmt::format("the owners {}, but chunks of {} ran", trace.brains, run_brains);
  }
  return {};
}

// Nothing that docs/guides/task_trace.md lists can have lost the robot's report.
bool must_have_timings(const RobotHistory& robot) {
  return robot.boots.size() == 1 &&
         robot.context.scenario->virtual_time.outdated_brain_count == 0 &&
         robot.context.activity.robots.at(robot.robot).first_requests.size() == 1 &&
         std::ranges::none_of(robot.context.faults, [](const AppliedFault& applied) {
           const FaultKind kind = applied.fault->kind;
           return kind == FaultKind::kLedgerRestore || kind == FaultKind::kForcedRecovery ||
                  kind == FaultKind::kLedgerReinstate;
         });
}

// The history does not say which of a robot's periods with a task is which attempt.
std::string find_trace_defect(const RobotHistory& robot, const TraceReadEvent& trace) {
  if (!trace.has_timings) {
    return trace.is_picked && must_have_timings(robot) ? "no timings" : "";
  }
  std::string defects;
  for (const ActivePeriod& period : robot.context.activity.robots.at(robot.robot).active_periods) {
    if (period.task_id != trace.task_id) {
      continue;
    }
    const std::string defect = compare_trace(robot, trace, period.interval);
    if (defect.empty()) {
      return {};
    }
    defects += (defects.empty() ? "" : ", or ") + defect;
  }
  // An attempt can end before the next tick.
  return defects.empty() && trace.duration > kEdgeTime ? "timings, but the robot never had the task"
                                                       : defects;
}

}  // namespace

void check_traces(const RobotHistory& robot, Totals& totals) {
  if (!robot.context.scenario->tasks.checks_traces) {
    return;
  }
  check_chunk_timings(robot, totals);
  // A clone's attempts have the robot's id, and the ticks of a paused arm show no edges.
  if (has_fault(robot, FaultKind::kRobotClone) || has_fault(robot, FaultKind::kRobotPause)) {
    return;
  }
  for (const TraceReadEvent& trace : robot.events.trace_reads) {
    if (const std::string defect = find_trace_defect(robot, trace); !defect.empty()) {
      robot.report_violation(totals, trace.time, kTraceRule,
                             fmt::format("the trace of task={} attempt={} has {}", trace.task_id,
                                         trace.attempt, defect));
    }
  }
}

}  // namespace fleetbrain::sim
