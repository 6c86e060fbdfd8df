#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

constexpr Duration kMaxFailoverTime = 5s;

// Whether the fault cuts the robot off from `brain` without notice.
bool takes_brain(const RobotHistory& robot, const AppliedFault& applied, std::uint32_t brain) {
  using enum FaultKind;
  const Fault& fault = *applied.fault;
  if (fault.kind == kWanOutage) {
    return robot.context.is_on_path(fault, robot.identity.site, brain);
  }
  return applied.includes_brain(brain) &&
         (fault.kind == kBrainKill || fault.kind == kBrainPause ||
          (fault.kind == kBrainPreempt && fault.notice == 0s) ||
          (fault.kind == kPartition && fault.peers != PartitionPeers::kBrains));
}

TimePart get_failover_part(FaultKind kind) {
  switch (kind) {
    case FaultKind::kBrainPause:
      return TimePart::kPauseFailover;
    case FaultKind::kPartition:
      return TimePart::kPartitionFailover;
    case FaultKind::kWanOutage:
      return TimePart::kWanFailover;
    case FaultKind::kBrainPreempt:
      return TimePart::kPreemptionFailover;
    default:
      return TimePart::kKillFailover;
  }
}

// Absent if the fault did not take the robot's owner, or caused neither a move nor a fallback.
std::optional<Duration> measure_failover(const RobotHistory& robot, const Boot& boot,
                                         const AppliedFault& applied) {
  const Duration start = applied.interval.start;
  const auto next = std::ranges::lower_bound(boot.spans, start, {}, &TickSpan::start);
  const auto owner_span = std::find_if(std::make_reverse_iterator(next), boot.spans.rend(),
                                       [](const TickSpan& span) { return span.exchange; });
  if (owner_span == boot.spans.rend() ||
      !takes_brain(robot, applied, owner_span->exchange->request.brain)) {
    return std::nullopt;
  }
  bool has_fallen_back = false;
  for (auto span = next - 1; span != boot.spans.end() && span->start < start + kMaxFailoverTime;
       ++span) {
    has_fallen_back |= !span->is_cloud;
    if (span->exchange == nullptr) {
      continue;
    }
    // A chunk can be in flight from a second brain that the same fault takes.
    const RequestEvent& request = span->exchange->request;
    if (request.epoch > owner_span->exchange->request.epoch &&
        (request.time >= start || !takes_brain(robot, applied, request.brain))) {
      return span->start - start;
    }
  }
  return has_fallen_back ? std::optional(kMaxFailoverTime) : std::nullopt;
}

}  // namespace

void measure_failovers(const RobotHistory& robot, Totals& totals) {
  for (const AppliedFault& applied : robot.context.faults) {
    for (const Boot& boot : robot.boots) {
      if (!boot.interval.contains_time(applied.interval.start)) {
        continue;
      }
      if (const std::optional<Duration> duration = measure_failover(robot, boot, applied)) {
        totals.failover.add_sample(*duration);
        totals.time_budget.add_sample(get_failover_part(applied.fault->kind), *duration,
                                      robot.get_name());
      }
    }
  }
}

}  // namespace fleetbrain::sim
