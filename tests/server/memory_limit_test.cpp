#include "server/memory_limit.h"

#include <gtest/gtest.h>

#include "fixtures/temporary_directory.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

TEST(MemoryLimitTest, IsTheLowestLimitOfTheControlGroupAndItsAncestors) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::filesystem::path& path, std::string_view text) {
    std::filesystem::create_directories(root.get_path() / path.parent_path());
    ASSERT_TRUE(replace_file(root.get_path() / path, text));
  };
  write_file("proc/self/cgroup", "4:memory:/container\n0::/slice/unit\n");
  write_file("sys/fs/cgroup/slice/unit/memory.max", "max\n");
  write_file("sys/fs/cgroup/slice/memory.max", "5000\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), 5000);
  write_file("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000\n");
  EXPECT_EQ(read_memory_limit(root.get_path()), 4000);
}

}  // namespace
}  // namespace fleetbrain
