#include "brain/robot_table.h"

#include "support/common/prefetch.h"

namespace fleetbrain {

RobotEntry& RobotTable::ensure_robot(RobotKey key) {
  std::unique_ptr<RobotEntry>& robot = robots_[key];
  if (robot == nullptr) {
    robot = std::make_unique<RobotEntry>();
    robot->service = {.key = key, .site_id = get_site_id(key)};
  }
  return *robot;
}

RobotEntry* RobotTable::find_robot(RobotKey key) {
  const auto entry = robots_.find(key);
  return entry != robots_.end() ? entry->second.get() : nullptr;
}

void RobotTable::erase_idle_robots(BrainTime now) {
  constexpr Duration kEntryLifetime = 60s;
  erase_if(robots_, [&](const auto& entry) {
    RobotEntry& robot = *entry.second;
    if (now - robot.last_message_time <= kEntryLifetime || robot.batch_count > 0 ||
        robot.service.state != ServiceState::kAbsent) {
      return false;
    }
    robot.pictures.release_all_pictures(picture_memory_);
    return true;
  });
}

void RobotTable::reclaim_picture_memory() {
  if (!std::exchange(picture_memory_.is_exhausted, false)) {
    return;
  }
  for (const auto& [key, robot] : robots_) {
    if (robot->service.state == ServiceState::kAbsent) {
      robot->pictures.release_all_pictures(picture_memory_);
    }
  }
}

void RobotTable::prefetch_robot(RobotKey key) const {
  if (const auto entry = robots_.find(key); entry != robots_.end()) {
    prefetch_object(*entry->second);
  }
}

}  // namespace fleetbrain
