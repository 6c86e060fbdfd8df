#include "support/common/file.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include <thread>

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

TEST(FileTest, ForkDuringAReplacementInheritsNoDescriptor) {
  const TemporaryDirectory directory;
  const auto count_descriptors = [] {
    int count = 0;
    for (int descriptor = 0; descriptor < 256; ++descriptor) {
      count += fcntl(descriptor, F_GETFD) >= 0 ? 1 : 0;
    }
    return count;
  };
  const int expected_count = count_descriptors();
  const std::jthread writer([&](const std::stop_token& token) {
    while (!token.stop_requested()) {
      EXPECT_TRUE(replace_file(directory.get_path() / "journal", "content"));
    }
  });
  for (int iteration = 0; iteration < 100; ++iteration) {
    const pid_t child_id = fork();
    if (child_id == 0) {
      _exit(count_descriptors() == expected_count ? 0 : 1);
    }
    int status = -1;
    ASSERT_EQ(waitpid(child_id, &status, 0), child_id);
    ASSERT_EQ(status, 0);
  }
}

TEST(FileTest, OnlyTheOwnerCanEnterANewDurableDirectory) {
  const TemporaryDirectory directory;
  const mode_t old_mask = umask(022);
  for (const char* name : {"data/0", "data/1/"}) {
    const auto path = directory.get_path() / name;
    EXPECT_TRUE(create_durable_directory(path));
    EXPECT_EQ(std::filesystem::status(path).permissions(), std::filesystem::perms::owner_all);
  }
  umask(old_mask);
  EXPECT_EQ(std::filesystem::status(directory.get_path() / "data").permissions(),
            std::filesystem::perms{0755});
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
