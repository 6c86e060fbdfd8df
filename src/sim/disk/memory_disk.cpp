#include "sim/disk/memory_disk.h"

#include <deque>

#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

using Table = DiskImage::Table;

// The values that one batch replaced, in the order of its changes.
using UndoRecord = std::vector<std::pair<std::string, std::optional<std::string>>>;

std::optional<std::string> read_value(const Table& table, std::string_view key) {
  const auto entry = table.find(key);
  return entry == table.end() ? std::nullopt : std::optional(entry->second);
}

void read_range(const Table& table, std::string_view begin_key, std::string_view end_key,
                const KeyValueReader::Visitor& visitor) {
  auto entry = table.lower_bound(begin_key);
  while (entry != table.end() && entry->first < end_key && visitor(entry->first, entry->second)) {
    ++entry;
  }
}

void apply_operation(WriteBatch::Operation operation, Table& table, UndoRecord& undo_record) {
  using enum WriteBatch::Operation::Kind;
  if (operation.kind == kPut) {
    const auto [entry, is_new] = table.try_emplace(operation.key);
    undo_record.emplace_back(std::move(operation.key),
                             is_new ? std::nullopt : std::optional(std::move(entry->second)));
    entry->second = std::move(operation.value);
    return;
  }
  const std::string end_key = operation.kind == kErase ? operation.key + '\0' : operation.value;
  auto entry = table.lower_bound(operation.key);
  while (entry != table.end() && entry->first < end_key) {
    undo_record.emplace_back(entry->first, std::move(entry->second));
    entry = table.erase(entry);
  }
}

void undo_batch(const UndoRecord& undo_record, Table& table) {
  for (auto change = undo_record.rbegin(); change != undo_record.rend(); ++change) {
    if (change->second) {
      table[change->first] = *change->second;
    } else {
      table.erase(change->first);
    }
  }
}

class TableCopy : public KeyValueReader {
 public:
  explicit TableCopy(Table table) : table_(std::move(table)) {}

  std::optional<std::string> get_value(std::string_view key) override {
    return read_value(table_, key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    read_range(table_, begin_key, end_key, visitor);
  }

 private:
  Table table_;
};

void check_free_space(const DiskConditions& conditions) {
  if (conditions.is_full) {
    throw StorageFailure(StorageFailure::Kind::kInputOutput, "no space left on device");
  }
}

}  // namespace

// `table` holds every batch. Undoing the unsynced ones gives the durable content.
struct MemoryDisk::StoreState {
  Table table;
  std::deque<UndoRecord> unsynced_batches;
  std::optional<SyncId> sync_id;
  std::size_t syncing_batch_count = 0;
  bool is_open = false;
  bool is_corrupt = false;

  void check_integrity() const {
    if (is_corrupt) {
      throw StorageFailure(StorageFailure::Kind::kCorruption, "block checksum mismatch");
    }
  }
};

class MemoryDisk::Store : public KeyValueStore {
 public:
  Store(MemoryDisk& disk, SiteId site_id, StoreState& state)
      : disk_(disk), site_id_(site_id), state_(state) {
    CHECK(!state_.is_open);
    state_.is_open = true;
    state_.unsynced_batches.clear();
  }
  Store(const Store&) = delete;
  Store& operator=(const Store&) = delete;
  ~Store() override {
    state_.is_open = false;
    state_.sync_id.reset();
  }

  std::optional<std::string> get_value(std::string_view key) override {
    state_.check_integrity();
    return read_value(state_.table, key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    state_.check_integrity();
    read_range(state_.table, begin_key, end_key, visitor);
  }

  void write_batch(WriteBatch batch) override {
    state_.check_integrity();
    check_free_space(disk_.conditions_);
    UndoRecord& undo_record = state_.unsynced_batches.emplace_back();
    undo_record.reserve(batch.operations.size());
    for (WriteBatch::Operation& operation : batch.operations) {
      apply_operation(std::move(operation), state_.table, undo_record);
    }
  }

  void start_sync(SyncId sync_id) override {
    CHECK(!state_.sync_id);
    state_.sync_id = sync_id;
    state_.syncing_batch_count = state_.unsynced_batches.size();
    const DiskConditions& conditions = disk_.conditions_;
    disk_.scheduler_(
        disk_.random_.draw_duration(conditions.min_sync_latency, conditions.max_sync_latency),
        site_id_, sync_id);
  }

  void sync_now() override {
    check_free_space(disk_.conditions_);
    state_.unsynced_batches.clear();
    state_.syncing_batch_count = 0;
  }

  std::unique_ptr<KeyValueReader> create_snapshot() override {
    state_.check_integrity();
    return std::make_unique<TableCopy>(state_.table);
  }

 private:
  MemoryDisk& disk_;
  SiteId site_id_;
  StoreState& state_;
};

MemoryDisk::MemoryDisk(std::uint64_t random_seed, SyncScheduler scheduler)
    : random_(random_seed), scheduler_(std::move(scheduler)) {}

MemoryDisk::~MemoryDisk() = default;

std::vector<SiteId> MemoryDisk::list_stores() {
  std::vector<SiteId> site_ids;
  site_ids.reserve(stores_.size());
  for (const auto& [site_id, state] : stores_) {
    site_ids.push_back(site_id);
  }
  return site_ids;
}

std::unique_ptr<KeyValueStore> MemoryDisk::open_store(SiteId site_id) {
  check_free_space(conditions_);
  std::unique_ptr<StoreState>& state = stores_[site_id];
  if (!state) {
    state = std::make_unique<StoreState>();
  }
  state->check_integrity();
  return std::make_unique<Store>(*this, site_id, *state);
}

void MemoryDisk::quarantine_store(SiteId site_id) {
  CHECK(!stores_.contains(site_id) || !stores_.at(site_id)->is_open);
  stores_.erase(site_id);
}

std::optional<SyncCompletion> MemoryDisk::finish_sync(SiteId site_id, SyncId sync_id) {
  const auto entry = stores_.find(site_id);
  if (entry == stores_.end() || entry->second->sync_id != sync_id) {
    return std::nullopt;
  }
  StoreState& state = *entry->second;
  state.sync_id.reset();
  if (conditions_.is_full) {
    return SyncCompletion{site_id, sync_id, "sync failed: no space left on device"};
  }
  const auto first_batch = state.unsynced_batches.begin();
  state.unsynced_batches.erase(
      first_batch, first_batch + static_cast<std::ptrdiff_t>(state.syncing_batch_count));
  return SyncCompletion{site_id, sync_id, {}};
}

void MemoryDisk::lose_power() {
  for (auto& [site_id, state] : stores_) {
    CHECK(!state->is_open);
    const std::size_t kept_count = random_.draw_index(state->unsynced_batches.size() + 1);
    while (state->unsynced_batches.size() > kept_count) {
      undo_batch(state->unsynced_batches.back(), state->table);
      state->unsynced_batches.pop_back();
    }
    state->unsynced_batches.clear();
  }
}

void MemoryDisk::corrupt_stores() {
  for (auto& [site_id, state] : stores_) {
    state->is_corrupt = true;
  }
}

void MemoryDisk::erase_store(SiteId site_id) { stores_.erase(site_id); }

void MemoryDisk::replace_store(SiteId site_id, DiskImage::Table table) {
  stores_[site_id] = std::make_unique<StoreState>(StoreState{std::move(table)});
}

DiskImage MemoryDisk::copy_durable_image() const {
  DiskImage image;
  for (const auto& [site_id, state] : stores_) {
    Table& table = image.tables[site_id] = state->table;
    for (auto batch = state->unsynced_batches.rbegin(); batch != state->unsynced_batches.rend();
         ++batch) {
      undo_batch(*batch, table);
    }
  }
  return image;
}

void MemoryDisk::restore_image(DiskImage image) {
  for (const auto& [site_id, state] : stores_) {
    CHECK(!state->is_open);
  }
  stores_.clear();
  for (auto& entry : image.tables) {
    replace_store(entry.first, std::move(entry.second));
  }
}

std::optional<std::string> MemoryDisk::get_durable_value(SiteId site_id,
                                                         std::string_view key) const {
  const auto entry = stores_.find(site_id);
  if (entry == stores_.end()) {
    return std::nullopt;
  }
  for (const UndoRecord& undo_record : entry->second->unsynced_batches) {
    for (const auto& [changed_key, old_value] : undo_record) {
      if (changed_key == key) {
        return old_value;
      }
    }
  }
  return read_value(entry->second->table, key);
}

}  // namespace fleetbrain::sim
