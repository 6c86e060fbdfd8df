#include "ledger/state/record_counts.h"

#include <gtest/gtest.h>

#include "ledger/random_history.h"

namespace fleetbrain {
namespace {

// A restore refuses what this check rejects, so it must accept every intact state.
TEST(RecordCountsTest, AcceptsEveryRandomHistoryAndNoticesALostTombstone) {
  int tombstone_state_count = 0;
  for (const std::uint32_t version : {kLedgerVersion3, kLedgerVersion4, kLedgerVersion5}) {
    for (std::uint64_t seed = 0; seed < 300; ++seed) {
      RandomHistory history(seed, version);
      for (int command_count = 0; command_count < 200; ++command_count) {
        history.apply_random_command();
        MemoryStateStore store = history.get_store();
        RecordCounts counts;
        for (const auto& [key, value] : store.values) {
          ++counts[KeyPrefix{key.front()}];
        }
        const proto::SiteRecord record = read_site_record(store);
        const Result<> result = check_record_counts(record, counts);
        ASSERT_TRUE(result) << "version=" << version << " seed=" << seed
                            << " command_count=" << command_count << ": " << result.error().message;
        if (counts[KeyPrefix::kTombstone]-- > 0) {
          ++tombstone_state_count;
          ASSERT_FALSE(check_record_counts(record, counts));
        }
      }
    }
  }
  EXPECT_GT(tombstone_state_count, 0);
}

}  // namespace
}  // namespace fleetbrain
