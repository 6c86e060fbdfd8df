#include "server/record_directories.h"

#include <gtest/gtest.h>

#include "config/marker_files.h"
#include "fixtures/temporary_directory.h"

namespace fleetbrain {
namespace {

TEST(RecordDirectoriesTest, RepeatsAFailedWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path data_directory = directory.get_path() / "data";
  {
    RecordDirectories records(directory.get_path() / "secrets", data_directory);
    records.write_records("north", [](const std::filesystem::path& parent_directory) {
      return create_marker_files(parent_directory, {"record"});
    });
    ASSERT_TRUE(create_directory(data_directory));
  }
  EXPECT_TRUE(exists(data_directory / kMarkerDirectoryName / "record"));
}

}  // namespace
}  // namespace fleetbrain
