#include "robot/picks/journal_file.h"

#include <gmock/gmock.h>

#include <fstream>

#include "fixtures/temporary_directory.h"
#include "robot/picks/outcome_journal.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;

class JournalFileTest : public testing::Test {
 protected:
  JournalFileTest() { fs::create_directory(path.parent_path()); }

  // Has the effect of a mount on the journal's directory.
  void replace_directory() const {
    fs::rename(path.parent_path(), root / "hidden");
    fs::create_directory(path.parent_path());
  }

  void expect_refused_writes(JournalFile& journal) const {
    for (const JournalWriteMode mode : {JournalWriteMode::kAppend, JournalWriteMode::kReplace}) {
      const Result<> result = journal.write_bytes(mode, "new");
      ASSERT_FALSE(result);
      EXPECT_THAT(result.error().message, testing::HasSubstr("is no longer the file"));
    }
    EXPECT_EQ(*read_file(path), "real");
  }

  TemporaryDirectory directory;
  fs::path root = directory.get_path();
  fs::path path = root / "volume/journal";
};

TEST_F(JournalFileTest, GripRecordIsStaleFromAFailedWriteUntilOneSucceeds) {
  const std::string content =
      *read_file(FLEETBRAIN_SOURCE_DIRECTORY "/tests/system/fixtures/files_3/journal_with_grip");
  const auto is_record_stale = [&] {
    return parse_journal(JournalFile::open_journal(path)->get_initial_content())
        .grip_record.is_stale();
  };
  {
    Result<JournalFile> journal = JournalFile::open_journal(path);
    ASSERT_TRUE(replace_file(path, content));
    ASSERT_FALSE(journal->write_bytes(JournalWriteMode::kAppend, content));
  }
  EXPECT_TRUE(is_record_stale());
  ASSERT_TRUE(JournalFile::open_journal(path)->write_bytes(JournalWriteMode::kReplace, content));
  EXPECT_FALSE(is_record_stale());
}

TEST_F(JournalFileTest, WritesAndLocksTheTargetOfADanglingLink) {
  fs::create_symlink("volume/journal", root / "link");
  Result<JournalFile> journal = JournalFile::open_journal(root / "link");
  ASSERT_TRUE(journal->write_bytes(JournalWriteMode::kReplace, "a"));
  ASSERT_TRUE(journal->write_bytes(JournalWriteMode::kAppend, "b"));
  ASSERT_TRUE(fs::is_symlink(root / "link"));
  EXPECT_EQ(*read_file(path), "ab");
  EXPECT_THAT(JournalFile::open_journal(path).error().message, testing::HasSubstr("in use"));
}

TEST_F(JournalFileTest, DoesNotOverwriteTheJournalOfALateVolume) {
  Result<JournalFile> journal = JournalFile::open_journal(path);
  replace_directory();
  ASSERT_TRUE(replace_file(path, "real"));
  expect_refused_writes(*journal);
  EXPECT_EQ(*read_file(root / "hidden/journal"), "new");
  EXPECT_EQ(JournalFile::open_journal(path)->get_initial_content(), "real");
}

TEST_F(JournalFileTest, DoesNotOverwriteAJournalThatWasCopiedOntoIt) {
  Result<JournalFile> journal = JournalFile::open_journal(path);
  std::ofstream(path) << "real";
  expect_refused_writes(*journal);
  fs::remove(path);
  EXPECT_TRUE(journal->write_bytes(JournalWriteMode::kReplace, "new"));
}

TEST_F(JournalFileTest, MovesToAnEmptyLateVolume) {
  Result<JournalFile> journal = JournalFile::open_journal(path);
  replace_directory();
  EXPECT_FALSE(journal->write_bytes(JournalWriteMode::kAppend, "a"));
  ASSERT_TRUE(journal->write_bytes(JournalWriteMode::kReplace, "a"));
  ASSERT_TRUE(journal->write_bytes(JournalWriteMode::kAppend, "b"));
  EXPECT_EQ(*read_file(path), "ab");
  EXPECT_FALSE(JournalFile::open_journal(path));
}

TEST_F(JournalFileTest, RemovesTheCopyOfAnInterruptedRewrite) {
  ASSERT_TRUE(replace_file(path, ""));
  ASSERT_TRUE(replace_file(root / "volume/journal.rewrite.tmp", "copy"));
  ASSERT_TRUE(replace_file(root / "volume/journal.backup", "copy"));
  ASSERT_TRUE(JournalFile::open_journal(path));
  EXPECT_FALSE(fs::exists(root / "volume/journal.rewrite.tmp"));
  EXPECT_TRUE(fs::exists(root / "volume/journal.backup"));
}

TEST_F(JournalFileTest, OpensErasedFlashMemory) {
  ASSERT_TRUE(replace_file(path, std::string(4096, '\xFF')));
  EXPECT_TRUE(JournalFile::open_journal(path));
}

}  // namespace
}  // namespace fleetbrain
