#include "sim/real/robot_partitions.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>

#include "sim/scenario/scenario_pools.h"
#include "support/common/datagram.h"

namespace fleetbrain::sim {
namespace {

// Sealing and sending packets is most of a robot host's work. This is 400 arms at 10 Hz with small
// observations, or about a quarter of a core.
constexpr double kMaxPacketsPerSecond = 8000;
constexpr double kMaxArmsPerPartition = 400;
// The fragments of a large observation share system calls, and cost far less than other packets.
constexpr double kMinArmsPerPartition = 4;

double get_max_partition_size(const Scenario& scenario) {
  double packet_rate = 0;
  for (const std::string& pool : list_pool_names(scenario)) {
    const ControlSettings& control = get_pool_control(scenario, pool);
    const double wire_bytes = control.observation_bytes *
                              (control.codec == Codec::kVideo ? control.inter_frame_ratio : 1);
    const std::size_t packets_per_chunk =
        static_cast<std::size_t>(wire_bytes) / kMaxPacketBytes + 2;
    packet_rate = std::max(packet_rate, control.rate_hz * static_cast<double>(packets_per_chunk));
  }
  return std::clamp(kMaxPacketsPerSecond / packet_rate, kMinArmsPerPartition, kMaxArmsPerPartition);
}

}  // namespace

std::vector<RobotPartition> divide_robots(const Scenario& scenario) {
  const std::vector<RobotLocation> robots = list_robots(scenario);
  std::vector<std::vector<std::uint32_t>> site_robots(scenario.sites.size());
  for (std::uint32_t robot = 0; robot < robots.size(); ++robot) {
    site_robots[robots[robot].site].push_back(robot);
  }
  const bool keeps_access_points = has_limited_airtime(scenario);
  std::vector<RobotPartition> partitions;
  for (std::uint32_t site = 0; site < site_robots.size(); ++site) {
    const auto robot_count = static_cast<double>(site_robots[site].size());
    const double partition_size =
        robot_count / std::ceil(robot_count / get_max_partition_size(scenario));
    for (const std::uint32_t robot : site_robots[site]) {
      if (partitions.empty() || partitions.back().site != site ||
          (static_cast<double>(partitions.back().robots.size()) >= partition_size &&
           (!keeps_access_points ||
            robots[partitions.back().robots.back()].access_point != robots[robot].access_point))) {
        partitions.push_back({site});
      }
      partitions.back().robots.push_back(robot);
    }
  }
  return partitions;
}

std::vector<std::size_t> assign_partitions(const Scenario& scenario,
                                           const std::vector<RobotPartition>& partitions,
                                           std::size_t machine_count) {
  std::vector<std::size_t> order(partitions.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, std::greater(),
                           [&](std::size_t index) { return partitions[index].robots.size(); });
  // A task's request and response cost about as much as two chunks.
  const double task_rate_per_arm = scenario.tasks.per_robot_hour / 3600;
  std::vector<double> arm_counts(machine_count);
  arm_counts[0] = static_cast<double>(list_robots(scenario).size()) * 2 * task_rate_per_arm /
                  scenario.control.rate_hz;
  std::vector<std::size_t> machines(partitions.size());
  for (const std::size_t index : order) {
    const auto least_loaded = std::ranges::min_element(arm_counts);
    *least_loaded += static_cast<double>(partitions[index].robots.size());
    machines[index] = least_loaded - arm_counts.begin();
  }
  return machines;
}

}  // namespace fleetbrain::sim
