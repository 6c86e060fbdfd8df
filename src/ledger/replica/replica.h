#pragma once

#include <memory>

#include "ledger/replica/health_monitor.h"
#include "ledger/replica/node_context.h"
#include "ledger/replica/replica_store.h"
#include "ledger/replica/service_host.h"
#include "ledger/replica/snapshot_transfer.h"
#include "raft/node.h"

namespace fleetbrain {

// One running member of a site's group: drives its Raft node against its store. Every non-const
// method, the constructor included, can throw StorageFailure, after which it must be destroyed.
class Replica {
 public:
  // `replacement_state` is the hard state to use if `store` has none.
  Replica(BrainTime now, NodeContext& context, const SiteConfig& site,
          std::unique_ptr<KeyValueStore> store, const raft::HardState& replacement_state = {});

  // Takes a Raft message, a snapshot request or a snapshot chunk.
  void handle_item(BrainTime now, BrainId sender_id, proto::PeerItem& item);
  // Answers STATUS_UNAVAILABLE unless is_serving().
  void handle_request(BrainTime now, const proto::LedgerRequest& request, LedgerCallback callback);
  // Requires is_serving(). `callback` is dropped if the replica stops first.
  void confirm_read(SiteHost::ReadCallback callback) {
    service_host_->confirm_read(std::move(callback));
  }
  void handle_sync_completion(BrainTime now, const SyncCompletion& completion);
  void choose_history(BrainTime now, const proto::AdminRequest::ChooseHistory& choice);
  void update_config(BrainTime now);
  // Does all queued and due work.
  void handle_timeout(BrainTime now);
  [[nodiscard]] BrainTime get_next_deadline() const;

  // The output of a call through this reference is drained by the next handle_timeout.
  raft::Node& modify_raft();
  [[nodiscard]] const raft::Node& get_raft() const { return raft_; }
  SnapshotSender& get_snapshot_sender() { return snapshot_sender_; }
  [[nodiscard]] bool is_serving() const { return service_host_->is_serving(); }
  [[nodiscard]] const SiteState& get_state() const { return service_host_->get_state(); }
  [[nodiscard]] bool has_data() const { return store_.has_data(); }
  // True while closing the store, or any other sync, would block on a stalled disk.
  [[nodiscard]] bool has_stalled_sync() const { return has_stalled_sync_; }
  // What every member must support. A restore raises it before a leader raises the state's version,
  // so that no older build can lead the new generation.
  [[nodiscard]] std::uint32_t get_ledger_version() const { return store_.get_format_version(); }
  // True if `message` is of a generation that this replica cannot join. Such a message only decides
  // which of the two histories stays, so its sender's ledger version does not matter.
  [[nodiscard]] bool is_from_other_history(const raft::Message& message) const;
  [[nodiscard]] ReplicaStatus get_status(BrainTime now) const;

 private:
  struct Sync {
    SyncId id;
    raft::WriteId write_id = 0;  // 0 for an idle sync.
    BrainTime start_time;
  };

  // The time before which the service's commands and reads are not passed to Raft.
  [[nodiscard]] BrainTime get_batch_deadline() const;
  void process_output(BrainTime now);
  void save_membership();
  void start_sync(BrainTime now);
  void install_snapshot(BrainTime now, const raft::SnapshotMetadata& metadata);
  void report_commit(BrainTime now);
  void compact_log(BrainTime now);

  NodeContext& context_;
  SiteId site_id_;
  ReplicaStore store_;
  raft::Node raft_;
  std::unique_ptr<ServiceHost> service_host_;
  SnapshotSender snapshot_sender_;
  SnapshotReceiver snapshot_receiver_;
  raft::Output output_;
  bool has_output_ = true;
  MembershipRecord saved_membership_;

  std::optional<raft::WriteId> unsynced_write_id_;  // The last one that no sync covers.
  std::optional<Sync> sync_;
  BrainTime sync_end_time_;
  bool has_stalled_sync_ = false;
  HealthMonitor health_;
  // Where the current compaction interval starts, and the bytes applied since.
  raft::LogIndex interval_start_index_;
  std::size_t interval_byte_count_ = 0;
};

}  // namespace fleetbrain
