#include <gmock/gmock.h>

#include <cstdlib>

#include "fixtures/temporary_directory.h"
#include "policy/python/worker_process.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

// For each line on its socket, replies with the number of files that contain "hidden" and "model".
constexpr const char* kCountingScript = R"(
    echo written > site/secrets/cluster.key; echo written > site/output/log
    while read -r line; do
      for word in hidden model; do grep -Rls $word . | wc -l; done >&3
    done <&3)";
constexpr std::string_view kExpectedCounts = "0\n1\n";

class IsolatedFileSystemTest : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* path : {"site/secrets/cluster.key", "site/secrets.old/cluster.key",
                             "external/key", "site/data/0/brain_id", "site/data/1/brain_id"}) {
      write_file(path, "hidden");
    }
    write_file("site/weights", "model");
    write_file("site/output/log", "");
    fs::create_symlink(root / "external/key", root / "site/secrets/link");
    start_worker();
    if (const std::string counts = count_files(); counts != kExpectedCounts) {
      const std::string report = worker->stop_process();
      if (report.find("cannot create a user namespace") != std::string::npos ||
          report.find("cannot write /proc/self/") != std::string::npos) {
        ASSERT_EQ(counts, "") << "the command must not run without its isolation";
        GTEST_SKIP() << report;
      }
      FAIL() << "counts=" << counts << " report=" << report;
    }
  }

  void write_file(const fs::path& path, std::string_view text) const {
    fs::create_directories(root / path.parent_path());
    ASSERT_TRUE(replace_file(root / path, text));
  }

  void start_worker() {
    worker.emplace(/*cancel_descriptor=*/-1);
    ASSERT_TRUE(
        worker->start_process({{"sh", "-c", kCountingScript},
                               root,
                               {},
                               {{root / "site/secrets", root / "site/data/0"}, freezes_ancestors}},
                              [](std::string_view /*text*/) {}));
  }

  std::string count_files() {
    const BrainTime deadline = read_brain_clock() + 60s;
    std::string counts(kExpectedCounts.size(), 0);
    return worker->send_bytes("\n", deadline) && worker->receive_bytes(counts, deadline) ? counts
                                                                                         : "";
  }

  void expect_restart_to_hide_files() {
    std::string byte(1, 0);
    EXPECT_FALSE(worker->receive_bytes(byte, read_brain_clock() + 60s));
    EXPECT_THAT(worker->stop_process(), HasSubstr("stopped to hide"));
    start_worker();
    EXPECT_EQ(count_files(), kExpectedCounts);
  }

  const TemporaryDirectory directory;
  const fs::path root = directory.get_path();
  bool freezes_ancestors = true;
  std::optional<WorkerProcess> worker;
};

class MaskedFileSystemTest : public IsolatedFileSystemTest {
 protected:
  MaskedFileSystemTest() { freezes_ancestors = false; }

  static bool can_use_namespaces() {
#ifdef __SANITIZE_THREAD__
    return false;  // A forked child has a second thread.
#else
    return std::system("unshare --map-root-user --mount true") == 0;
#endif
  }
};

TEST_F(MaskedFileSystemTest, WorkerWritesNoSecret) {
  EXPECT_EQ(*read_file(root / "site/secrets/cluster.key"), "hidden");
  EXPECT_EQ(*read_file(root / "site/output/log"), "written\n");
}

TEST_F(MaskedFileSystemTest, ReplacedSecretsStopTheWorker) {
  // With Landlock they are never visible.
  const auto expect_hidden_files = [this] {
    if (can_use_namespaces()) {
      expect_restart_to_hide_files();
    }
    EXPECT_EQ(count_files(), kExpectedCounts);
  };
  write_file("external/key", "hidden");
  expect_hidden_files();
  fs::remove_all(root / "site/secrets.old");
  write_file("site/secrets.old/cluster.key", "hidden");
  expect_hidden_files();
}

TEST_F(IsolatedFileSystemTest, WorkerWritesOnlyToSharedDirectories) {
  EXPECT_EQ(*read_file(root / "site/secrets/cluster.key"), "hidden");
  EXPECT_EQ(*read_file(root / "site/output/log"), "written\n");
}

TEST_F(IsolatedFileSystemTest, ReplacedFilesAndDirectoriesAreNeverVisible) {
  write_file("external/key", "hidden");
  write_file("site/data/2/brain_id", "hidden");
  write_file("site/secrets.new/cluster.key", "hidden");
  EXPECT_EQ(count_files(), kExpectedCounts);
  fs::rename(root / "site/secrets", root / "site/secrets.previous");
  fs::rename(root / "site/secrets.new", root / "site/secrets");
  EXPECT_EQ(count_files(), kExpectedCounts);
  fs::rename(root / "site", root / "site.old");
  write_file("site/secrets/cluster.key", "hidden");
  EXPECT_EQ(count_files(), kExpectedCounts);
}

TEST_F(IsolatedFileSystemTest, SiblingsOfLinkedDirectoriesAreHidden) {
  fs::create_directory(root / "volume");
  for (const fs::path& path : {root / "site/secrets", root / "site/data/0"}) {
    fs::rename(path, root / "volume" / path.filename());
    fs::create_directory_symlink(root / "volume" / path.filename(), path);
  }
  start_worker();
  EXPECT_EQ(count_files(), kExpectedCounts);
  fs::remove_all(root / "site/secrets.old");
  fs::remove_all(root / "site/data/1");
  start_worker();
  EXPECT_EQ(count_files(), kExpectedCounts);
  write_file("site/secrets.new/cluster.key", "hidden");
  EXPECT_EQ(count_files(), kExpectedCounts);
}

TEST_F(IsolatedFileSystemTest, NewLinkIntoASharedDirectoryStopsTheWorker) {
  write_file("site/output/key", "hidden");
  fs::create_symlink("../output/key", root / "site/secrets/tls.key");
  expect_restart_to_hide_files();
}

TEST_F(IsolatedFileSystemTest, NewBrainInASharedDirectoryStopsTheWorker) {
  write_file("site/output/data/brain_id", "hidden");
  WorkerProcess brain(/*cancel_descriptor=*/-1);
  ASSERT_TRUE(brain.start_process(
      {{"sh", "-c", "read -r line <&3", "brain", "--data-directory", "data"}, root / "site/output"},
      [](std::string_view /*text*/) {}));
  expect_restart_to_hide_files();
}

}  // namespace
}  // namespace fleetbrain
