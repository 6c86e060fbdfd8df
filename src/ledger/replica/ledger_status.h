#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"

namespace fleetbrain {

enum class ReplicaRole { kStopped, kRecovering, kFollower, kCandidate, kLeader };

// Returns the lower-case name, such as "leader".
std::string_view get_role_name(ReplicaRole role);

struct ReplicaStatus {
  SiteId site_id;
  ReplicaRole role = ReplicaRole::kStopped;
  // It leads or follows a leader, and can help to commit a write. Every health check uses this.
  bool is_healthy = false;
  std::optional<BrainId> leader_id;
  std::vector<BrainId> members;         // The voters.
  std::vector<BrainId> target_members;  // The voters once a membership change has ended.
  bool is_changing_members = false;
  std::uint64_t voter_change_count = 0;
  std::uint64_t term = 0;
  std::uint64_t last_index = 0;
  std::uint64_t commit_index = 0;
  std::uint64_t applied_index = 0;
  std::uint64_t task_count = 0;  // Ever submitted.
  std::uint64_t pick_count = 0;
  bool is_replaced = false;  // See raft::Status for these two.
  std::optional<BrainId> rival_id;
  std::vector<std::uint32_t> quarantined_stores;  // Their numbers, oldest first.
  std::uint32_t ledger_version = 0;  // The site's active version; 0 while the replica is stopped.
  std::string detail;                // Why the replica is not healthy, or which member is too old.
};

// Totals since the process started.
struct LedgerCounters {
  std::uint64_t request_count = 0;
  std::uint64_t unavailable_request_count = 0;
  std::uint64_t applied_command_count = 0;
  std::uint64_t sync_count = 0;
  std::uint64_t sync_time_ns = 0;
  std::uint64_t won_election_count = 0;
  std::uint64_t sent_snapshot_count = 0;
  std::uint64_t installed_snapshot_count = 0;
  std::uint64_t storage_failure_count = 0;
  std::uint64_t version_mismatch_count = 0;  // Of ignored peer messages and items.
};

struct LedgerStatus {
  std::vector<ReplicaStatus> replicas;  // Sorted by site_id.
  LedgerCounters counters;
  std::uint64_t pending_request_count = 0;
  // Every replica on this brain is healthy.
  bool is_ready = true;
};

}  // namespace fleetbrain
