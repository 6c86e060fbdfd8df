#include <gtest/gtest.h>

#include "raft/configuration.h"
#include "raft/log.h"
#include "raft/node.h"
#include "raft/simulated_disk.h"

namespace fleetbrain::raft {
namespace {

// The log holds a command at index 2 and a configuration of two voters at index 3, both of term 2
// and in a write that is not yet synced.
class LogReplacementTest : public testing::Test {
 protected:
  LogReplacementTest() {
    disk.replace_image(DiskImage(stored_state));
    Entry entry;
    entry.set_term(2);
    log.append_entry(entry);
    *entry.mutable_configuration() = make_configuration({MemberId{0}, MemberId{1}}, {MemberId{0}});
    log.append_entry(entry);
    submit_write();
  }

  Write submit_write() {
    Write write{.id = ++write_id, .hard_state = HardState()};
    log.fill_write(write);
    disk.submit_write(write, {write.snapshot.value_or(SnapshotMetadata())});
    return write;
  }

  void sync_writes() {
    disk.sync_through(write_id);
    log.complete_writes(write_id);
  }

  // Offers an entry of term 3 for index 3.
  bool replace_last_entry() {
    LogSegment segment;
    encode_position({.term = 2, .index = 2}, *segment.mutable_previous());
    Entry& entry = *segment.add_entries();
    entry.set_term(3);
    entry.set_index(3);
    return log.merge_segment(segment).has_value();
  }

  const Options options{.max_backlog_bytes = 3 * get_entry_size(Entry())};
  const StoredState stored_state = make_bootstrap_state({MemberId{0}});
  SimulatedDisk disk;
  Log log{options, stored_state, disk};
  WriteId write_id = 0;
};

TEST_F(LogReplacementTest, AReplacementOfASyncedEntryIsNotSynced) {
  sync_writes();
  ASSERT_TRUE(replace_last_entry());
  EXPECT_EQ(log.get_synced_index(), 2U);
}

TEST_F(LogReplacementTest, TheSyncOfAReplacedEntryDoesNotCoverItsReplacement) {
  ASSERT_TRUE(replace_last_entry());
  sync_writes();
  EXPECT_EQ(log.get_synced_index(), 2U);
}

TEST_F(LogReplacementTest, AReplacedEntryLeavesTheConfigurationAndTheBacklog) {
  ASSERT_TRUE(replace_last_entry());
  EXPECT_EQ(log.get_configuration().voters_size(), 1);
  EXPECT_FALSE(log.is_backlog_full());
}

TEST_F(LogReplacementTest, NeverReplacesACommittedEntry) {
  log.advance_commit_index(3);
  EXPECT_FALSE(replace_last_entry());
  EXPECT_EQ(log.find_term(3), 2U);
}

TEST_F(LogReplacementTest, CompactsNoUnappliedEntry) {
  log.compact_entries(3);
  EXPECT_EQ(log.get_compacted_index(), 1U);
}

TEST_F(LogReplacementTest, ASnapshotReplacesAllUnwrittenChanges) {
  sync_writes();
  ASSERT_TRUE(replace_last_entry());
  SnapshotMetadata metadata = stored_state.applied;
  encode_position({.term = 4, .index = 2}, *metadata.mutable_position());
  log.reset_to_snapshot(metadata);
  EXPECT_EQ(log.get_synced_index(), 0U);
  EXPECT_TRUE(log.has_unwritten_changes());
  EXPECT_FALSE(submit_write().truncation_index);
  log.append_entry({});
  EXPECT_FALSE(log.is_backlog_full());
}

TEST_F(LogReplacementTest, AStartLoadsAnUnappliedConfigurationOrReportsTheLogUnreadable) {
  sync_writes();
  EXPECT_EQ(Log(options, disk.get_stored_state(), disk).get_configuration().voters_size(), 2);
  struct : LogReader {
    std::vector<Entry> read_entries(LogIndex, LogIndex, std::size_t) override { return {}; }
  } failed_reader;
  EXPECT_TRUE(Log(options, disk.get_stored_state(), failed_reader).is_unreadable());
}

}  // namespace
}  // namespace fleetbrain::raft
