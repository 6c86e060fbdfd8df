#include "sim/world/fault_plan.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <tuple>

#include "sim/scenario/scenario_file.h"
#include "sim/scenario/scenario_keys.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim {
namespace {

using IndexList = std::vector<std::uint32_t>;

std::optional<Duration> get_fault_length(const Fault& fault) {
  switch (fault.kind) {
    case FaultKind::kBrainKill:
    case FaultKind::kBrainDrain:
      return fault.restart_after;
    case FaultKind::kBrainZombie:
      return kZombiePause + fault.duration;
    case FaultKind::kClockJump:
    case FaultKind::kRobotJoin:
    case FaultKind::kTaskBurst:
    case FaultKind::kBadTasks:
    case FaultKind::kTaskCancel:
    case FaultKind::kConfigChange:
    case FaultKind::kBrainJoin:
    case FaultKind::kBrainPreempt:
    case FaultKind::kLoadChange:
      return std::nullopt;
    default:
      return is_ledger_procedure(fault) ? std::nullopt : std::optional(fault.duration);
  }
}

bool draws_robots(const Fault& fault) {
  return is_arm_fault(fault) || fault.kind == FaultKind::kRobotRestart ||
         fault.kind == FaultKind::kRobotPause || fault.kind == FaultKind::kRobotClone ||
         fault.kind == FaultKind::kRobotRevoke || fault.kind == FaultKind::kRobotTakeover;
}

bool is_drawn(const FaultTarget& target) {
  return target.kind == TargetKind::kFollowers || target.kind == TargetKind::kRandom ||
         (target.kind == TargetKind::kZone && (target.count > 0 || target.percentage));
}

std::size_t get_target_count(const FaultTarget& target, std::size_t candidate_count) {
  if (is_drawn(target) && target.kind != TargetKind::kZone) {
    return target.count;
  }
  const std::size_t count = target.count > 0 ? target.count
                                             : std::llround(target.percentage.value_or(100) / 100 *
                                                            static_cast<double>(candidate_count));
  return std::max<std::size_t>(std::min(count, candidate_count), 1);
}

Result<IndexList> draw_subset(const Scenario& scenario, std::uint32_t fault_index,
                              IndexList candidates, std::size_t count) {
  if (candidates.size() < count) {
    return Error{
        fmt::format("faults[{}] ({}) could not be applied: it needs {} live targets, and "
                    "{} match",
                    fault_index, describe_fault(scenario, scenario.faults[fault_index]), count,
                    candidates.size())};
  }
  Random random = make_random(scenario.seed, RandomStream::kFaultTarget, fault_index);
  for (std::size_t index = 0; index < count; ++index) {
    std::swap(candidates[index], candidates[index + random.draw_index(candidates.size() - index)]);
  }
  candidates.resize(count);
  std::ranges::sort(candidates);
  return candidates;
}

bool matches_target(const FaultTarget& target, const ClusterView& view, std::uint32_t brain,
                    const BrainLocation& location) {
  if (target.kind == TargetKind::kLeader) {
    return view.leaders[target.site] == brain;
  }
  if (target.kind == TargetKind::kFollowers && view.leaders[target.site] == brain) {
    return false;
  }
  return may_target_brain(target, view.members, brain, location) &&
         (view.is_live[brain] || !is_drawn(target));
}

}  // namespace

std::vector<FaultStep> plan_fault_steps(const Scenario& scenario) {
  std::vector<FaultStep> steps;
  for (std::uint32_t index = 0; index < scenario.faults.size(); ++index) {
    const Fault& fault = scenario.faults[index];
    steps.push_back({fault.at, FaultStep::Kind::kStart, index});
    if (fault.kind == FaultKind::kBrainZombie) {
      steps.push_back({fault.at + kZombiePause, FaultStep::Kind::kResume, index});
    }
    if (const auto length = get_fault_length(fault)) {
      // Ends sort before starts, so that consecutive faults can have one target.
      steps.push_back({fault.at + std::max(*length, Duration{1}), FaultStep::Kind::kEnd, index});
    }
  }
  std::ranges::sort(
      steps, {}, [](const FaultStep& step) { return std::tuple(step.at, step.kind, step.fault); });
  return steps;
}

Result<std::vector<IndexList>> plan_fault_robots(const Scenario& scenario) {
  const std::vector<RobotLocation> robots = list_robots(scenario);
  std::vector<bool> is_available(robots.size());
  std::vector<IndexList> plan(scenario.faults.size());
  for (std::uint32_t robot = 0; robot < robots.size(); ++robot) {
    is_available[robot] = !robots[robot].join_fault;
    if (robots[robot].join_fault) {
      plan[*robots[robot].join_fault].push_back(robot);
    }
  }
  for (const FaultStep& step : plan_fault_steps(scenario)) {
    const Fault& fault = scenario.faults[step.fault];
    const bool takes_robots = draws_robots(fault) && step.kind == FaultStep::Kind::kStart;
    if (takes_robots) {
      IndexList candidates;
      for (std::uint32_t robot = 0; robot < robots.size(); ++robot) {
        if (is_available[robot] && robots[robot].site == fault.site) {
          candidates.push_back(robot);
        }
      }
      auto drawn = draw_subset(scenario, step.fault, std::move(candidates),
                               has_count_key(fault) ? fault.count : 1);
      if (!drawn) {
        return drawn.error();
      }
      plan[step.fault] = *std::move(drawn);
    }
    for (const std::uint32_t robot : plan[step.fault]) {
      is_available[robot] = !takes_robots;
    }
  }
  return plan;
}

bool targets_brains(const Fault& fault) {
  return has_target_key(fault) && fault.target.kind != TargetKind::kRobots;
}

bool may_target_brain(const FaultTarget& target, const std::vector<IndexList>& members,
                      std::uint32_t brain, const BrainLocation& location) {
  switch (target.kind) {
    case TargetKind::kBrains:
      return brain >= target.first && brain <= target.last;
    case TargetKind::kRack:
      return location.rack == target.first;
    case TargetKind::kZone:
      return location.zone == target.first;
    case TargetKind::kLeader:
    case TargetKind::kFollowers:
    case TargetKind::kReplicas:
      return std::ranges::count(members[target.site], brain) > 0;
    case TargetKind::kRandom:
      return true;
    case TargetKind::kRobots:
      break;
  }
  return false;
}

Result<IndexList> resolve_target(const Scenario& scenario, std::uint32_t fault_index,
                                 const ClusterView& view) {
  const Fault& fault = scenario.faults[fault_index];
  std::vector<BrainLocation> locations = list_initial_brains(scenario);
  locations.insert(locations.end(), view.further_brains.begin(), view.further_brains.end());
  IndexList candidates;
  for (std::uint32_t brain = 0; brain < locations.size(); ++brain) {
    if ((view.is_live[brain] || fault.kind == FaultKind::kPartition) &&
        matches_target(fault.target, view, brain, locations[brain])) {
      candidates.push_back(brain);
    }
  }
  const std::size_t count = get_target_count(fault.target, candidates.size());
  return draw_subset(scenario, fault_index, std::move(candidates), count);
}

}  // namespace fleetbrain::sim
