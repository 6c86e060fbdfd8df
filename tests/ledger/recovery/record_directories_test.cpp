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

TEST(RecordDirectoriesTest, DamagedFileIsSetAsideOnlyInTheDataDirectory) {
  for (const std::string damaged_name : {"data", "secrets"}) {
    const TemporaryDirectory directory;
    const std::filesystem::path parent = directory.get_path() / damaged_name;
    ASSERT_TRUE(create_directory(parent));
    ASSERT_TRUE(add_record_lines(parent, SiteId{}, {"lost"}));
    const std::filesystem::path path =
        *std::filesystem::directory_iterator(parent / kRecordDirectoryName);
    resize_file(path, 0);
    const RecordDirectories records(directory.get_path() / "secrets",
                                    directory.get_path() / "data");
    const Result<> result = records.read_records([](const auto& parent_directory) {
      const Result<RecordLines> lines = read_record_lines(parent_directory);
      return lines ? Result<>() : lines.error();
    });
    EXPECT_EQ(static_cast<bool>(result), damaged_name == "data");
    EXPECT_EQ(std::filesystem::exists(path.string() + ".damaged"), damaged_name == "data");
  }
}

}  // namespace
}  // namespace fleetbrain
