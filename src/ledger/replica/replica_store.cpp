#include "ledger/replica/replica_store.h"

#include <fmt/format.h>

#include "ledger/replica/store_layout.h"
#include "ledger/state/recovery.h"
#include "ledger/state/site_state.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {

using namespace store_layout;

namespace {

// The lookups of a smaller command cost less than waking the prefetch thread.
constexpr std::size_t kMinPrefetchedCommandBytes = 1 << 10;

[[noreturn]] void throw_corruption(const std::string& message) {
  throw StorageFailure(StorageFailure::Kind::kCorruption, message);
}

// Erases the entries in [first_index, last_index].
void erase_entries(raft::LogIndex first_index, raft::LogIndex last_index, WriteBatch& batch) {
  if (first_index <= last_index) {
    batch.erase_range(make_log_key(first_index), make_log_key(last_index + 1));
  }
}

}  // namespace

ReplicaStore::ReplicaStore(std::unique_ptr<KeyValueStore> store, const SiteConfig& site,
                           std::uint32_t max_ledger_version)
    : store_(std::move(store)), max_ledger_version_(max_ledger_version) {
  check_identity(site);
  bounds_ = parse_record<proto::LogBounds>(store_->get_value(kBoundsKey));
  applied_ = parse_record<raft::SnapshotMetadata>(store_->get_value(kAppliedKey));
  const raft::LogIndex applied_index = applied_.position().index();
  if (bounds_.compacted().index() > applied_index || applied_index > bounds_.last_index() ||
      bounds_.state_slot() >= kSlotCount) {
    throw_corruption(fmt::format(
        "inconsistent store: compacted_index={} applied_index={} last_index={} state_slot={}",
        bounds_.compacted().index(), applied_index, bounds_.last_index(), bounds_.state_slot()));
  }
  discard_staged_records();
  if (!has_data()) {
    discard_slot(bounds_.state_slot());  // Left by an interrupted bootstrap.
  }
}

void ReplicaStore::check_identity(const SiteConfig& site) {
  const std::optional<std::string> value = store_->get_value(kIdentityKey);
  identity_ = parse_record<proto::StoreIdentity>(value);
  if (!value) {
    identity_.set_site_id(site.id.value);
    identity_.set_group_id(site.group_id);
  }
  require_version(std::max(identity_.format_version(), kLedgerVersion1));
  if (identity_.site_id() != site.id.value || identity_.group_id() != site.group_id) {
    throw StorageFailure(
        StorageFailure::Kind::kUnsupportedFormat,
        fmt::format("the store has site_id={} group_id={:016x}; the configuration has site_id={} "
                    "group_id={:016x}",
                    identity_.site_id(), identity_.group_id(), site.id.value, site.group_id));
  }
}

void ReplicaStore::require_version(std::uint32_t ledger_version) {
  if (ledger_version > max_ledger_version_) {
    throw StorageFailure(
        StorageFailure::Kind::kNewerVersion,
        fmt::format(
            "the site has ledger_version={}, and this build supports up to {}; upgrade this brain",
            ledger_version, max_ledger_version_));
  }
  if (ledger_version > identity_.format_version()) {
    identity_.set_format_version(ledger_version);
    write_identity();
  }
}

std::optional<raft::Term> ReplicaStore::get_reinstated_term() const {
  if (!identity_.is_reinstated()) {
    return std::nullopt;
  }
  return identity_.has_reinstated_term() ? identity_.reinstated_term() : UINT64_MAX;
}

void ReplicaStore::mark_reinstated(std::optional<raft::Term> term) {
  const raft::Term new_term = term ? *term : load_stored_state().hard_state.term();
  if (new_term > get_reinstated_term()) {
    require_version(kLedgerVersion3);
    identity_.set_is_reinstated(true);
    identity_.set_reinstated_term(new_term);
    write_identity();
    store_->sync_now();
  }
}

void ReplicaStore::clear_reinstatement() {
  if (identity_.is_reinstated()) {
    identity_.clear_is_reinstated();
    identity_.clear_reinstated_term();
    write_identity();
    store_->sync_now();
  }
}

void ReplicaStore::write_identity() {
  WriteBatch batch;
  batch.put_value(kIdentityKey, identity_.SerializeAsString());
  store_->write_batch(std::move(batch));
}

raft::StoredState ReplicaStore::load_stored_state() {
  return {.hard_state = parse_record<raft::HardState>(store_->get_value(kHardStateKey)),
          .compacted = raft::decode_position(bounds_.compacted()),
          .last_index = bounds_.last_index(),
          .applied = applied_};
}

std::vector<raft::Entry> ReplicaStore::read_entries(raft::LogIndex first_index,
                                                    raft::LogIndex last_index,
                                                    std::size_t max_bytes) {
  std::vector<raft::Entry> entries;
  std::size_t byte_count = 0;
  store_->scan_range(make_log_key(first_index), make_log_key(last_index + 1),
                     [&](std::string_view /*key*/, std::string_view value) {
                       entries.push_back(parse_record<raft::Entry>(value));
                       byte_count += value.size();
                       return byte_count < max_bytes;
                     });
  if (entries.empty() || entries.back().index() != first_index + entries.size() - 1) {
    throw_corruption(
        fmt::format("the log has a gap between index {} and {}", first_index, last_index));
  }
  return entries;
}

void ReplicaStore::store_write(const raft::Write& write) {
  WriteBatch batch;
  if (write.snapshot) {
    switch_to_staged_state(*write.snapshot, batch);
  }
  if (write.hard_state) {
    require_version(get_min_ledger_version(raft::get_generation(write.hard_state->term())));
    batch.put_value(kHardStateKey, write.hard_state->SerializeAsString());
  }
  if (write.truncation_index && *write.truncation_index <= bounds_.last_index()) {
    erase_entries(*write.truncation_index, bounds_.last_index(), batch);
    bounds_.set_last_index(*write.truncation_index - 1);
  }
  for (const raft::Entry& entry : write.entries) {
    CHECK(entry.index() == bounds_.last_index() + 1);
    batch.put_value(make_log_key(entry.index()), entry.SerializeAsString());
    bounds_.set_last_index(entry.index());
  }
  if (write.compacted) {
    erase_entries(bounds_.compacted().index() + 1, write.compacted->index, batch);
    raft::encode_position(*write.compacted, *bounds_.mutable_compacted());
  }
  batch.put_value(kBoundsKey, bounds_.SerializeAsString());
  store_->write_batch(std::move(batch));
}

void ReplicaStore::prefetch_state(const std::vector<raft::Entry>& entries) {
  for (const raft::Entry& entry : entries) {
    if (entry.command().size() < kMinPrefetchedCommandBytes) {
      continue;
    }
    store_->prefetch_keys([command = entry.command(), slot = bounds_.state_slot()] {
      std::vector<std::string> keys = list_submission_keys(command);
      for (std::string& key : keys) {
        key = make_state_key(slot, key);
      }
      return keys;
    });
  }
}

void ReplicaStore::switch_to_staged_state(const raft::SnapshotMetadata& metadata,
                                          WriteBatch& batch) {
  CHECK(changes_.empty());
  const std::uint32_t old_slot = bounds_.state_slot();
  if (has_data()) {
    batch.erase_range(make_state_key(old_slot, {}), make_state_end_key(old_slot));
  }
  erase_entries(bounds_.compacted().index() + 1, bounds_.last_index(), batch);
  bounds_.set_state_slot(get_next_slot(old_slot));
  *bounds_.mutable_compacted() = metadata.position();
  bounds_.set_last_index(metadata.position().index());
  applied_ = metadata;
  batch.put_value(kAppliedKey, applied_.SerializeAsString());
}

std::optional<std::string> ReplicaStore::get_value(std::string_view key) {
  if (const auto change = changes_.find(key); change != changes_.end()) {
    return change->second;
  }
  return store_->get_value(make_state_key(bounds_.state_slot(), key));
}

void ReplicaStore::scan_range(std::string_view begin_key, std::string_view end_key,
                              const Visitor& visitor) {
  auto change = changes_.lower_bound(begin_key);
  bool is_running = true;
  const auto visit_next_change = [&] {
    is_running = !change->second || visitor(change->first, *change->second);
    ++change;
  };
  const auto visit_changes_before = [&](std::string_view key) {
    while (is_running && change != changes_.end() && change->first < key) {
      visit_next_change();
    }
  };
  const std::uint32_t slot = bounds_.state_slot();
  store_->scan_range(make_state_key(slot, begin_key), make_state_key(slot, end_key),
                     [&](std::string_view key, std::string_view value) {
                       key.remove_prefix(kStatePrefixSize);
                       visit_changes_before(key);
                       if (is_running && change != changes_.end() && change->first == key) {
                         visit_next_change();
                       } else if (is_running) {
                         is_running = visitor(key, value);
                       }
                       return is_running;
                     });
  visit_changes_before(end_key);
}

void ReplicaStore::put_value(std::string_view key, std::string value) {
  changes_.insert_or_assign(std::string(key), std::move(value));
}

void ReplicaStore::erase_value(std::string_view key) {
  changes_.insert_or_assign(std::string(key), std::nullopt);
}

void ReplicaStore::mark_applied(const raft::Entry& entry) {
  raft::encode_position({entry.term(), entry.index()}, *applied_.mutable_position());
  if (entry.has_configuration()) {
    *applied_.mutable_configuration() = entry.configuration();
  }
}

void ReplicaStore::write_state_changes() {
  WriteBatch batch;
  batch.operations.reserve(changes_.size() + 1);
  batch.put_value(kAppliedKey, applied_.SerializeAsString());
  for (auto& [key, value] : changes_) {
    std::string state_key = make_state_key(bounds_.state_slot(), key);
    if (value) {
      batch.put_value(std::move(state_key), std::move(*value));
    } else {
      batch.erase_value(std::move(state_key));
    }
  }
  changes_.clear();
  store_->write_batch(std::move(batch));
}

StateSnapshot ReplicaStore::create_snapshot() {
  CHECK(changes_.empty());
  return {store_->create_snapshot(), bounds_.state_slot(), applied_};
}

bool ReplicaStore::stage_records(std::string_view records) {
  const std::uint32_t slot = get_next_slot(bounds_.state_slot());
  WriteBatch batch;
  if (!visit_records(records, [&](std::string_view key, std::string_view value) {
        batch.put_value(make_state_key(slot, key), std::string(value));
      })) {
    return false;
  }
  store_->write_batch(std::move(batch));
  return true;
}

void ReplicaStore::discard_staged_records() { discard_slot(get_next_slot(bounds_.state_slot())); }

// It does not look for keys first, because a scan of an erased slot takes as long as a full one.
void ReplicaStore::discard_slot(std::uint32_t slot) {
  WriteBatch batch;
  batch.erase_range(make_state_key(slot, {}), make_state_end_key(slot));
  store_->write_batch(std::move(batch));
}

void ReplicaStore::initialize_group(const raft::StoredState& state, bool uses_staged_records) {
  CHECK(!has_data());
  require_version(get_min_ledger_version(raft::get_generation(state.hard_state.term())));
  if (uses_staged_records) {
    bounds_.set_state_slot(get_next_slot(bounds_.state_slot()));
  }
  write_state_changes();
  applied_ = state.applied;
  raft::encode_position(state.compacted, *bounds_.mutable_compacted());
  bounds_.set_last_index(state.last_index);
  WriteBatch batch;
  batch.put_value(kAppliedKey, applied_.SerializeAsString());
  batch.put_value(kBoundsKey, bounds_.SerializeAsString());
  batch.put_value(kHardStateKey, state.hard_state.SerializeAsString());
  store_->write_batch(std::move(batch));
  store_->sync_now();
}

bool visit_records(
    std::string_view records,
    const std::function<void(std::string_view key, std::string_view value)>& visitor) {
  // In the backups of releases 0.3.0 and 0.4.0. It is no possible key size.
  constexpr std::string_view kBackupRecordsPrefix = "\xff\xff\xff\xff";
  if (records.starts_with(kBackupRecordsPrefix)) {
    records.remove_prefix(kBackupRecordsPrefix.size());
  }
  while (!records.empty()) {
    std::uint32_t key_size = 0;
    std::uint32_t value_size = 0;
    if (!consume_fields(records, key_size, value_size) ||
        records.size() < std::size_t{key_size} + value_size) {
      return false;
    }
    visitor(records.substr(0, key_size), records.substr(key_size, value_size));
    records.remove_prefix(std::size_t{key_size} + value_size);
  }
  return true;
}

void read_snapshot_chunk(const StateSnapshot& snapshot, std::string_view begin_key,
                         std::size_t max_bytes, proto::SnapshotChunk& chunk) {
  *chunk.mutable_metadata() = snapshot.metadata;
  std::string& records = *chunk.mutable_records();
  snapshot.reader->scan_range(make_state_key(snapshot.slot, begin_key),
                              make_state_end_key(snapshot.slot),
                              [&](std::string_view key, std::string_view value) {
                                key.remove_prefix(kStatePrefixSize);
                                if (records.size() >= max_bytes) {
                                  chunk.set_next_key(std::string(key));
                                  return false;
                                }
                                append_fields(records, static_cast<std::uint32_t>(key.size()),
                                              static_cast<std::uint32_t>(value.size()));
                                records.append(key).append(value);
                                return true;
                              });
}

}  // namespace fleetbrain
