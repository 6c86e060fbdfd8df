#include "sim/virtual/fleet.h"

#include <fmt/core.h>

#include <algorithm>

#include "support/common/check.h"

namespace fleetbrain::sim {

Fleet::Fleet(VirtualContext& context, std::vector<std::vector<std::uint32_t>> fault_robots)
    : context_(context),
      fault_robots_(std::move(fault_robots)),
      locations_(list_robots(context.scenario)),
      original_count_(locations_.size()) {
  for (std::uint32_t fault = 0; fault < fault_robots_.size(); ++fault) {
    if (context.scenario.faults[fault].kind == FaultKind::kRobotClone) {
      for (const std::uint32_t robot : fault_robots_[fault]) {
        clones_[{fault, robot}] = static_cast<std::uint32_t>(locations_.size());
        locations_.push_back(locations_[robot]);
      }
    }
  }
  key_generations_.resize(locations_.size());
}

Result<> Fleet::create_shards(HistorySink& history) {
  Network& network = context_.network;
  network.robot_addresses.resize(locations_.size());
  for (const std::vector<ShardRobot>& robots : divide_robots()) {
    const auto shard = static_cast<std::uint32_t>(shards_.size());
    for (std::uint32_t index = 0; index < robots.size(); ++index) {
      network.robot_addresses[robots[index].robot] = {shard, index};
    }
    auto writer = history.open_writer(fmt::format("robots-{}", shard));
    RETURN_IF_ERROR(writer);
    writers_.push_back(*std::move(writer));
    network.robot_queues.emplace_back();
    shards_.emplace_back(context_, shard, robots, *writers_.back());
  }
  return {};
}

// Enough shards to balance many threads, and few enough to keep their history files open.
std::vector<std::vector<ShardRobot>> Fleet::divide_robots() const {
  constexpr std::size_t kMinShardSize = 64;
  constexpr std::size_t kMaxShardCount = 256;
  const std::size_t shard_size = std::max(kMinShardSize, locations_.size() / kMaxShardCount);
  const bool keeps_access_points_whole = has_limited_airtime(context_.scenario);
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<ShardRobot>> access_points;
  for (std::uint32_t robot = 0; robot < locations_.size(); ++robot) {
    const RobotLocation& location = locations_[robot];
    access_points[{location.site, location.access_point}].push_back({robot, location});
  }
  std::vector<std::vector<ShardRobot>> shards;
  for (const auto& [key, robots] : access_points) {
    for (const ShardRobot& robot : robots) {
      const bool may_split = !keeps_access_points_whole || &robot == &robots.front();
      if (shards.empty() || (may_split && shards.back().size() >= shard_size)) {
        shards.emplace_back();
      }
      shards.back().push_back(robot);
    }
  }
  return shards;
}

void Fleet::start_phase(Duration now, Phase phase) {
  for (std::uint32_t robot = 0; robot < original_count_; ++robot) {
    if (phase == Phase::kWarmup && !locations_[robot].join_fault) {
      power_on(now, robot);
    } else if (phase == Phase::kMeasurement) {
      get_disk(robot).save_stale_copy();
    }
  }
}

void Fleet::start_fault(Duration now, std::uint32_t fault_index,
                        const std::vector<std::uint32_t>& brains) {
  for (RobotShard& shard : shards_) {
    shard.start_fault(now, fault_index, brains);
  }
  const Fault& fault = context_.scenario.faults[fault_index];
  for (const std::uint32_t robot : fault_robots_[fault_index]) {
    if (fault.kind == FaultKind::kRobotJoin) {
      power_on(now, robot);
    } else if (fault.kind == FaultKind::kRobotRestart) {
      power_off(now, robot, fault.disk);
      if (fault.disk == DiskState::kStale) {
        copied_journals_[robot] = false;
      }
    } else if (is_arm_fault(fault)) {
      const RobotAddress& address = context_.network.robot_addresses[robot];
      shards_[address.shard].set_fault(now, address.arm_index, &fault);
    } else if (fault.kind == FaultKind::kRobotPause) {
      set_paused(now, robot, true);
    } else if (fault.kind == FaultKind::kRobotClone) {
      const std::uint32_t clone = clones_.at({fault_index, robot});
      get_disk(clone) = get_disk(robot);
      get_disk(clone).finish_write();
      install_key(clone, key_generations_[robot]);
      power_on(now, clone);
      copied_journals_[robot] = true;
    }
  }
}

void Fleet::end_fault(Duration now, std::uint32_t fault_index) {
  for (RobotShard& shard : shards_) {
    shard.end_fault(now, fault_index);
  }
  const FaultKind kind = context_.scenario.faults[fault_index].kind;
  for (const std::uint32_t robot : fault_robots_[fault_index]) {
    if (is_arm_fault(context_.scenario.faults[fault_index])) {
      const RobotAddress& address = context_.network.robot_addresses[robot];
      shards_[address.shard].set_fault(now, address.arm_index, nullptr);
      continue;
    }
    if (kind == FaultKind::kRobotPause) {
      set_paused(now, robot, false);
      continue;
    }
    if (kind == FaultKind::kRobotRevoke || kind == FaultKind::kRobotTakeover) {
      continue;
    }
    if (kind == FaultKind::kRobotClone) {
      // The clone's boot has fenced the original permanently, so the operator restarts it.
      power_off(now, clones_.at({fault_index, robot}), DiskState::kKeep);
      power_off(now, robot, DiskState::kKeep);
      copied_journals_[robot] = false;
    }
    power_on(now, robot);
  }
}

const SimulatedArm& Fleet::get_arm(Duration now, std::uint32_t robot) {
  const RobotAddress& address = context_.network.robot_addresses[robot];
  return shards_[address.shard].get_arm(now, address.arm_index);
}

void Fleet::restart_robot(Duration now, std::uint32_t robot) {
  power_off(now, robot, DiskState::kKeep);
  power_on(now, robot);
}

void Fleet::record_ledger_reset(Duration now, std::uint32_t site) {
  std::erase_if(copied_journals_, [&](const auto& entry) {
    const auto [robot, has_clone] = entry;
    if (locations_[robot].site != site) {
      return false;
    }
    // A robot under cloud control has booted, and learned from the ledger what its journal lacks.
    if (has_clone || !get_arm(now, robot).is_under_cloud_control() || reset_sites_.contains(site)) {
      rolled_back_robots_.insert(robot);
    }
    return true;
  });
  reset_sites_.insert(site);
}

std::vector<std::uint32_t> Fleet::list_rolled_back_robot_ids(std::uint32_t site) const {
  std::vector<std::uint32_t> robot_ids;
  for (std::uint32_t robot = 0; robot < original_count_; ++robot) {
    if (locations_[robot].site == site &&
        (rolled_back_robots_.contains(robot) || copied_journals_.contains(robot))) {
      robot_ids.push_back(locations_[robot].robot_id);
    }
  }
  return robot_ids;
}

bool Fleet::has_moved_item(Duration now, std::uint32_t site, const std::string& task_id) {
  for (std::uint32_t robot = 0; robot < locations_.size(); ++robot) {
    get_arm(now, robot);
  }
  return std::ranges::any_of(shards_, [&](const RobotShard& shard) {
    return std::ranges::any_of(shard.get_moved_items(), [&](const MovedItem& item) {
      return item.site == site && item.task_id == task_id;
    });
  });
}

bool Fleet::holds_permit(Duration now, std::uint32_t site, const std::string& task_id,
                         std::uint64_t max_attempt) {
  for (std::uint32_t robot = 0; robot < locations_.size(); ++robot) {
    const SimulatedArm& arm = get_arm(now, robot);
    if (locations_[robot].site == site && !paused_robots_.contains(robot) &&
        arm.get_pick_state() == PickState::kPermitted && arm.get_item_task().id == task_id &&
        arm.get_item_task().attempt <= max_attempt) {
      return true;
    }
  }
  return false;
}

bool Fleet::poll_new_attempts(Duration now) {
  bool has_new_attempt = false;
  for (std::uint32_t robot = 0; robot < original_count_; ++robot) {
    const RobotTask& task = get_arm(now, robot).get_item_task();
    has_new_attempt |= polled_attempts_.emplace(robot, task.id, task.attempt).second;
  }
  return has_new_attempt;
}

std::string Fleet::describe_unrecovered_robot(Duration now) {
  for (std::uint32_t robot = 0; robot < original_count_; ++robot) {
    const SimulatedArm& arm = get_arm(now, robot);
    if (!arm.is_powered_on()) {
      continue;
    }
    const RobotStatus status = arm.get_status(now);
    if (!arm.is_under_cloud_control() || arm.get_pick_state() != PickState::kIdle ||
        status.unsaved_outcome_count > 0) {
      return fmt::format(
          "site={} robot={} has session_state={} refusal=\"{}\" owner={} pick_state={} "
          "unsaved_outcome_count={}",
          locations_[robot].site, locations_[robot].robot_id, static_cast<int>(status.state),
          status.refusal, status.owner_id.value, static_cast<int>(arm.get_pick_state()),
          status.unsaved_outcome_count);
    }
  }
  return {};
}

Result<> Fleet::finish_run(Duration now) {
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    shards_[shard].finish_run(now);
    RETURN_IF_ERROR(writers_[shard]->close_output());
  }
  return {};
}

void Fleet::power_on(Duration now, std::uint32_t robot) {
  const RobotAddress& address = context_.network.robot_addresses[robot];
  shards_[address.shard].power_on(now, address.arm_index, key_generations_[robot]);
}

void Fleet::power_off(Duration now, std::uint32_t robot, DiskState disk) {
  const RobotAddress& address = context_.network.robot_addresses[robot];
  shards_[address.shard].power_off(now, address.arm_index, disk);
}

void Fleet::set_paused(Duration now, std::uint32_t robot, bool is_paused) {
  const RobotAddress& address = context_.network.robot_addresses[robot];
  shards_[address.shard].set_paused(now, address.arm_index, is_paused);
  if (is_paused) {
    paused_robots_.insert(robot);
  } else {
    paused_robots_.erase(robot);
  }
}

JournalDisk& Fleet::get_disk(std::uint32_t robot) {
  const RobotAddress& address = context_.network.robot_addresses[robot];
  return shards_[address.shard].get_disk(address.arm_index);
}

}  // namespace fleetbrain::sim
