#include "sim/checker/run_context.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "sim/scenario/scenario_file.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

// Merges the copies of an event that several machines have recorded.
class RunEventCollector {
 public:
  explicit RunEventCollector(RunContext& context) : context_(context) {}

  void operator()(const PhaseEvent& event) {
    Duration& start = phase_starts_.try_emplace(event.phase, event.time).first->second;
    start = std::min(start, event.time);
  }
  void operator()(const FaultStartEvent& event) {
    FaultRecord& record = faults_[event.fault];
    record.start = std::min(record.start.value_or(event.time), event.time);
    record.brains.insert(event.brains.begin(), event.brains.end());
    record.robots.insert(event.robots.begin(), event.robots.end());
  }
  void operator()(const FaultEndEvent& event) {
    FaultRecord& record = faults_[event.fault];
    record.end = std::max(record.end.value_or(event.time), event.time);
  }
  void operator()(const ReplicasEvent& event) { context_.replicas.push_back(event); }
  void operator()(const ReplicaOutdatedEvent& event) {
    context_.outdated_replicas.push_back(event);
  }
  void operator()(const RolloutEvent& event) { context_.rollouts.push_back(event); }
  void operator()(const BrainStartEvent& event) { brain_starts_[event.brain] = event; }
  void operator()(const BrainTerminationEvent& event) { terminations_.push_back(event); }
  void operator()(const BrainExitEvent& event) { exits_.push_back(event); }
  void operator()(const RealTimeEvent& /*event*/) { context_.is_real_time = true; }
  void operator()(const BrainUsageEvent& event) { context_.usage.push_back(event); }
  void operator()(const WorkerFailureEvent& event) { context_.worker_failures.push_back(event); }
  void operator()(const ViolationEvent& event) { context_.violations.push_back(event); }
  void operator()(const RunErrorEvent& event) { context_.errors.push_back(event.message); }
  void operator()(const auto& /*event of another shard*/) {}

  Result<> resolve_phases() {
    if (!phase_starts_.contains(Phase::kMeasurement) || !phase_starts_.contains(Phase::kDrain)) {
      return Error{fmt::format("the history has no complete measured time{}{}",
                               context_.errors.empty() ? "" : ": ",
                               fmt::join(context_.errors, "; "))};
    }
    context_.measured = {phase_starts_[Phase::kMeasurement], phase_starts_[Phase::kDrain]};
    if (context_.measured.get_length() == Duration{}) {
      return Error{"the history's drain phase does not start after its measurement phase"};
    }
    context_.warmup_start = phase_starts_.begin()->second;
    return {};
  }

  Result<> resolve_brains() {
    const Scenario& scenario = *context_.scenario;
    std::vector<BrainRecord>& brains = context_.brains;
    for (const BrainLocation& location : list_initial_brains(scenario)) {
      brains.push_back({location.zone});
    }
    for (const auto& [brain, event] : brain_starts_) {
      if (brain != brains.size() || event.zone >= scenario.zones.size()) {
        return Error{
            fmt::format("the history starts brain={} in zone={}, but has {} brains before "
                        "it and {} zones",
                        brain, event.zone, brains.size(), scenario.zones.size())};
      }
      brains.push_back(
          {event.zone, event.time, event.time + scenario.zones[event.zone].start_delay});
    }
    for (const auto& [time, brain] : terminations_) {
      if (brain < brains.size()) {
        brains[brain].removal_time = time;
      }
    }
    for (const auto& [time, brain] : exits_) {
      if (brain < brains.size()) {
        brains[brain].exit_times.push_back(time);
      }
    }
    return {};
  }

  void resolve_faults() {
    const Scenario& scenario = *context_.scenario;
    for (std::uint32_t index = 0; index < scenario.faults.size(); ++index) {
      const Fault& fault = scenario.faults[index];
      const FaultRecord& record = faults_[index];
      if (!record.start && scenario.virtual_time.skips_infeasible_faults) {
        continue;
      }
      if (!record.start) {
        context_.errors.push_back(
            fmt::format("fault {} ({}) was not applied", index, describe_fault(scenario, fault)));
        continue;
      }
      context_.faults.push_back(
          {&fault,
           {*record.start, record.end.value_or(kEndOfTime)},
           {record.brains.begin(),
            record.brains.lower_bound(static_cast<std::uint32_t>(context_.brains.size()))},
           {record.robots.begin(), record.robots.end()}});
      for (const std::uint32_t brain : context_.faults.back().brains) {
        Duration& removal_time = context_.brains[brain].removal_time;
        removal_time = removes_brains(fault) && !record.end ? std::min(removal_time, *record.start)
                                                            : removal_time;
      }
    }
  }

 private:
  struct FaultRecord {
    std::optional<Duration> start;
    std::optional<Duration> end;
    std::set<std::uint32_t> brains;
    std::set<std::uint32_t> robots;
  };

  RunContext& context_;
  std::map<Phase, Duration> phase_starts_;
  std::map<std::uint32_t, FaultRecord> faults_;
  std::map<std::uint32_t, BrainStartEvent> brain_starts_;
  std::vector<BrainTerminationEvent> terminations_;
  std::vector<BrainExitEvent> exits_;
};

}  // namespace

Result<RunContext> load_run_context(const Scenario& scenario, const HistorySource& history) {
  RunContext context{
      .scenario = &scenario, .run_scenario = &scenario, .robots = list_robots(scenario)};
  RunEventCollector collector(context);
  const Result<std::uint64_t> hash =
      read_events(history, kRunShard, [&](const Event& event) { std::visit(collector, event); });
  RETURN_IF_ERROR(hash);
  context.hash = *hash;
  RETURN_IF_ERROR(collector.resolve_phases());
  RETURN_IF_ERROR(collector.resolve_brains());
  collector.resolve_faults();
  std::ranges::stable_sort(context.replicas, {}, &ReplicasEvent::time);
  std::ranges::sort(context.worker_failures, {}, [](const WorkerFailureEvent& failure) {
    return std::tie(failure.time, failure.brain, failure.duration);
  });
  return context;
}

std::string qualify_name(const Scenario& scenario, std::uint32_t site,
                         std::string_view identifier) {
  return site < scenario.sites.size() ? fmt::format("{}/{}", scenario.sites[site].name, identifier)
                                      : fmt::format("{}/{}", site, identifier);
}

}  // namespace fleetbrain::sim
