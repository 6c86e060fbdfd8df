#include "ledger/replica/offline.h"

#include <fmt/format.h>

#include "ledger/replica/replica_store.h"
#include "ledger/replica/store_layout.h"
#include "ledger/state/recovery.h"
#include "ledger/state/state_records.h"
#include "raft/node.h"
#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Bounds the memory of a preload.
class BatchingStateStore : public StateStore {
 public:
  explicit BatchingStateStore(ReplicaStore& store) : store_(store) {}

  std::optional<std::string> get_value(std::string_view key) override {
    return store_.get_value(key);
  }
  void scan_range(std::string_view begin_key, std::string_view end_key,
                  const Visitor& visitor) override {
    store_.scan_range(begin_key, end_key, visitor);
  }
  void put_value(std::string_view key, std::string value) override {
    constexpr std::size_t kMaxChangeCount = 4096;
    store_.put_value(key, std::move(value));
    if (store_.get_buffered_change_count() >= kMaxChangeCount) {
      store_.write_state_changes();
    }
  }
  void erase_value(std::string_view key) override { store_.erase_value(key); }

 private:
  ReplicaStore& store_;
};

// Runs `initialize` on the site's store if that holds no data.
Result<> create_replica(Disk& disk, const SiteConfig& site,
                        const std::function<Result<>(ReplicaStore&)>& initialize) {
  try {
    ReplicaStore store(disk.open_store(site.id), site);
    if (store.has_data()) {
      return Error{fmt::format("the data directory already holds a replica of site {}", site.name)};
    }
    return initialize(store);
  } catch (const StorageFailure& failure) {
    return Error{fmt::format("site {}: {}", site.name, failure.what())};
  }
}

// Returns false if `records` are malformed. Every pick of a backup is confirmed.
bool stage_backup_records(ReplicaStore& store, std::string_view records) {
  const std::string site_key = make_key(KeyPrefix::kSite);
  std::string replacement;
  const auto replace_site_record = [&](std::string_view key, std::string_view value) {
    proto::SiteRecord site;
    if (key == site_key && site.ParseFromString(std::string(value))) {
      site.set_confirmed_pick_count(site.pick_count());
      append_fields(replacement, static_cast<std::uint32_t>(key.size()),
                    static_cast<std::uint32_t>(site.ByteSizeLong()));
      replacement += site_key + site.SerializeAsString();
    }
  };
  return visit_records(records, replace_site_record) && store.stage_records(records) &&
         store.stage_records(replacement);
}

}  // namespace

Result<> bootstrap_replica(Disk& disk, const SiteConfig& site, const StatePreloader& preloader) {
  return create_replica(disk, site, [&](ReplicaStore& store) -> Result<> {
    if (preloader) {
      BatchingStateStore state(store);
      preloader(state);
    }
    store.initialize_group(raft::make_bootstrap_state(site.replicas),
                           /*uses_staged_records=*/false);
    return {};
  });
}

Result<> restore_replica(Disk& disk, const SiteConfig& site, std::uint32_t generation,
                         const ChunkSource& read_chunk) {
  return create_replica(disk, site, [&](ReplicaStore& store) -> Result<> {
    while (true) {
      const Result<proto::SnapshotChunk> chunk = read_chunk();
      RETURN_IF_ERROR(chunk);
      const raft::LogPosition position = raft::decode_position(chunk->metadata().position());
      const std::uint32_t old_generation = raft::get_generation(position.term);
      if (generation <= old_generation || generation > kMaxGeneration) {
        return Error{fmt::format("generation must be from {} to {}, got {}", old_generation + 1,
                                 kMaxGeneration, generation)};
      }
      if (position.index == 0 || !stage_backup_records(store, chunk->records())) {
        return Error{fmt::format("the snapshot is malformed: index={}", position.index)};
      }
      if (chunk->next_key().empty()) {
        store.require_version(kLedgerVersion3);  // An older leader would start no hold.
        store.initialize_group(
            raft::make_restored_state(site.replicas, chunk->metadata(), generation),
            /*uses_staged_records=*/true);
        return {};
      }
    }
  });
}

bool holds_log_entry(const ValueReader& read_value, std::uint64_t index, std::uint64_t term) {
  using namespace store_layout;
  const auto bounds = parse_record<proto::LogBounds>(read_value(kBoundsKey));
  if (index <= bounds.compacted().index()) {
    return index < bounds.compacted().index() || term == bounds.compacted().term();
  }
  const std::optional<std::string> entry = read_value(make_log_key(index));
  return entry && parse_record<raft::Entry>(entry).term() == term;
}

}  // namespace fleetbrain
