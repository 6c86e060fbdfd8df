#include "ledger/recovery/record_directories.h"

#include <gtest/gtest.h>

#include "fixtures/temporary_directory.h"
#include "ledger/recovery/record_files.h"

namespace fleetbrain {
namespace {

TEST(RecordDirectoriesTest, RepeatsAFailedWrite) {
  const TemporaryDirectory directory;
  const std::filesystem::path data_directory = directory.get_path() / "data";
  {
    RecordDirectories records(directory.get_path() / "secrets", data_directory);
    records.write_records("north", [](const std::filesystem::path& parent_directory) {
      return add_record_lines(parent_directory, SiteId{}, {"record"});
    });
    ASSERT_TRUE(create_directory(data_directory));
  }
  EXPECT_EQ(*read_record_lines(data_directory), RecordLines{"record"});
}

}  // namespace
}  // namespace fleetbrain
