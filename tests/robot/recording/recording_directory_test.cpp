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

TEST_F(RecordingDirectoryTest, ClockStepBackDeletesTheOldFilesFirst) {
  constexpr Duration kFutureTime = 24h * 365 * 70 + 123456us;
  for (int index = 0; index < 5; ++index) {
    add_file(kFutureTime + index * 1s, Trigger::kCall);
  }
  ASSERT_TRUE(directory.reserve_bytes(0, {}));
  std::vector<std::filesystem::path> paths;
  for (const Duration time : {3s, 2s, 1s}) {
    const WallTime name_time = directory.choose_name_time(WallTime{time});
    paths.push_back(add_file(name_time.time_since_epoch(), Trigger::kCall));
  }
  EXPECT_EQ(paths[0], directory.make_path(WallTime{kFutureTime + 4s + 1us}, Trigger::kCall));
  EXPECT_THAT(paths, testing::Each(testing::Truly([](const auto& path) { return exists(path); })));
  EXPECT_EQ(directory.choose_name_time(WallTime{kFutureTime + 1h}), WallTime{kFutureTime + 1h});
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
