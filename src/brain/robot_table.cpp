#include "brain/robot_table.h"

#include "support/common/prefetch.h"

namespace fleetbrain {

RobotEntry& RobotTable::ensure_robot(RobotKey key) {
  Slot& slot = robots_[key];
  std::unique_ptr<RobotEntry>& robot = slot.entry;
  if (robot == nullptr) {
    robot = std::make_unique<RobotEntry>();
    robot->service = {.key = key, .site_id = get_site_id(key)};
    slot.service = &robot->service;
  }
  return *robot;
}

RobotEntry* RobotTable::find_robot(RobotKey key) {
  const auto entry = robots_.find(key);
  return entry != robots_.end() ? entry->second.entry.get() : nullptr;
}

void RobotTable::erase_idle_robots(BrainTime now) {
  constexpr Duration kEntryLifetime = 60s;
  erase_if(robots_, [&](const auto& entry) {
    RobotEntry& robot = *entry.second.entry;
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
  for (const auto& [key, slot] : robots_) {
    if (RobotEntry* robot = slot.entry.get(); robot->service.state == ServiceState::kAbsent) {
      robot->pictures.release_all_pictures(picture_memory_);
    }
  }
}

void RobotTable::prefetch_service(RobotKey key) const {
  if (const auto entry = robots_.find(key); entry != robots_.end()) {
    prefetch_for_write(static_cast<const RobotHeader&>(*entry->second.entry));
    prefetch_for_write(*entry->second.service);
  }
}

// Two passes, because the second reads what the first loads.
void RobotTable::prefetch_batch(std::span<const RobotKey> keys) {
  for (const RobotKey key : keys) {
    prefetch_robot(key);
  }
  for (const RobotKey key : keys) {
    if (const RobotEntry* robot = find_robot(key); robot != nullptr && robot->batch_count == 0) {
      robot->plan.prefetch_links();
    }
  }
}

void RobotTable::prefetch_robot(RobotKey key) const {
  if (const auto entry = robots_.find(key); entry != robots_.end()) {
    prefetch_for_write(*entry->second.entry);
    prefetch_for_write(*entry->second.service);
  }
}

}  // namespace fleetbrain
