#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <functional>
#include <memory>
#include <ranges>

#include "brain/robot_entry.h"

namespace fleetbrain {

// The scheduling state of the robots that have sent a message recently.
class RobotTable {
 public:
  // Creates the entry if there is none. It stays at its address until erase_idle_robots.
  RobotEntry& ensure_robot(RobotKey key);
  // Returns nullptr if there is no entry.
  RobotEntry* find_robot(RobotKey key);
  // Erases the robots that have sent nothing for a long time, unless they are served or shed.
  void erase_idle_robots(BrainTime now);
  // These start to load an entry into the CPU's cache, the second also its plan. Call them for a
  // group of robots before using any, so that their cache misses overlap.
  void prefetch_robot(RobotKey key) const;
  void prefetch_plans(std::ranges::forward_range auto&& keys) const {
    std::ranges::for_each(keys, std::bind_front(&RobotTable::prefetch_robot, this));
    std::ranges::for_each(keys, std::bind_front(&RobotTable::prefetch_plan, this));
  }

  PictureMemory& get_picture_memory() { return picture_memory_; }
  // If that memory is exhausted, releases the pictures of the robots that send no requests.
  void reclaim_picture_memory();

 private:
  void prefetch_plan(RobotKey key) const;

  PictureMemory picture_memory_;
  boost::unordered_flat_map<RobotKey, std::unique_ptr<RobotEntry>> robots_;
};

}  // namespace fleetbrain
