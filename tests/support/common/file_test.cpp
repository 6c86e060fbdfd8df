#include "support/common/file.h"

#include <gmock/gmock.h>

#include "fixtures/temporary_directory.h"

namespace fleetbrain {
namespace {

TEST(FileTest, ReplacesContentAndSetsMode) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "key";
  ASSERT_TRUE(replace_file(path, "first, longer content"));
  ASSERT_TRUE(replace_file(path, "second", 0600));
  EXPECT_EQ(*read_file(path), "second");
  EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms{0600});
}

TEST(FileTest, EnforcesSizeLimit) {
  const TemporaryDirectory directory;
  const auto path = directory.get_path() / "data";
  ASSERT_TRUE(replace_file(path, "12345"));
  EXPECT_TRUE(read_file(path, 5));
  EXPECT_THAT(read_file(path, 4).error().message, testing::HasSubstr("limit of 4 bytes"));
}

}  // namespace
}  // namespace fleetbrain
