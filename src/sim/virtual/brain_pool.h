#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "brain/shutdown_sequence.h"
#include "sim/virtual/brain_shard.h"
#include "sim/virtual/ledger_shard.h"

namespace fleetbrain::sim {

// Starts, stops and disturbs the brain processes of a virtual run, each of which consists of a
// BrainShard and a LedgerProcess. Called between windows, except for BrainShard::run_window.
class BrainPool {
 public:
  BrainPool(VirtualContext& context, LedgerShard& ledger, HistoryWriter& history);

  // Bootstraps every site's replicas and starts every brain.
  Result<> start_cluster();
  std::deque<BrainShard>& get_shards() { return shards_; }
  // The later shards have never had a process.
  [[nodiscard]] std::size_t count_used_shards() const;
  // Starts the further brain's process after its zone's start delay.
  void add_brain(const BrainStartEvent& event);
  // Sends SIGTERM, and SIGKILL after `notice`. The brain never returns.
  void remove_brain(std::uint32_t brain, Duration notice);
  // Keeps the disks' content for DiskState::kStale.
  void save_stale_images();

  // Each accepts every fault. `brains` is the resolved target.
  void start_fault(std::uint32_t fault_index, const std::vector<std::uint32_t>& brains);
  void end_pause(std::uint32_t fault_index);
  // Returns false, and does nothing, while a brain that is to restart is still draining.
  [[nodiscard]] bool end_fault(std::uint32_t fault_index);
  // Call it after each window. Advances starts and drains, and notes which brains have recovered
  // their disks.
  void poll_processes();

  // Kills the brains, and keeps any fault from restarting them until they are released.
  void hold_stopped(const std::vector<std::uint32_t>& brains);
  void release_stopped(const std::vector<std::uint32_t>& brains);
  // Counts the brain's disk as lost until it has caught up, unless a site cannot tolerate that.
  [[nodiscard]] bool try_record_disk_loss(std::uint32_t brain);
  [[nodiscard]] bool has_damaged_disk() const { return !damaged_brains_.empty(); }

  // Describes the first replica of a live brain that is not up to date, or returns an empty string.
  std::string describe_unrecovered_replica();

 private:
  struct Machine {
    std::uint32_t start_count = 0;
    std::set<std::uint32_t> pause_faults;
    DiskImage stale_image;
  };
  // Empty until the process, which may be paused, has handled the signal.
  using Drain = std::optional<ShutdownSequence>;

  void configure_joining(std::uint32_t brain, const BrainLocation& location);
  void start_process(std::uint32_t machine);
  void restart_unless_held(std::uint32_t brain);
  [[nodiscard]] bool has_active_fault(std::uint32_t brain, FaultKind kind) const;
  void stop_process(std::uint32_t machine);
  void kill_process(std::uint32_t brain, DiskState disk);
  void start_clone(std::uint32_t fault_index, std::uint32_t brain);
  void stop_clone(std::uint32_t fault_index, std::uint32_t brain);
  void update_pause(std::uint32_t brain);
  void update_conditions(std::uint32_t brain);
  // Returns true once the process can exit.
  bool advance_drain(std::uint32_t brain, Drain& drain);
  [[nodiscard]] bool tolerates_disk_loss(std::uint32_t brain) const;
  bool has_recovered(std::uint32_t brain);

  VirtualContext& context_;
  LedgerShard& ledger_;
  HistoryWriter& history_;
  Random random_;
  std::deque<BrainShard> shards_;
  std::vector<Machine> machines_;
  std::map<std::uint32_t, std::vector<std::uint32_t>> active_faults_;  // Their brains, by fault.
  std::map<std::uint32_t, Drain> drains_;                              // By brain.
  std::map<std::uint32_t, std::uint32_t> clone_faults_;                // By brain.
  std::set<std::uint32_t> damaged_brains_;  // They lost a disk, and have not recovered since.
  std::multiset<std::uint32_t> held_brains_;
  std::map<std::uint32_t, Duration> start_times_;  // By brain, until they come.
  std::map<std::uint32_t, Duration> kill_times_;   // The same.
};

}  // namespace fleetbrain::sim
