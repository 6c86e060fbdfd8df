#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "sim/arm/simulated_arm.h"
#include "sim/virtual/journal_disk.h"
#include "sim/virtual/packet_tamperer.h"
#include "sim/virtual/virtual_context.h"
#include "sim/world/link_emulator.h"
#include "sim/world/zombie.h"

namespace fleetbrain::sim {

struct MovedItem {
  std::uint32_t site = 0;
  std::string task_id;
  std::uint64_t attempt = 0;
};

struct ShardRobot {
  std::uint32_t robot = 0;  // The index in the history.
  RobotLocation location;
};

// Some arms with their links and disks. All methods but run_window are called between windows.
// `arm_index` is an index into the constructor's `robots`.
//
// A fleet does not fit the cache, so an arm's ticks run in bursts: when a packet or a timeout needs
// the arm's state, or when a tick is expected to concern the session. Every tick still runs.
class RobotShard {
 public:
  // `robots` is not empty, and the arms start powered off.
  RobotShard(VirtualContext& context, std::uint32_t shard_index, std::span<const ShardRobot> robots,
             HistoryWriter& history);
  ~RobotShard();

  void run_window();

  void power_on(Duration now, std::uint32_t arm_index, std::uint32_t key_generation);
  void power_off(Duration now, std::uint32_t arm_index, DiskState disk);
  void set_fault(Duration now, std::uint32_t arm_index, const Fault* fault);
  void set_paused(Duration now, std::uint32_t arm_index, bool is_paused);
  JournalDisk& get_disk(std::uint32_t arm_index);
  const SimulatedArm& get_arm(Duration now, std::uint32_t arm_index);
  // Covers the ticks that have run, in a scenario with resolves_doubts or retention_days.
  [[nodiscard]] const std::vector<MovedItem>& get_moved_items() const { return moved_items_; }

  WanEmulator& get_wan() { return links_.get_wan(); }
  // Both accept every fault, and act on those of links and on brain_zombie.
  void start_fault(Duration now, std::uint32_t fault_index,
                   const std::vector<std::uint32_t>& brains);
  void end_fault(Duration now, std::uint32_t fault_index);
  void finish_run(Duration now);

 private:
  struct Arm;
  // Apart from the arms, so that checking it does not load an arm into the cache.
  struct Schedule {
    Duration next_tick_time{};                   // Of the first tick that has not run.
    Duration event_tick_time = Duration::max();  // SimulatedArm::get_next_event_tick_time.
    Duration deadline = Duration::max();         // SimulatedArm::get_next_deadline.
    Duration timeout_time = Duration::max();     // Of the one kTimeout event that counts.
  };

  void prefetch_arms(Duration window_end) const;
  void visit_next_arm();
  // Returns the arm, after running its ticks before `end_time`.
  Arm& run_ticks(std::uint32_t arm_index, Duration end_time);
  void handle_timeout(std::uint32_t arm_index);
  void update_schedule(const Arm& arm);
  void handle_event(RobotEvent event);
  void schedule_timeout(std::uint32_t arm_index);
  void write_journal(Arm& arm, JournalWriteMode mode, std::string_view bytes);
  void finish_journal_write(Arm& arm);
  void transmit_uplink(Arm& arm, Radio radio, std::uint32_t brain, std::string_view packet);
  void transmit_downlink(Arm& arm, Radio radio, std::uint32_t brain, std::string packet);
  void post_uplink(Duration time, std::uint32_t robot, std::uint32_t brain, std::string packet,
                   Random& routing_random);
  void tamper_with_packet(const Arm& arm, Radio radio, LinkDirection direction, std::uint32_t brain,
                          std::string_view packet);
  void inject_packet(const Arm& arm, Radio radio, LinkDirection direction, std::uint32_t brain,
                     TamperedPacket packet, Random& random);

  std::vector<MovedItem> moved_items_;
  VirtualContext& context_;
  EventQueue<RobotEvent>& queue_;
  EventOrigin origin_;
  Random random_;
  // Separate streams, so that forgeries can be shown to leave a history unchanged.
  Random replay_random_;
  Random forgery_random_;
  SecureRandom secure_random_;
  ArmContext arm_context_;
  LinkEmulator links_;
  std::vector<std::unique_ptr<Arm>> arms_;
  std::vector<Schedule> schedules_;
  Duration now_{};
  // The arms tick in turn, evenly spread over kTickPeriod.
  std::size_t next_tick_arm_ = 0;
  Duration tick_round_start_{};
  Duration tick_spacing_;
};

}  // namespace fleetbrain::sim
