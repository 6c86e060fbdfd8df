#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <span>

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
  // Starts to load the entry into the CPU's cache. Call it for a group of robots before using any,
  // so that their cache misses overlap.
  void prefetch_robot(RobotKey key) const;
  // The same without the plan, which is most of the entry, and which few messages need on arrival.
  void prefetch_service(RobotKey key) const;
  // Loads what the start of a batch reads.
  void prefetch_batch(std::span<const RobotKey> keys);

  PictureMemory& get_picture_memory() { return picture_memory_; }
  // If that memory is exhausted, releases the pictures of the robots that send no requests.
  void reclaim_picture_memory();

 private:
  struct Slot {
    std::unique_ptr<RobotEntry> entry;
    const RobotService* service = nullptr;  // The entry's, so that both can be prefetched at once.
  };

  PictureMemory picture_memory_;
  boost::unordered_flat_map<RobotKey, Slot> robots_;
};

}  // namespace fleetbrain
