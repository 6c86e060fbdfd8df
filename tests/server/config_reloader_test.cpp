#include "server/config_reloader.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <future>

#include "fixtures/temporary_directory.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

// A FIFO blocks load_config_file, as a resolver that does not answer does.
TEST(ConfigReloaderTest, DestructorDoesNotWaitForABlockedRead) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "fleetbrain.toml";
  ASSERT_EQ(mkfifo(path.c_str(), 0600), 0);
  EventLoop loop;
  const ConfigSource source{path};
  auto reloader = std::make_unique<ConfigReloader>(loop, source,
                                                   [](const ServerConfig&) { return Result<>(); });
  reloader->request_reload();
  std::future<void> destruction;
  const FileDescriptor writer(open(path.c_str(), O_WRONLY | O_CLOEXEC));  // Waits for the reader.
  destruction = std::async(std::launch::async, [&] { reloader.reset(); });
  EXPECT_EQ(destruction.wait_for(20s), std::future_status::ready);
}

}  // namespace
}  // namespace fleetbrain
