#pragma once

#include "sim/checker/run_context.h"

// What P8 allows one robot of a bad_input fault to cost, by the figures of docs/policies.md.
namespace fleetbrain::sim {

// Of P4.
inline constexpr Duration kRecoveryLimit = 2s;
// The failed batches that it takes to find the robot.
inline constexpr int kDetectionFailureCount = 2;
// The first quarantine over the time that the failure cost a worker.
inline constexpr int kQuarantineFactor = 8;

// How long one batch with the input keeps a worker from serving; 0 for any other fault.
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

// The workers that bad inputs may have out of service at `time`. A brain's fault can move a robot
// during its trial, which then runs on two brains.
inline std::uint32_t count_failed_workers(const RunContext& context, Duration time) {
  std::uint32_t count = 0;
  for (const AppliedFault& applied : context.faults) {
    const Duration outage = get_worker_outage(*context.scenario, *applied.fault);
    if (outage > 0s &&
        Interval{applied.interval.start, applied.interval.end + outage}.contains_time(time)) {
      const auto other_count = std::ranges::count_if(context.faults, [&](const auto& other) {
        return &other != &applied && !other.brains.empty() &&
               other.fault->kind != FaultKind::kClockJump &&
               other.fault->kind != FaultKind::kConfigChange && other.interval.start <= time &&
               other.interval.end + kRecoveryLimit + outage > time;
      });
      count += (kDetectionFailureCount + (other_count > 0 ? 1 : 0)) * applied.fault->count;
    }
  }
  return count;
}

}  // namespace fleetbrain::sim
