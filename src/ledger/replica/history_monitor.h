#pragma once

#include "ledger/replica/ledger_environment.h"
#include "raft/node.h"

namespace fleetbrain {

// Passes a replica's HistoryRecords to its Raft node, and records the generations that the
// replica's history starts or outlasts.
class HistoryMonitor {
 public:
  HistoryMonitor(LedgerEnvironment& environment, SiteId site_id, raft::Node& raft);

  // Call it after each drain of the node.
  void poll_records(BrainTime now);
  // Call it before the node's first input, and after poll_records. If `is_generation_due`, the next
  // leader starts a generation with a hold, so no recorded generation needs to stop the election.
  void update_node(std::uint32_t state_generation, bool is_generation_due);
  // Records that no generation up to `generation` replaces this history.
  void cover_generation(std::uint32_t generation);
  [[nodiscard]] bool is_covered(std::uint32_t generation) const {
    return generation <= records_.covered_generation;
  }

 private:
  void load_records();
  [[nodiscard]] bool has_quorum() const;
  [[nodiscard]] std::uint32_t get_covered_generation() const;

  LedgerEnvironment& environment_;
  SiteId site_id_;
  raft::Node& raft_;
  raft::ExternalRecords records_;
  std::vector<GenerationRecord> generations_;
  std::uint32_t initial_newest_generation_ = 0;  // records_.newest_generation at construction.
  std::uint64_t loaded_change_count_ = 0;
  BrainTime poll_time_ = BrainTime::min();
  // The polls with a quorum that must follow before records_.newest_generation is outlasted.
  int remaining_poll_count_ = 0;
};

}  // namespace fleetbrain
