#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "sim/checker/fleet_activity.h"
#include "sim/checker/interval_set.h"
#include "sim/history/history.h"
#include "sim/scenario/scenario_pools.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

// A fault of the scenario with the times and targets that were recorded for it.
struct AppliedFault {
  const Fault* fault = nullptr;
  Interval interval;                  // Ends at kEndOfTime if the fault never ended.
  std::vector<std::uint32_t> brains;  // Sorted.
  std::vector<std::uint32_t> robots;  // Sorted.

  [[nodiscard]] bool includes_brain(std::uint32_t brain) const {
    return std::ranges::binary_search(brains, brain);
  }
  [[nodiscard]] bool includes_robot(std::uint32_t robot) const {
    return std::ranges::binary_search(robots, robot);
  }
  // Whether this is a link fault of that access point.
  [[nodiscard]] bool includes_access_point(std::uint32_t site, std::uint32_t access_point) const {
    return (fault->kind == FaultKind::kApOutage || fault->kind == FaultKind::kWifiDegrade) &&
           fault->site == site && fault->access_point == access_point;
  }
};

// An initial or a further brain.
struct BrainRecord {
  std::uint32_t zone = 0;
  Duration start_time = -kEndOfTime;
  Duration ready_time = -kEndOfTime;  // The end of its zone's start delay.
  // Of the autoscaler's SIGTERM, or of the first fault that stops it for good.
  Duration removal_time = kEndOfTime;
  std::vector<Duration> exit_times{};
};

// The events of the whole run, which every other part of the checker reads.
struct RunContext {
  const Scenario* scenario = nullptr;      // Its policy and control are those of `pool`.
  const Scenario* run_scenario = nullptr;  // As it was run.
  std::string pool;                        // Whose robots the context checks.
  std::vector<RobotLocation> robots;
  Duration warmup_start{};
  Interval measured;
  std::vector<BrainRecord> brains;
  std::vector<AppliedFault> faults;
  std::vector<ReplicasEvent> replicas;              // In time order.
  std::vector<WorkerFailureEvent> worker_failures;  // In time order.
  std::vector<ReplicaOutdatedEvent> outdated_replicas;
  std::vector<RolloutEvent> rollouts;
  std::vector<BrainUsageEvent> usage;
  std::vector<ViolationEvent> violations;
  std::vector<std::string> errors;
  std::uint64_t hash = 0;
  std::uint32_t history_version = kHistoryVersion;
  bool is_real_time = false;
  FleetActivity activity;

  // 0 for a brain that the run did not start.
  [[nodiscard]] std::uint32_t get_zone(std::uint32_t brain) const {
    return brain < brains.size() ? brains[brain].zone : 0;
  }
  [[nodiscard]] bool is_pool_brain(std::uint32_t brain) const {
    return get_brain_pool(*scenario, brain, get_zone(brain)) == pool;
  }
  [[nodiscard]] std::string get_pool(const PowerOnEvent& robot) const {
    return get_robot_pool(*scenario, robot.site, robot.robot_id);
  }
  [[nodiscard]] std::uint32_t get_home_zone(std::uint32_t site) const {
    return site < scenario->sites.size() ? scenario->sites[site].home_zone : 0;
  }
  // Whether `fault` is one of a WAN link between the site's robots and the brain.
  [[nodiscard]] bool is_on_path(const Fault& fault, std::uint32_t site, std::uint32_t brain) const {
    return is_wan_fault(fault) && get_zone(brain) != get_home_zone(site) &&
           (fault.zone == get_zone(brain) || fault.zone == get_home_zone(site));
  }
  // Whether the history's format records them.
  [[nodiscard]] bool has_worker_failures() const { return history_version >= 3; }
  [[nodiscard]] Duration get_end_time() const {
    return std::max(measured.end, activity.last_power_off_time);
  }
};

// `scenario` must outlive the result. Fails if the history has no measured time.
Result<RunContext> load_run_context(const Scenario& scenario, const HistorySource& history);

// Returns "<site name>/<identifier>".
std::string qualify_name(const Scenario& scenario, std::uint32_t site, std::string_view identifier);

}  // namespace fleetbrain::sim
