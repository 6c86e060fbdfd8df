#include "ledger/replica/replica_store.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/replica/store_layout.h"
#include "raft/node.h"
#include "sim/disk/memory_disk.h"

namespace fleetbrain {
namespace {

using Table = sim::DiskImage::Table;

const SiteConfig kSite{.id = SiteId{1}, .name = "north", .group_id = 5, .replicas = {BrainId{0}}};

Table read_state(StateStore& state, std::string_view begin_key = "", std::string_view end_key = "~",
                 std::size_t limit = 1000) {
  Table table;
  state.scan_range(begin_key, end_key, [&](std::string_view key, std::string_view value) {
    EXPECT_TRUE(table.empty() || table.rbegin()->first < key);
    table.emplace(key, value);
    return table.size() < limit;
  });
  return table;
}

std::unique_ptr<ReplicaStore> create_store(Disk& disk, const Table& state, raft::LogIndex index) {
  auto store = std::make_unique<ReplicaStore>(disk.open_store(kSite.id), kSite);
  for (const auto& [key, value] : state) {
    store->put_value(key, value);
  }
  raft::SnapshotMetadata backup;
  raft::encode_position({1, index}, *backup.mutable_position());
  store->initialize_group(raft::make_restored_state(kSite.replicas, backup, 0), false);
  return store;
}

TEST(ReplicaStoreTest, ReadsSeeBufferedChanges) {
  sim::MemoryDisk disk(1, nullptr);
  const auto store = create_store(disk, {}, 1);
  Random random(1);
  const auto draw_key = [&] { return std::to_string(10 + random.draw_index(20)); };
  Table expected;
  for (int step = 0; step < 2000; ++step) {
    const std::string key = draw_key();
    if (random.draw_bernoulli(0.6)) {
      store->put_value(key, expected[key] = std::to_string(step));
    } else {
      store->erase_value(key);
      expected.erase(key);
    }
    if (random.draw_bernoulli(0.1)) {
      store->write_state_changes();
    }
    ASSERT_EQ(store->get_value(key).has_value(), expected.contains(key));
    const auto [begin_key, end_key] = std::minmax({draw_key(), draw_key()});
    const std::size_t limit = 1 + random.draw_index(8);
    Table range(expected.lower_bound(begin_key), expected.lower_bound(end_key));
    while (range.size() > limit) {
      range.erase(std::prev(range.end()));
    }
    ASSERT_EQ(read_state(*store, begin_key, end_key, limit), range);
  }
}

TEST(ReplicaStoreTest, PowerLossDuringInstallLeavesTheOldOrTheNewState) {
  const Table old_state = {{"a", "old"}, {"b", "old"}};
  const Table new_state = {{"b", "new"}, {"c", "new"}, {"d", "new"}};
  sim::MemoryDisk source_disk(1, nullptr);
  const auto source = create_store(source_disk, new_state, 9);
  const StateSnapshot snapshot = source->create_snapshot();
  std::set<raft::LogIndex> outcomes;
  for (std::uint64_t seed = 0; seed < 30; ++seed) {
    sim::MemoryDisk disk(seed, nullptr);
    auto store = create_store(disk, old_state, 1);
    std::string next_key;
    do {
      proto::SnapshotChunk chunk;
      read_snapshot_chunk(snapshot, next_key, /*max_bytes=*/1, chunk);
      ASSERT_TRUE(store->stage_records(chunk.records()));
      next_key = chunk.next_key();
    } while (!next_key.empty());
    EXPECT_EQ(read_state(*store), old_state);
    store->store_write({.snapshot = snapshot.metadata});
    store.reset();
    disk.lose_power();

    store = std::make_unique<ReplicaStore>(disk.open_store(kSite.id), kSite);
    const raft::LogIndex applied_index = store->get_applied().position().index();
    outcomes.insert(applied_index);
    EXPECT_EQ(read_state(*store), applied_index == 9 ? new_state : old_state);
    // An empty snapshot must not inherit the records of the interrupted one.
    store->store_write({.snapshot = snapshot.metadata});
    EXPECT_EQ(read_state(*store), Table{});
  }
  EXPECT_THAT(outcomes, testing::ElementsAre(1, 9));
}

TEST(ReplicaStoreTest, RefusesTruncatedSnapshotRecords) {
  sim::MemoryDisk disk(1, nullptr);
  const auto store = create_store(disk, {{"key", "value"}}, 1);
  proto::SnapshotChunk chunk;
  read_snapshot_chunk(store->create_snapshot(), "", 100, chunk);
  for (std::size_t size = 1; size < chunk.records().size(); ++size) {
    EXPECT_FALSE(store->stage_records(chunk.records().substr(0, size))) << size;
  }
}

TEST(ReplicaStoreTest, RefusesALaterFormatVersion) {
  sim::MemoryDisk disk(1, nullptr);
  proto::StoreIdentity identity;
  identity.set_format_version(kMaxLedgerVersion + 1);
  disk.restore_image({{{kSite.id, {{store_layout::kIdentityKey, identity.SerializeAsString()}}}}});
  EXPECT_THAT([&] { ReplicaStore(disk.open_store(kSite.id), kSite); },
              testing::Throws<StorageFailure>(testing::Property(
                  &StorageFailure::get_kind, StorageFailure::Kind::kNewerVersion)));
}

}  // namespace
}  // namespace fleetbrain
