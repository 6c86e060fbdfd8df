#include "ledger/recovery/site_records.h"

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "fixtures/temporary_directory.h"
#include "ledger/recovery/record_files.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;
using testing::FieldsAre;

class SiteRecordsTest : public testing::Test {
 protected:
  static constexpr SiteId kSiteId{7};
  static constexpr std::uint64_t kGroupId = 0xab;

  SiteRecords load_records(SiteId site_id = kSiteId) {
    SiteRecords records{site_id, kGroupId};
    EXPECT_TRUE(load_site_records(parent, records));
    return records;
  }
  std::vector<std::filesystem::path> list_files() {
    return {std::filesystem::directory_iterator(parent / kRecordDirectoryName), {}};
  }

  const TemporaryDirectory directory;
  const std::filesystem::path parent = directory.get_path();
};

TEST_F(SiteRecordsTest, ReturnsTheHighestPurgedPositionOfEachGeneration) {
  for (const auto& [generation, pick_count] : {std::pair(0, 5), {7, 1}, {0, 10}}) {
    SiteRecords records{kSiteId};
    proto::LedgerPosition& position = *records.recovery.add_purged_positions();
    position.set_generation(generation);
    position.set_pick_count(pick_count);
    ASSERT_TRUE(save_site_records(parent, records));
  }
  const proto::RecoveryRecord record = load_records().recovery;
  ASSERT_EQ(record.purged_positions_size(), 2);
  for (const proto::LedgerPosition& position : record.purged_positions()) {
    EXPECT_EQ(position.pick_count(), position.generation() == 0 ? 10 : 1);
  }
}

TEST_F(SiteRecordsTest, BrainReadsAllKeyRecordsAndTheLedgerOnlyItsOwn) {
  const KeyRevocation revocation{RobotId{1}, 2, /*is_disabled=*/true};
  ASSERT_TRUE(save_site_records(parent, {.site_id = kSiteId,
                                         .revocations = {revocation},
                                         .min_key_generations = {{kSiteId, RobotId{3}, 4}}}));
  EXPECT_THAT(load_records().revocations, ElementsAre(revocation));
  EXPECT_TRUE(load_records(SiteId{8}).revocations.empty());
  EXPECT_THAT(*load_min_key_generations(parent),
              ElementsAre(FieldsAre(kSiteId, RobotId{1}, 2), FieldsAre(kSiteId, RobotId{3}, 4)));
}

TEST_F(SiteRecordsTest, DamagedFileFailsOnlyItsSiteAndIsNotMerged) {
  for (std::uint32_t index = 0; index < 20; ++index) {
    ASSERT_TRUE(save_site_records(parent, {.site_id = kSiteId, .revocations = {{RobotId{index}}}}));
  }
  const std::filesystem::path damaged_path = list_files().front();
  resize_file(damaged_path, file_size(damaged_path) - 1);
  EXPECT_FALSE(merge_record_files(parent));
  EXPECT_EQ(list_files().size(), 20);
  SiteRecords records{kSiteId};
  const Result<> result = load_site_records(parent, records);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr(damaged_path.string()));
  load_records(SiteId{8});
}

TEST_F(SiteRecordsTest, NamesOfEarlierReleasesAreReadBeforeAndAfterTheirMigration) {
  ASSERT_TRUE(create_directory(parent / kRecordDirectoryName));
  for (const char* name :
       {"v1-site-7-robot-3-key-1.disabled", "v1-site-7-terms-0-5000.history", "v1-site-7-9.robot",
        "v1-group-00000000000000ab-generation-5000-membership-2", "v1-site-70-4.robot"}) {
    const std::ofstream file(parent / kRecordDirectoryName / name);
  }
  std::ofstream(parent / kRecordDirectoryName / "v1-site-7-notes") << "not a record";
  for (const std::size_t file_count : {6, 4}) {
    EXPECT_EQ(list_files().size(), file_count);
    const SiteRecords records = load_records();
    EXPECT_THAT(records.revocations, ElementsAre(FieldsAre(RobotId{3}, 1, true)));
    EXPECT_THAT(records.history.generations, ElementsAre(FieldsAre(0, 5000)));
    EXPECT_THAT(records.history.memberships, ElementsAre(FieldsAre(5000, 2)));
    EXPECT_THAT(records.recovery.robot_ids(), ElementsAre(9));
    EXPECT_THAT(load_records(SiteId{70}).recovery.robot_ids(), ElementsAre(4));
    ASSERT_TRUE(migrate_site_records(parent, kSiteId, kGroupId));
  }
}

TEST_F(SiteRecordsTest, ConcurrentMergesHideAndLoseNoRecord) {
  constexpr std::size_t kLineCount = 150;
  std::atomic<std::size_t> saved_count = 0;
  {
    const auto write_lines = [&](const std::string& prefix) {
      for (std::size_t index = 0; index < kLineCount; ++index) {
        EXPECT_TRUE(add_record_lines(parent, kSiteId, {prefix + std::to_string(index)}));
        ++saved_count;
        EXPECT_TRUE(merge_record_files(parent));
      }
    };
    const std::jthread first_writer(write_lines, "line-a");
    const std::jthread second_writer(write_lines, "line-b");
    for (std::size_t expected_count = 0; expected_count < 2 * kLineCount;) {
      expected_count = saved_count;
      const Result<RecordLines> lines = read_record_lines(parent);
      ASSERT_TRUE(lines) << lines.error().message;
      ASSERT_GE(std::ranges::count_if(*lines, [](auto& line) { return line.starts_with("line"); }),
                expected_count);
    }
  }
  EXPECT_EQ(read_record_lines(parent)->size(), 2 * kLineCount);
  EXPECT_LT(list_files().size(), 20);
}

}  // namespace
}  // namespace fleetbrain
