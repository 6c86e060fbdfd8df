#include "sim/scenario/scenario.h"

#include <algorithm>

#include "sim/scenario/scenario_pools.h"
#include "sim/scenario/simulated_tasks.h"
#include "sim/scenario/zones.h"

namespace fleetbrain::sim {

std::vector<RobotLocation> list_robots(const Scenario& scenario) {
  std::vector<RobotLocation> robots;
  std::vector<RobotLocation> next_locations(scenario.sites.size());
  const auto add_robots = [&](std::uint32_t site, std::uint32_t count,
                              std::optional<std::uint32_t> join_fault) {
    RobotLocation& next = next_locations[site];
    const std::uint32_t group_size = scenario.sites[site].robots_per_access_point;
    for (std::uint32_t index = 0; index < count; ++index) {
      robots.push_back({site, next.robot_id, next.access_point + index / group_size, join_fault,
                        get_robot_pool(scenario, site, next.robot_id)});
      ++next.robot_id;
    }
    next.access_point += (count + group_size - 1) / group_size;
  };
  for (std::uint32_t site = 0; site < scenario.sites.size(); ++site) {
    add_robots(site, scenario.sites[site].robot_count, std::nullopt);
  }
  for (std::uint32_t index = 0; index < scenario.faults.size(); ++index) {
    if (const Fault& fault = scenario.faults[index]; fault.kind == FaultKind::kRobotJoin) {
      add_robots(fault.site, fault.count, index);
    }
  }
  return robots;
}

std::uint32_t get_range_index(std::uint32_t index, std::uint32_t count, std::uint32_t range_count) {
  return static_cast<std::uint32_t>(std::uint64_t{index} * range_count / count);
}

double get_brain_capacity_hz(const Scenario& scenario, std::uint32_t zone) {
  const PolicySettings& policy = scenario.policy;
  const VirtualSettings& settings = scenario.virtual_time;
  const std::uint32_t max_size =
      settings.decoder_count > 0 ? std::min(policy.max_batch, settings.decoded_requests_per_worker)
                                 : policy.max_batch;
  double capacity_hz = 0;
  for (std::uint32_t size = 1; size <= max_size; ++size) {
    // The lower bound keeps the capacity of an instant policy finite.
    const Duration batch_time =
        std::max<Duration>(policy.get_mean_batch_time(size, scenario.control.min_rate_hz), 1us);
    capacity_hz =
        std::max(capacity_hz, get_worker_count(scenario, zone) * size / to_seconds(batch_time));
  }
  return settings.decoder_count > 0
             ? std::min(capacity_hz, settings.decoder_count / to_seconds(settings.decoding_time))
             : capacity_hz;
}

std::vector<const WifiSettings*> list_wifi_settings(const Scenario& scenario) {
  std::vector<const WifiSettings*> settings{&scenario.wifi};
  for (const Fault& fault : scenario.faults) {
    if (fault.kind == FaultKind::kWifiDegrade) {
      settings.push_back(&fault.wifi);
    }
  }
  return settings;
}

bool has_limited_airtime(const Scenario& scenario) {
  return std::ranges::any_of(list_wifi_settings(scenario), &WifiSettings::has_limited_airtime);
}

std::string get_task_id_prefix(const TaskSettings& tasks) {
  return tasks.run_id == 0 ? "task-" : kSimulatedTaskIdPrefix + std::to_string(tasks.run_id) + "-";
}

bool requires_virtual_time(const Fault& fault) { return fault.kind >= FaultKind::kDiskSlow; }

bool stops_processes(const Fault& fault) {
  return fault.kind == FaultKind::kBrainKill || fault.kind == FaultKind::kBrainDrain ||
         fault.kind == FaultKind::kBrainPreempt;
}

bool is_ledger_procedure(const Fault& fault) {
  return fault.kind >= FaultKind::kMemberChange && fault.kind <= FaultKind::kIdReuse;
}

bool is_ledger_reset(const Fault& fault) {
  return fault.kind == FaultKind::kLedgerRestore || fault.kind == FaultKind::kForcedRecovery ||
         fault.kind == FaultKind::kLedgerReinstate;
}

}  // namespace fleetbrain::sim
