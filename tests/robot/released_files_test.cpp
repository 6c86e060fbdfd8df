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

TEST(ReleasedFilesTest, Version1CredentialsAreRead) {
  const auto credentials = parse_robot_credentials(read_fixture("files_1/north-7.toml"));
  ASSERT_TRUE(credentials) << credentials.error().message;
  const RobotIdentity expected_identity{SiteId{0}, RobotId{7}, 0};
  EXPECT_EQ(credentials->identity, expected_identity);
  EXPECT_EQ(credentials->key, derive_robot_key(SecretKey{}, expected_identity));
  EXPECT_EQ(credentials->seed_endpoints.size(), 1);
}

}  // namespace
}  // namespace fleetbrain
