#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "sim/disk/memory_disk.h"
#include "sim/history/history.h"
#include "sim/virtual/commit_auditor.h"
#include "sim/virtual/ledger_process.h"
#include "sim/world/fault_plan.h"
#include "sim/world/partition_set.h"

namespace fleetbrain::sim {

// The ledger threads and the disks of all machines, and the network between them. They share one
// shard because a message between brains can be far faster than a window is long.
class LedgerShard {
 public:
  LedgerShard(VirtualContext& context, HistoryWriter& history);

  void run_window();

  // For faults, between windows.
  void start_process(std::uint32_t machine, std::uint32_t start_count, const BrainClock& clock);
  void stop_process(std::uint32_t machine);
  void set_paused(std::uint32_t machine, bool is_paused);
  void step_wall_clock(std::uint32_t machine, Duration offset);
  PartitionSet& get_partitions() { return partitions_; }
  CommitAuditor& get_auditor() { return auditor_; }
  // nullptr if the machine runs none.
  LedgerProcess* find_process(std::uint32_t machine) { return machines_[machine].process.get(); }
  // The leaders are those of the newest commits.
  [[nodiscard]] const ClusterView& get_view() const { return view_; }

  // For the processes and the warehouse.
  VirtualContext& get_context() { return context_; }
  [[nodiscard]] Duration get_time() const { return now_; }
  [[nodiscard]] WallTime get_wall_time(std::uint32_t machine) const;
  [[nodiscard]] std::uint32_t get_brain(std::uint32_t machine) const {
    return machine % context_.scenario.brains.count;
  }
  MemoryDisk& get_disk(std::uint32_t machine) { return *machines_[machine].disk; }
  void schedule_event(Duration delay, LedgerEvent event);
  void post_to_brain(std::uint32_t machine, BrainEvent event);
  void send_peer_message(std::uint32_t machine, std::uint32_t receiver, proto::PeerMessage message);
  void observe_commit(std::uint32_t machine, const CommitEvent& event);

 private:
  struct Machine {
    std::unique_ptr<MemoryDisk> disk;
    std::unique_ptr<LedgerProcess> process;
    std::uint32_t start_count = 0;
    Duration wall_clock_offset{};
    bool is_paused = false;
    std::vector<LedgerEvent> deferred_events;
  };

  void dispatch_event(LedgerEvent event);
  void schedule_sync(std::uint32_t machine, Duration delay, SiteId site_id, SyncId sync_id);
  void deliver_peer_message(std::uint32_t machine, std::uint32_t receiver_machine,
                            proto::PeerMessage message);
  void report_disconnect(std::uint32_t machine, std::uint32_t stopped_brain);
  Duration draw_peer_delay();

  VirtualContext& context_;
  HistoryWriter& history_;
  Random random_;
  Duration now_{};
  std::uint64_t next_serial_ = 0;
  std::vector<Machine> machines_;
  PartitionSet partitions_;
  CommitAuditor auditor_;
  ClusterView view_;
  std::vector<std::uint64_t> leader_terms_;  // Per site.
};

// The one-way delay of a TCP connection within a data centre.
inline constexpr Duration kLocalNetworkDelay = 100us;

}  // namespace fleetbrain::sim
