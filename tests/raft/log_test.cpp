#include "raft/log.h"

#include <gtest/gtest.h>

#include "raft/node.h"

namespace fleetbrain::raft {
namespace {

class EmptyLogReader : public LogReader {
 public:
  std::vector<Entry> read_entries(LogIndex /*first_index*/, LogIndex /*last_index*/,
                                  std::size_t /*max_bytes*/) override {
    return {};
  }
};

TEST(LogTest, DeliversAQuarterOfTheBacklogWithinTheApplyLimits) {
  Entry entry;
  entry.set_command(std::string(1000, 'x'));
  const std::size_t entry_size = get_entry_size(entry);
  const Options options{.min_apply_bytes = 4 * entry_size, .max_apply_bytes = 20 * entry_size};
  const struct {
    std::size_t backlog_count;
    std::size_t expected_count;
  } cases[] = {{3, 3}, {8, 4}, {40, 10}, {200, 20}};
  for (const auto& [backlog_count, expected_count] : cases) {
    EmptyLogReader reader;
    Log log(options, {}, reader);
    while (log.get_last_index() < backlog_count) {
      log.append_entry(entry);
    }
    Write write;
    log.fill_write(write);
    log.complete_writes(write.id);
    log.advance_commit_index(backlog_count);
    EXPECT_EQ(log.take_committed_entries().size(), expected_count)
        << "backlog_count=" << backlog_count;
  }
}

TEST(LogTest, KeepsAnEntryThatItCannotRead) {
  class Reader : public LogReader {
   public:
    std::vector<Entry> read_entries(LogIndex first_index, LogIndex /*last_index*/,
                                    std::size_t /*max_bytes*/) override {
      Entry entry;
      entry.set_term(1);
      entry.set_index(first_index);
      return std::vector(is_failing ? 0 : 1, entry);
    }
    bool is_failing = false;
  } reader;
  const Options options;
  Log log(options, {.last_index = 3}, reader);
  LogSegment segment;
  ASSERT_TRUE(log.read_segment(/*next_index=*/1, /*max_bytes=*/1, segment));
  reader.is_failing = true;
  EXPECT_FALSE(log.merge_segment(segment));
  EXPECT_EQ(log.get_last_index(), 3U);
}

}  // namespace
}  // namespace fleetbrain::raft
