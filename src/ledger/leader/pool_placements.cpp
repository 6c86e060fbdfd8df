#include "ledger/leader/pool_placements.h"

#include <ranges>

#include "config/pools.h"

namespace fleetbrain {

PoolPlacements::PoolPlacements(BrainTime now, std::shared_ptr<const ClusterConfig> config,
                               SiteId site_id, std::uint64_t random_seed)
    : site_id_(site_id), random_seed_(random_seed) {
  update_config(now, std::move(config));
}

void PoolPlacements::update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config) {
  config_ = std::move(config);
  for (const auto& [pool, placement] : placements_) {
    placement->update_config(now,
                             std::make_shared<ClusterConfig>(restrict_to_pool(*config_, pool)));
  }
  for (const std::string& pool : config_->list_pool_names()) {
    find_or_add_placement(now, pool);
  }
}

Placement& PoolPlacements::find_or_add_placement(BrainTime now, const std::string& pool) {
  std::unique_ptr<Placement>& placement = placements_[pool];
  if (!placement) {
    placement = std::make_unique<Placement>(
        now, std::make_shared<ClusterConfig>(restrict_to_pool(*config_, pool)), site_id_,
        random_seed_++);
  }
  return *placement;
}

Placement& PoolPlacements::get_placement(RobotId robot_id) const {
  const auto entry = robot_pools_.find(robot_id);
  return *(entry != robot_pools_.end() ? placements_.at(entry->second)
                                       : placements_.begin()->second);
}

void PoolPlacements::set_robot_pool(BrainTime now, RobotId robot_id, const std::string& pool) {
  const auto entry = robot_pools_.find(robot_id);
  const std::string previous_pool = entry != robot_pools_.end() ? entry->second : "";
  if (pool == previous_pool) {
    return;
  }
  set_robot_brains(now, robot_id, {});
  robot_pools_.erase(robot_id);
  if (!pool.empty()) {
    find_or_add_placement(now, robot_pools_[robot_id] = pool);
  }
  if (!config_->has_pool(previous_pool) &&
      std::ranges::count(std::views::values(robot_pools_), previous_pool) == 0) {
    placements_.erase(previous_pool);
  }
}

proto::LoadReportReply PoolPlacements::handle_load_report(BrainTime now,
                                                          const proto::LoadReport& report) {
  return config_->has_pool(report.pool())
             ? placements_.at(report.pool())->handle_load_report(now, report)
             : proto::LoadReportReply();
}

proto::LoadReportReply PoolPlacements::handle_capacity_offer(BrainTime now,
                                                             const proto::CapacityOffer& offer) {
  return config_->has_pool(offer.pool())
             ? placements_.at(offer.pool())->handle_capacity_offer(now, offer.zone())
             : proto::LoadReportReply();
}

void PoolPlacements::sample_demand(BrainTime now, const SiteState& state) {
  const TaskTable& tasks = state.get_tasks();
  std::map<std::string, std::uint64_t> own_counts;
  std::uint64_t common_count = tasks.get_task_count(proto::TASK_STATE_QUEUED);
  if (config_->has_named_pools()) {
    for (const auto& [pool, placement] : placements_) {
      own_counts[pool] = tasks.get_pool_task_count(pool);
    }
    for (const auto& [robot_id, queues] : tasks.get_pinned_queues()) {
      for (const auto& [labels, queue] : queues.by_labels) {
        own_counts[state.get_robots().get_robot(robot_id).pool()] += queue.size();
      }
    }
    for (const auto& [pool, count] : own_counts) {
      common_count -= count;
    }
  }
  for (const auto& [pool, placement] : placements_) {
    placement->sample_demand(now, common_count + own_counts[pool]);
  }
}

const BrainConfig* PoolPlacements::find_brain(BrainId brain_id) const {
  for (const auto& [pool, placement] : placements_) {
    if (const BrainConfig* brain = placement->get_directory().find_brain(brain_id)) {
      return brain;
    }
  }
  return nullptr;
}

std::vector<proto::ZoneStatus> PoolPlacements::get_zone_statuses() const {
  std::vector<proto::ZoneStatus> zones;
  for (const std::string& pool : config_->list_pool_names()) {
    for (proto::ZoneStatus& zone : placements_.at(pool)->get_zone_statuses()) {
      zones.emplace_back(std::move(zone)).set_pool(pool);
    }
  }
  return zones;
}

std::vector<BrainLoad> PoolPlacements::get_brain_loads(BrainTime now) const {
  std::vector<BrainLoad> loads;
  for (const auto& [pool, placement] : placements_) {
    for (BrainLoad& load : placement->get_brain_loads(now)) {
      loads.emplace_back(std::move(load)).report.set_pool(pool);
    }
  }
  return loads;
}

}  // namespace fleetbrain
