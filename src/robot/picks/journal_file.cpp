#include "robot/picks/journal_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "robot/picks/outcome_journal.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// A journal with the longest task ids is rewritten below 10 MiB, so a larger file is not one.
constexpr std::size_t kMaxJournalBytes = 32 << 20;

}  // namespace

Result<JournalFile> JournalFile::open_journal(const std::filesystem::path& path) {
  if (!path.has_filename()) {
    return Error{"\"" + path.string() + "\" does not name a file"};
  }
  const std::string lock_path = path.string() + ".lock";
  ProcessDescriptor lock(
      [&] { return open(lock_path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0644); });
  if (!lock) {
    return make_system_error("cannot create " + lock_path);
  }
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error(path.string() + " is in use by another runtime");
  }
  if (access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    RETURN_IF_ERROR(replace_file(path, ""));
  }
  Result<std::string> content = read_file(path, kMaxJournalBytes);
  RETURN_IF_ERROR(content);
  // The runtime rewrites its journal, which would destroy a file that was named by mistake.
  if (is_text_file(*content)) {
    return Error{path.string() + " is a text file, not a journal; name a new file"};
  }
  if (const auto version = parse_journal(*content).unsupported_version) {
    return Error{path.string() + " has records of unsupported version " + std::to_string(*version)};
  }
  // Stays valid if the process changes its working directory.
  std::error_code error;
  std::filesystem::path absolute_path = std::filesystem::absolute(path, error);
  if (error) {
    return Error{"cannot resolve " + path.string() + ": " + error.message()};
  }
  return JournalFile(std::move(absolute_path), std::move(lock), *std::move(content));
}

Result<> JournalFile::write_bytes(JournalWriteMode mode, std::string_view bytes) const {
  if (mode == JournalWriteMode::kReplace) {
    return replace_file(path_, bytes);
  }
  const ProcessDescriptor file(
      [&] { return open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC); });
  if (!file || !write_all(file.get(), bytes) || fdatasync(file.get()) != 0) {
    return make_system_error("cannot append to " + path_.string());
  }
  return {};
}

}  // namespace fleetbrain
