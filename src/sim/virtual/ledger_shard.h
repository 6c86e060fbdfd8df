#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "sim/disk/memory_disk.h"
#include "sim/history/history.h"
#include "sim/virtual/commit_auditor.h"
#include "sim/virtual/ledger_process.h"
#include "sim/virtual/peer_traffic.h"
#include "sim/virtual/thread_pool.h"
#include "sim/world/fault_plan.h"
#include "sim/world/partition_set.h"
#include "sim/world/wan_emulator.h"

namespace fleetbrain::sim {

// The ledger threads and the disks of all machines, and the network between them. A message between
// brains is far faster than a window is long, so the machines are divided among lanes that advance
// together in steps of one such message's delay. A small cluster has a single lane.
class LedgerShard {
 public:
  LedgerShard(VirtualContext& context, HistoryWriter& history);

  // Uses `threads` only if there are several lanes.
  void run_window(ThreadPool& threads);

  // For faults, between windows.
  void start_process(std::uint32_t machine, std::uint32_t start_count, const BrainClock& clock);
  void stop_process(std::uint32_t machine);
  void set_paused(std::uint32_t machine, bool is_paused);
  void step_wall_clock(std::uint32_t machine, Duration offset);
  // The factor is a speed, so it also applies to the remainder of the syncs in progress.
  void set_sync_time_factor(std::uint32_t machine, double factor) {
    machines_[machine].sync_time_factor = factor;
  }
  // Changes the brain's configuration file, and makes its processes reload it.
  void edit_config(std::uint32_t brain, const std::function<void(ClusterConfig&)>& edit);
  // From now on the site's voters are at least `min_voter_count` of `members`.
  void set_members(std::uint32_t site, std::vector<std::uint32_t> members,
                   std::size_t min_voter_count);
  [[nodiscard]] std::size_t get_min_voter_count(std::uint32_t site) const {
    return min_voter_counts_[site];
  }
  // The site's replicas are stopped, and will continue with terms of `generation`.
  void reinstate_generation(std::uint32_t site, std::uint32_t generation);
  // Registers the further brain with the next index.
  void add_brain(const BrainLocation& location);
  std::vector<WanEmulator*> list_wans();
  PartitionSet& get_partitions() { return partitions_; }
  CommitAuditor& get_auditor() { return auditor_; }
  // nullptr if the machine runs none.
  LedgerProcess* find_process(std::uint32_t machine) { return machines_[machine].process.get(); }
  // The leaders are those of the newest commits.
  [[nodiscard]] const ClusterView& get_view() const { return view_; }

  // For the processes and the warehouse. `machine` is the caller's, which selects its lane.
  VirtualContext& get_context() { return context_; }
  [[nodiscard]] Duration get_time(std::uint32_t machine = 0) const {
    return lanes_[context_.network.get_ledger_lane(machine)].now;
  }
  [[nodiscard]] WallTime get_wall_time(std::uint32_t machine) const;
  [[nodiscard]] std::uint32_t get_brain(std::uint32_t machine) const {
    return context_.network.get_brain(machine);
  }
  [[nodiscard]] const std::shared_ptr<const ClusterConfig>& get_config(std::uint32_t brain) const {
    return configs_[brain];
  }
  // The machine's revoked_keys directory, which no disk fault changes.
  std::set<KeyRevocation>& get_revocations(std::uint32_t machine, SiteId site_id) {
    return machines_[machine].revocations[site_id];
  }
  HistoryRecords& get_history_records(std::uint32_t machine, SiteId site_id) {
    return machines_[machine].history_records[site_id];
  }
  proto::RecoveryRecord& get_recovery_record(std::uint32_t machine, SiteId site_id) {
    return machines_[machine].recovery_records[site_id];
  }
  // Copies the recovery records of every machine to all others.
  void share_records(SiteId site_id);
  MemoryDisk& get_disk(std::uint32_t machine) { return *machines_[machine].disk; }
  // An event for another machine needs a delay of at least kLocalNetworkDelay.
  void schedule_event(std::uint32_t machine, Duration delay, LedgerEvent event);
  void post_to_brain(std::uint32_t machine, BrainEvent event);
  void send_peer_message(std::uint32_t machine, std::uint32_t receiver, proto::PeerMessage message);
  void record_outdated_replica(std::uint32_t machine, SiteId site_id);
  // Required at the end of the run.
  void flush_history();
  void observe_commit(std::uint32_t machine, const CommitEvent& event);

 private:
  struct Machine {
    std::unique_ptr<MemoryDisk> disk;
    std::unique_ptr<LedgerProcess> process;
    std::uint32_t start_count = 0;
    Duration wall_clock_offset{};
    double sync_time_factor = 1;
    bool is_paused = false;
    std::vector<LedgerEvent> deferred_events;
    std::map<SiteId, proto::RecoveryRecord> recovery_records;
    std::map<SiteId, std::set<KeyRevocation>> revocations;
    std::map<SiteId, HistoryRecords> history_records;
    PeerTraffic traffic;
  };

  struct alignas(64) Lane {
    Random random;
    WanEmulator wan;
    Duration now{};
    std::uint64_t next_serial = 0;
    std::vector<std::pair<std::uint32_t, CommitEvent>> commits;  // By machine; not yet audited.
    std::vector<ReplicaOutdatedEvent> outdated_replicas;
  };

  Lane& get_lane(std::uint32_t machine) {
    return lanes_[context_.network.get_ledger_lane(machine)];
  }
  void trace_peer_traffic();
  void run_lane(std::size_t lane_index, Duration end_time);
  void audit_commit(std::uint32_t machine, const CommitEvent& event);
  void dispatch_event(LedgerEvent event);
  void schedule_sync(std::uint32_t machine, Duration delay, SiteId site_id, SyncId sync_id);
  void deliver_peer_message(std::uint32_t machine, std::uint32_t receiver_machine,
                            Duration wan_delay, proto::PeerMessage message);
  void report_disconnect(std::uint32_t stopped_machine, std::uint32_t peer_machine);
  Duration draw_peer_delay(std::uint32_t machine);
  // Absent if a partition or the WAN drops the message.
  std::optional<Duration> cross_wan(std::uint32_t machine, std::uint32_t receiver,
                                    std::size_t byte_count);

  VirtualContext& context_;
  HistoryWriter& history_;
  std::vector<Lane> lanes_;
  Duration traffic_trace_time_ = PeerTraffic::kInterval;
  std::vector<Machine> machines_;
  PartitionSet partitions_;
  CommitAuditor auditor_;
  ClusterView view_;
  std::vector<std::uint64_t> leader_terms_;                    // Per site.
  std::vector<std::size_t> min_voter_counts_;                  // Per site.
  std::vector<std::shared_ptr<const ClusterConfig>> configs_;  // Per brain.
  bool records_commit_times_;
};

// The one-way delay of a TCP connection within a data centre.
inline constexpr Duration kLocalNetworkDelay = 100us;
// What a correct wall clock shows at time 0.
inline constexpr WallTime kStartOfRun = std::chrono::sys_days{std::chrono::January / 1 / 2030};

}  // namespace fleetbrain::sim
