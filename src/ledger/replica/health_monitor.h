#pragma once

#include <deque>
#include <optional>
#include <string>

#include "raft/types.h"

namespace fleetbrain {

// Decides whether a leader or follower can help to commit a write. Its role does not show that,
// because heartbeats need neither a sync nor a matching log.
class HealthMonitor {
 public:
  // The API's timeout: a write that waits for longer has failed.
  static constexpr Duration kMaxDelay = 3s;
  // A write waits for the sync in progress, and then for its own.
  static constexpr Duration kMaxSyncDuration = kMaxDelay / 2;

  void record_sync_start(BrainTime now) { sync_start_time_ = now; }
  void record_sync_completion(BrainTime now);
  void record_progress(BrainTime now, const raft::ReplicationProgress& progress);
  // Returns an empty string if nothing exceeds these limits.
  [[nodiscard]] std::string describe_problem(BrainTime now, bool is_leader) const;

 private:
  struct Target {
    BrainTime time;
    raft::LogIndex index = 0;
  };

  [[nodiscard]] bool is_sync_late(BrainTime now) const;

  std::optional<BrainTime> sync_start_time_;
  BrainTime slow_disk_expiry_time_ = BrainTime::min();
  std::deque<Target> targets_;  // Samples of target_index above the commit index, oldest first.
  Duration reply_silence_{};
  Duration long_round_trip_{};
};

}  // namespace fleetbrain
