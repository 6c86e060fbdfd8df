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

}  // namespace
}  // namespace fleetbrain::raft
