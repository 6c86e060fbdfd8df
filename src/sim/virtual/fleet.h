#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "sim/virtual/robot_shard.h"

namespace fleetbrain::sim {

// All robots of a virtual run, in shards that depend only on the scenario. Called between windows,
// except for RobotShard::run_window.
class Fleet {
 public:
  // `fault_robots` is the result of plan_fault_robots.
  Fleet(VirtualContext& context, std::vector<std::vector<std::uint32_t>> fault_robots);

  // Opens one writer for each shard.
  Result<> create_shards(HistorySink& history);
  std::deque<RobotShard>& get_shards() { return shards_; }

  void start_phase(Duration now, Phase phase);
  // Both accept every fault.
  void start_fault(Duration now, std::uint32_t fault_index,
                   const std::vector<std::uint32_t>& brains);
  void end_fault(Duration now, std::uint32_t fault_index);
  [[nodiscard]] const std::vector<std::uint32_t>& get_fault_robots(
      std::uint32_t fault_index) const {
    return fault_robots_[fault_index];
  }

  [[nodiscard]] const RobotLocation& get_location(std::uint32_t robot) const {
    return locations_[robot];
  }
  // Runs the arm's ticks up to `now` first.
  const SimulatedArm& get_arm(Duration now, std::uint32_t robot);
  void restart_robot(Duration now, std::uint32_t robot);
  // Takes effect at the robot's next boot.
  void install_key(std::uint32_t robot, std::uint32_t key_generation) {
    key_generations_[robot] = key_generation;
  }
  // Call it when the site's ledger stops for a restore or a forced recovery.
  void record_ledger_reset(Duration now, std::uint32_t site);
  [[nodiscard]] bool has_had_ledger_reset(std::uint32_t site) const {
    return reset_sites_.contains(site);
  }
  // The robots whose journal was an old or second copy at a reset, before the ledger could tell
  // them.
  [[nodiscard]] std::vector<std::uint32_t> list_rolled_back_robot_ids(std::uint32_t site) const;
  // Whether any attempt has moved the task's item.
  bool has_moved_item(Duration now, std::uint32_t site, const std::string& task_id);
  // Whether a running robot may still close its gripper for an attempt of at most `max_attempt`.
  bool holds_permit(Duration now, std::uint32_t site, const std::string& task_id,
                    std::uint64_t max_attempt);

  // Describes the first powered-on robot that is not under cloud control, or that has a task or an
  // unsaved outcome. Returns an empty string if there is none.
  std::string describe_unrecovered_robot(Duration now);
  // Whether a robot has started an attempt since the previous call.
  bool poll_new_attempts(Duration now);
  Result<> finish_run(Duration now);

 private:
  [[nodiscard]] std::vector<std::vector<ShardRobot>> divide_robots() const;
  void power_on(Duration now, std::uint32_t robot);
  void power_off(Duration now, std::uint32_t robot, DiskState disk);
  void set_paused(Duration now, std::uint32_t robot, bool is_paused);
  JournalDisk& get_disk(std::uint32_t robot);

  VirtualContext& context_;
  std::vector<std::vector<std::uint32_t>> fault_robots_;
  std::vector<RobotLocation> locations_;  // list_robots, and then the clones.
  std::size_t original_count_;
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::uint32_t> clones_;  // By (fault, robot).
  std::vector<std::unique_ptr<HistoryWriter>> writers_;
  std::deque<RobotShard> shards_;
  std::vector<std::uint32_t> key_generations_;  // Per robot.
  // By site and task id.
  std::set<std::uint32_t> paused_robots_;
  std::set<std::tuple<std::uint32_t, std::string, std::uint64_t>> polled_attempts_;
  // The robots that have had a stale disk or a clone, and whether the clone still runs.
  std::map<std::uint32_t, bool> copied_journals_;
  std::set<std::uint32_t> rolled_back_robots_;
  std::set<std::uint32_t> reset_sites_;  // Their ledgers no longer know every permit.
};

}  // namespace fleetbrain::sim
