#pragma once

#include <map>
#include <optional>

#include "ledger/replica/node_context.h"
#include "ledger/replica/replica_store.h"

// A snapshot is pulled a few chunks at a time, so the receiver sets the pace and neither side holds
// more than those in memory.
namespace fleetbrain {

// Serves snapshots of one store to other replicas and to backups.
class SnapshotSender {
 public:
  SnapshotSender(NodeContext& context, ReplicaStore& store) : context_(context), store_(store) {}

  proto::SnapshotChunk read_chunk(BrainTime now, const proto::SnapshotRequest& request);
  void send_chunks(BrainTime now, BrainId receiver_id, SiteId site_id,
                   proto::SnapshotRequest request);
  // Releases the snapshots of transfers that ended or were abandoned.
  void release_idle_snapshots(BrainTime now);

 private:
  struct Transfer {
    StateSnapshot snapshot;
    BrainTime expiry_time;
  };

  NodeContext& context_;
  ReplicaStore& store_;
  std::map<std::uint64_t, Transfer> transfers_;
};

// Copies another replica's snapshot into the staged state of one store.
class SnapshotReceiver {
 public:
  SnapshotReceiver(NodeContext& context, SiteId site_id, ReplicaStore& store)
      : context_(context), site_id_(site_id), store_(store) {}

  // No-op during a transfer that makes progress.
  void start_transfer(BrainTime now, BrainId source_id);
  // Returns the snapshot's metadata once all of it is staged.
  std::optional<raft::SnapshotMetadata> handle_chunk(BrainTime now,
                                                     const proto::SnapshotChunk& chunk);
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;
  // Empty if there is no transfer.
  [[nodiscard]] std::string describe_progress() const;

 private:
  struct Transfer {
    BrainId source_id;
    std::uint64_t id = 0;
    std::string next_key;
    raft::LogPosition position;  // Of the first chunk.
    std::uint64_t byte_count = 0;
    BrainTime progress_time;  // Of the last chunk, or of the start.
    std::uint32_t chunks_per_request = 1;
    std::uint32_t awaited_chunk_count = 0;
    Duration max_wait_time{};  // For a chunk, since the last request that followed progress.
    Duration retry_interval{};
    BrainTime retry_time;
  };

  void request_chunk(BrainTime now);
  void schedule_retry(BrainTime now);
  void abandon_transfer();

  NodeContext& context_;
  SiteId site_id_;
  ReplicaStore& store_;
  std::optional<Transfer> transfer_;
};

}  // namespace fleetbrain
