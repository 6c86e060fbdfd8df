#pragma once

#include "sim/checker/run_context.h"

// What P8 allows one robot of a bad_input fault to cost, by the figures of docs/guides/policies.md.
namespace fleetbrain::sim {

// Of P4.
inline constexpr Duration kRecoveryLimit = 2s;
// The failed batches that it takes to find the robot.
inline constexpr int kDetectionFailureCount = 2;
// The first and the longest quarantine over the time that the failure cost a worker.
inline constexpr int kQuarantineFactor = 8;
inline constexpr int kMaxQuarantineFactor = 128;

// The longest time for which one batch with the input keeps a worker from serving; 0 for any other
// fault.
inline Duration get_worker_outage(const Scenario& scenario, const Fault& fault) {
  // Of the batch itself, and of the pause before a restart.
  constexpr Duration kOverhead = 300ms;
  switch (fault.kind == FaultKind::kBadInput ? fault.effect : InputEffect::kRefuse) {
    case InputEffect::kSlow:
      return scenario.control.horizon + kOverhead;
    case InputEffect::kCrash:
      return kSimulatedRestartTime + kOverhead;
    case InputEffect::kHang:
      return kSimulatedBatchTimeout + kSimulatedRestartTime + kOverhead;
    default:
      return {};
  }
}

// Whether a fault of a brain can move a robot to another owner within `interval`.
inline bool has_brain_fault(const RunContext& context, const Interval& interval) {
  return std::ranges::any_of(context.faults, [&](const AppliedFault& applied) {
    return (!applied.brains.empty() || is_wan_fault(*applied.fault)) &&
           applied.fault->kind != FaultKind::kClockJump &&
           applied.fault->kind != FaultKind::kConfigChange &&
           applied.interval.start <= interval.end &&
           applied.interval.end + kRecoveryLimit > interval.start;
  });
}

// The workers that bad inputs may have out of service at `time`. A brain's fault can move a robot
// during its trial, which then runs on two brains.
inline std::uint32_t get_max_failed_worker_count(const RunContext& context, Duration time) {
  std::uint32_t count = 0;
  for (const AppliedFault& applied : context.faults) {
    const Duration outage = get_worker_outage(*context.scenario, *applied.fault);
    // A slowed or paused brain extends a failure beyond `outage`.
    const auto is_own_failure = [&](const WorkerFailureEvent& failure) {
      return Interval{failure.time, failure.time + failure.duration}.contains_time(time) &&
             std::ranges::find_first_of(failure.robots, applied.robots) != failure.robots.end();
    };
    if (outage > 0s && time >= applied.interval.start &&
        (time < applied.interval.end + outage ||
         std::ranges::any_of(context.worker_failures, is_own_failure))) {
      const bool has_other_fault = has_brain_fault(context, {time - outage, time});
      count += (kDetectionFailureCount + (has_other_fault ? 1 : 0)) * applied.fault->count;
    }
  }
  return count;
}

}  // namespace fleetbrain::sim
