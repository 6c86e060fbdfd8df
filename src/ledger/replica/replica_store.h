#pragma once

#include <absl/container/btree_map.h>

#include <memory>

#include "config/cluster_config.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/site_host.h"
#include "proto/storage.pb.h"
#include "raft/types.h"
#include "storage/key_value_store.h"

namespace fleetbrain {

// The state of one slot as of one applied entry.
struct StateSnapshot {
  std::unique_ptr<KeyValueReader> reader;
  std::uint32_t slot = 0;
  raft::SnapshotMetadata metadata;
};

// The Raft log, hard state and site state of one replica, in one KeyValueStore. Every method,
// the constructor included, can throw StorageFailure.
class ReplicaStore : public raft::LogReader, public StateStore {
 public:
  // Checks the format version and the group, or records them in an empty store.
  ReplicaStore(std::unique_ptr<KeyValueStore> store, const SiteConfig& site,
               std::uint32_t max_ledger_version = kMaxLedgerVersion);

  [[nodiscard]] std::uint32_t get_format_version() const { return identity_.format_version(); }
  // Raises the store's format version to `ledger_version`, so that an older build refuses the
  // store. Throws if it exceeds `max_ledger_version`.
  void require_version(std::uint32_t ledger_version);

  // StoreIdentity.reinstated_term; std::nullopt without the mark of a reinstatement.
  [[nodiscard]] std::optional<raft::Term> get_reinstated_term() const;
  // Each changes the mark durably. The default of `term` is the stored one. A mark's never falls.
  void mark_reinstated(std::optional<raft::Term> term = std::nullopt);
  void clear_reinstatement();

  [[nodiscard]] raft::StoredState load_stored_state();
  // False until a bootstrap, a snapshot or a log entry has been written.
  [[nodiscard]] bool has_data() const { return bounds_.last_index() > 0; }
  [[nodiscard]] const raft::SnapshotMetadata& get_applied() const { return applied_; }

  std::vector<raft::Entry> read_entries(raft::LogIndex first_index, raft::LogIndex last_index,
                                        std::size_t max_bytes) override;
  // If write.snapshot is set, the staged records become the state.
  void store_write(const raft::Write& write);
  void start_sync(SyncId sync_id) { store_->start_sync(sync_id); }
  [[nodiscard]] bool is_write_backlogged() const { return store_->is_write_backlogged(); }
  // Lets the store look up the keys that applying `entries` will read, while they are replicated.
  void prefetch_state(const std::vector<raft::Entry>& entries);

  std::optional<std::string> get_value(std::string_view key) override;
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override;
  void put_value(std::string_view key, std::string value) override;
  void erase_value(std::string_view key) override;
  // Records that the changes so far include those of `entry`.
  void mark_applied(const raft::Entry& entry);
  // Writes the buffered changes and the applied position in one batch.
  void write_state_changes();
  [[nodiscard]] std::size_t get_buffered_change_count() const { return changes_.size(); }

  // Requires that no change is buffered. The snapshot must be destroyed before this object.
  StateSnapshot create_snapshot();
  // Adds SnapshotChunk.records to the staged state. Returns false if they are malformed.
  [[nodiscard]] bool stage_records(std::string_view records);
  void discard_staged_records();
  // Durably stores the first state of a group, with the changes made so far or with the staged
  // records. Requires !has_data().
  void initialize_group(const raft::StoredState& state, bool uses_staged_records);

 private:
  void check_identity(const SiteConfig& site);
  void write_identity();
  void discard_slot(std::uint32_t slot);
  void switch_to_staged_state(const raft::SnapshotMetadata& metadata, WriteBatch& batch);

  std::unique_ptr<KeyValueStore> store_;
  std::uint32_t max_ledger_version_;
  proto::StoreIdentity identity_;
  proto::LogBounds bounds_;
  raft::SnapshotMetadata applied_;
  // Changes that are not yet in `store_`; std::nullopt erases the key.
  absl::btree_map<std::string, std::optional<std::string>, std::less<>> changes_;
};

// Calls `visitor` with each pair of SnapshotChunk.records. Returns false if they are malformed.
[[nodiscard]] bool visit_records(
    std::string_view records,
    const std::function<void(std::string_view key, std::string_view value)>& visitor);

// Fills `records`, `next_key` and `metadata` of `chunk` with the keys from `begin_key` on, and
// stops after the record that reaches `max_bytes`.
void read_snapshot_chunk(const StateSnapshot& snapshot, std::string_view begin_key,
                         std::size_t max_bytes, proto::SnapshotChunk& chunk);

}  // namespace fleetbrain
