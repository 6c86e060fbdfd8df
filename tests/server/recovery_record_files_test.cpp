#include "server/recovery_record_files.h"

#include <gtest/gtest.h>

#include "config/marker_files.h"
#include "fixtures/temporary_directory.h"
#include "ledger/numbering/generation.h"
#include "ledger/state/task_table.h"

namespace fleetbrain {
namespace {

TEST(RecoveryRecordFilesTest, KeepsOnePurgedPositionForEachGeneration) {
  const TemporaryDirectory directory;
  for (const auto& [generation, pick_count] : {std::pair(0, 5), {7, 1}, {0, 9}}) {
    proto::RecoveryRecord record;
    proto::LedgerPosition& position = *record.add_purged_positions();
    position.set_generation(generation);
    position.set_pick_count(pick_count);
    ASSERT_TRUE(save_recovery_files(directory.get_path(), SiteId{1}, record));
  }
  EXPECT_EQ(list_marker_files(directory.get_path())->size(), 2);
  proto::RecoveryRecord record;
  ASSERT_TRUE(load_recovery_files(directory.get_path(), SiteId{1}, record));
  ASSERT_EQ(record.purged_positions_size(), 2);
  for (const proto::LedgerPosition& position : record.purged_positions()) {
    EXPECT_EQ(position.pick_count(), position.generation() == 0 ? 9 : 1);
  }
}

TEST(RecoveryRecordFilesTest, LongestResolutionFitsInAFileName) {
  const TemporaryDirectory directory;
  proto::RecoveryRecord record;
  proto::RecoveryRecord::Resolution& resolution = *record.add_resolutions();
  resolution.set_task_id(std::string(kMaxTaskIdBytes, 'x'));
  resolution.set_attempt(kAttemptSeries.get_base(kMaxGeneration));
  resolution.set_robot_id(UINT32_MAX);
  resolution.mutable_feed_position()->set_generation(kMaxGeneration);
  resolution.mutable_feed_position()->set_pick_count(std::uint64_t{1} << 53);
  resolution.set_submit_time_s(UINT32_MAX);
  EXPECT_TRUE(save_recovery_files(directory.get_path(), SiteId{UINT32_MAX}, record));
}

}  // namespace
}  // namespace fleetbrain
