#include <gtest/gtest.h>

#include "robot/picks/outcome_journal.h"
#include "robot/session/credentials.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

std::string read_fixture(const std::string& path) {
  const auto content = read_file(FLEETBRAIN_SOURCE_DIRECTORY "/tests/system/fixtures/" + path);
  EXPECT_TRUE(content) << path;
  return content ? *content : "";
}

TEST(ReleasedFilesTest, Version1JournalHoldsItsUnsavedOutcome) {
  const JournalContents contents = parse_journal(read_fixture("files_1/journal"));
  ASSERT_EQ(contents.outcomes.size(), 1);
  EXPECT_EQ(contents.outcomes[0].key().task_id(), "journaled");
  EXPECT_EQ(contents.outcomes[0].key().attempt(), 1);
  EXPECT_EQ(contents.outcomes[0].kind(), proto::Outcome::KIND_PICKED);
}

class ReleasedJournalTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Releases, ReleasedJournalTest,
                         testing::Values("files_2", "files_3", "files_4"));

TEST_P(ReleasedJournalTest, HoldsItsSavedAndUnsavedOutcomes) {
  const JournalContents contents = parse_journal(read_fixture(GetParam() + "/journal"));
  ASSERT_EQ(contents.saved_records.size(), 1);
  EXPECT_EQ(contents.saved_records[0].outcome().key().task_id(), "saved");
  EXPECT_EQ(contents.saved_records[0].saved_position().pick_count(), 1);
  ASSERT_FALSE(contents.outcomes.empty());
  EXPECT_EQ(contents.outcomes.back().key().task_id(), "journaled");
  EXPECT_EQ(contents.outcomes.back().kind(), proto::Outcome::KIND_PICKED);
  EXPECT_FALSE(contents.grip_record.has_attempt());
}

TEST_P(ReleasedJournalTest, HoldsTheGrip) {
  const JournalContents contents = parse_journal(read_fixture(GetParam() + "/journal_with_grip"));
  EXPECT_EQ(contents.grip_record.attempt().key().task_id(), "journaled");
  ASSERT_EQ(contents.grip_record.grippers_size(), 1);
  EXPECT_EQ(contents.grip_record.grippers(0).joint_name(), "gripper");
  EXPECT_TRUE(contents.grip_record.grippers(0).has_item_width());
}

class ReleasedCredentialsTest : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Releases, ReleasedCredentialsTest,
                         testing::Values("files_1", "files_2", "files_3", "files_4"));

TEST_P(ReleasedCredentialsTest, AreRead) {
  const auto credentials = parse_robot_credentials(read_fixture(GetParam() + "/north-7.toml"));
  ASSERT_TRUE(credentials) << credentials.error().message;
  const RobotIdentity expected_identity{SiteId{0}, RobotId{7}, 0};
  EXPECT_EQ(credentials->identity, expected_identity);
  EXPECT_EQ(credentials->key, derive_robot_key(SecretKey{}, expected_identity));
  EXPECT_EQ(credentials->seed_endpoints.size(), 1);
}

}  // namespace
}  // namespace fleetbrain
