#include <fmt/format.h>

#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

// Returns the first such event, or nullptr.
const TakeoverEvent* find_takeover_event(const RobotHistory& robot, TakeoverStep step,
                                         const TickRunEvent& run) {
  const auto event = std::ranges::find_if(robot.events.takeovers, [&](const TakeoverEvent& other) {
    return other.step == step && other.epoch == run.epoch && other.sequence == run.sequence;
  });
  return event != robot.events.takeovers.end() ? &*event : nullptr;
}

void check_operator_chunk(const RobotHistory& robot, const TickRunEvent& run, Duration last_time,
                          Totals& totals) {
  const Duration first_time = run.time + run.first_lag;
  const TakeoverEvent* observation = find_takeover_event(robot, TakeoverStep::kObservation, run);
  const TakeoverEvent* command = find_takeover_event(robot, TakeoverStep::kCommand, run);
  if (observation == nullptr || command == nullptr || command->time > first_time) {
    return robot.report_violation(
        totals, first_time, "P1",
        fmt::format("sequence={} ran under the takeover epoch={} without a command", run.sequence,
                    run.epoch));
  }
  const Scenario& scenario = *robot.context.scenario;
  const Duration expiry =
      observation->time +
      scale_duration(scenario.control.horizon, 1 + 2e-6 * scenario.virtual_time.clock_drift_ppm);
  if (last_time > expiry + 1us) {
    robot.report_violation(
        totals, expiry, "P1",
        fmt::format("the operator's sequence={} ran until {:.3f} ms after its expiry", run.sequence,
                    to_milliseconds(last_time - expiry)));
  }
  if (std::ranges::any_of(robot.events.scene_changes, [&](const SceneChangeEvent& change) {
        return change.time > observation->time + 1ns && change.time < last_time;
      })) {
    robot.report_violation(
        totals, last_time, "P7",
        fmt::format("the operator's sequence={} ran after a scene change", run.sequence));
  }
}

// Whether both copies of a takeover that the robot confirmed at times.start can be lost by
// times.end: the ledger's by a reset, and the robot's by a boot from a journal that lacks it.
bool may_have_lost_takeover(const RobotHistory& robot, Interval times) {
  const auto is_within_times = [&](Duration time) {
    return time >= times.start && time < times.end;
  };
  bool has_reset = false;
  // The write of a takeover ends before the robot confirms it.
  bool has_lost_journal =
      std::ranges::any_of(robot.events.journal_losses, [&](const JournalLossEvent& loss) {
        return is_within_times(loss.time) && loss.first_failure_time <= times.start;
      });
  for (const AppliedFault& applied : robot.context.faults) {
    has_reset |= is_ledger_reset(*applied.fault) && applied.fault->site == robot.identity.site &&
                 applied.interval.start < times.end && applied.interval.end > times.start;
    if (applied.fault->disk != DiskState::kKeep && applied.includes_robot(robot.robot)) {
      const auto next_power_on = std::ranges::lower_bound(
          robot.events.power_ons, applied.interval.start, {}, &PowerOnEvent::time);
      has_lost_journal |=
          next_power_on != robot.events.power_ons.end() && is_within_times(next_power_on->time);
    }
  }
  return has_reset && has_lost_journal;
}

}  // namespace

void check_takeovers(const RobotHistory& robot, Totals& totals) {
  if (robot.events.takeovers.empty()) {
    return;
  }
  auto event = robot.events.takeovers.begin();
  std::uint64_t confirmed_epoch = 0;  // Of the newest takeover that the robot has confirmed.
  Duration confirmation_time{};       // Of the first one since a release.
  std::size_t release_count = 0;
  std::size_t awaited_release_count = 0;  // Those that precede the policy's next chunk.
  for (const TickRunEvent& run : robot.events.tick_runs) {
    const Duration last_time = run.time + (run.tick_count - 1) * kTickPeriod + run.last_lag;
    for (; event != robot.events.takeovers.end() && event->time < last_time; ++event) {
      release_count += event->step == TakeoverStep::kRelease ? 1 : 0;
      if (event->step == TakeoverStep::kObservation && event->epoch > confirmed_epoch) {
        confirmed_epoch = event->epoch;
        confirmation_time = release_count < awaited_release_count ? confirmation_time : event->time;
        // The robot can learn of a takeover after the operator has asked to end it.
        awaited_release_count =
            std::ranges::count_if(robot.context.faults, [&](const auto& applied) {
              return applied.fault->kind == FaultKind::kRobotTakeover &&
                     applied.includes_robot(robot.robot) && applied.interval.start <= event->time;
            });
      }
    }
    if (run.sequence == 0) {
      continue;
    }
    const bool is_of_operator = robot.is_takeover_epoch(run.epoch);
    if (run.epoch < confirmed_epoch ||
        (!is_of_operator && release_count < awaited_release_count &&
         !may_have_lost_takeover(robot, {confirmation_time, last_time}))) {
      robot.report_violation(
          totals, last_time, "P6",
          fmt::format("a chunk of epoch={} ran while an operator held the robot under epoch={}",
                      run.epoch, confirmed_epoch));
    } else if (is_of_operator) {
      check_operator_chunk(robot, run, last_time, totals);
    }
  }
}

}  // namespace fleetbrain::sim
