#include "robot/recording/recording_directory.h"

#include <gmock/gmock.h>

#include "fixtures/temporary_directory.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

class RecordingDirectoryTest : public testing::Test {
 protected:
  std::filesystem::path add_file(Duration time, Trigger trigger, std::string_view suffix = "") {
    std::filesystem::path path = directory.make_path(WallTime{time}, trigger);
    EXPECT_TRUE(directory.reserve_bytes(100, {}));
    EXPECT_TRUE(replace_file(path += suffix, std::string(100, 'x')));
    return path;
  }

  TemporaryDirectory root;
  RecordingDirectory directory{
      {.directory = root.get_path(), .max_directory_bytes = 500, .min_free_bytes = 0}, "robot1-"};
};

TEST_F(RecordingDirectoryTest, PicksDoNotDisplaceAnIncident) {
  const auto incident_path = add_file(1ms, Trigger::kFailedPick);
  const auto crashed_path = add_file(2ms, Trigger::kPick, RecordingDirectory::kPartialSuffix);
  for (int index = 1; index <= 10; ++index) {
    add_file(index * 1s, Trigger::kPick);
  }
  EXPECT_EQ(incident_path.filename(), "robot1-19700101T000000.001000Z-failed_pick.mcap");
  EXPECT_TRUE(exists(incident_path));
  EXPECT_FALSE(exists(crashed_path));
  EXPECT_FALSE(exists(directory.make_path(WallTime{6s}, Trigger::kPick)));
  EXPECT_TRUE(exists(directory.make_path(WallTime{7s}, Trigger::kPick)));
  EXPECT_EQ(directory.get_deleted_count(), 7);
}

TEST_F(RecordingDirectoryTest, DeletesNeitherOpenFilesNorThoseOfOthers) {
  const auto open_path = add_file(1s, Trigger::kCall, RecordingDirectory::kPartialSuffix);
  const auto old_path = add_file(2s, Trigger::kCall);
  for (const char* name : {"robot1-notes.mcap", "robot12-19700101T000000.000000Z-call.mcap"}) {
    ASSERT_TRUE(replace_file(root.get_path() / name, std::string(1000, 'x')));
  }
  const Result<> result = directory.reserve_bytes(401, {open_path});
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, testing::HasSubstr("max_directory_bytes=500"));
  EXPECT_TRUE(exists(old_path));
  EXPECT_TRUE(directory.reserve_bytes(400, {open_path}));
  EXPECT_FALSE(exists(old_path));
  EXPECT_EQ(directory.get_deleted_count(), 1);
}

}  // namespace
}  // namespace fleetbrain
