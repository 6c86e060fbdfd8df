#include "sim/real/brain_disk.h"

#include <gtest/gtest.h>

#include "fixtures/power_loss/sync_recorder.h"
#include "fixtures/temporary_directory.h"

namespace fleetbrain::sim {
namespace {

TEST(BrainDiskTest, RestoredStaleDiskSurvivesAPowerLoss) {
  const TemporaryDirectory stale_directory;
  std::filesystem::create_directory(stale_directory.get_path() / "site-0");
  ASSERT_TRUE(replace_file(stale_directory.get_path() / "site-0" / "CURRENT", "content"));
  const TemporaryDirectory run_directory;
  SyncRecorder recorder(run_directory.get_path());
  ASSERT_TRUE(restore_disk(stale_directory.get_path(), run_directory.get_path() / "data"));
  const TemporaryDirectory image_directory;
  recorder.write_synced_image(image_directory.get_path());
  const auto content = read_file(image_directory.get_path() / "data" / "site-0" / "CURRENT");
  ASSERT_TRUE(content) << content.error().message;
  EXPECT_EQ(*content, "content");
}

}  // namespace
}  // namespace fleetbrain::sim
