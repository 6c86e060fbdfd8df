#include "robot/picks/journal_file.h"

#include <fcntl.h>
#include <sys/file.h>

#include "robot/picks/outcome_journal.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

namespace fs = std::filesystem;

// One owner's records stay under 25 MiB, and under half of that once they are set aside.
constexpr std::size_t kMaxJournalBytes = 512 << 20;
constexpr int kMaxSymbolicLinkCount = 40;
constexpr mode_t kFileMode = 0644;

// Opens outside ProcessDescriptor's mutex, so that a hung disk blocks no other thread.
ProcessDescriptor open_file(int directory, const fs::path& path, int flags) {
  const int descriptor = openat(directory, path.c_str(), flags | O_CLOEXEC | O_NONBLOCK, kFileMode);
  return ProcessDescriptor([descriptor, error_number = errno] {
    errno = error_number;
    return descriptor;
  });
}

bool is_same_file(const ProcessDescriptor& file, const struct stat& other_status) {
  struct stat status {};
  return fstat(file.get(), &status) == 0 && status.st_dev == other_status.st_dev &&
         status.st_ino == other_status.st_ino;
}

// The lock makes one name sufficient, so that crashes leave at most one such file.
std::string get_temporary_name(const fs::path& path) {
  return path.filename().string() + ".rewrite.tmp";
}

// This empty file exists from the start of a write until one succeeds. It is in memory, because a
// failed disk cannot record its own failure.
fs::path get_write_marker_path(const fs::path& path) {
  return "/dev/shm/fleetbrain-write-" + std::to_string(fs::hash_value(path.lexically_normal()));
}

Result<> acquire_lock(const ProcessDescriptor& lock, const fs::path& path) {
  if (flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error(path.string() + " is in use by another runtime");
  }
  return {};
}

}  // namespace

Result<JournalFile::Location> JournalFile::open_location(fs::path path) {
  // std::filesystem::weakly_canonical does not follow a dangling link.
  std::error_code error;
  for (int link_count = 0; fs::is_symlink(path, error); ++link_count) {
    if (link_count == kMaxSymbolicLinkCount) {
      return Error{"cannot resolve " + path.string() + ": too many levels of symbolic links"};
    }
    path = path.parent_path() / fs::read_symlink(path, error);
  }
  if (!path.has_filename()) {
    return Error{"\"" + path.string() + "\" does not name a file"};
  }
  ProcessDescriptor directory = open_file(AT_FDCWD, path.parent_path(), O_RDONLY | O_DIRECTORY);
  if (!directory) {
    return make_system_error("cannot create " + path.string());
  }
  const std::string lock_name = path.filename().string() + ".lock";
  // NFS needs write access for an exclusive lock, which a read-only file system refuses.
  ProcessDescriptor lock = open_file(directory.get(), lock_name, O_RDWR | O_CREAT);
  if (!lock) {
    Error creation_error = make_system_error("cannot create " + path.string() + ".lock");
    lock = open_file(directory.get(), lock_name, O_RDONLY);
    if (!lock) {
      return creation_error;
    }
  }
  return Location{std::move(path), std::move(directory), std::move(lock)};
}

Result<JournalFile> JournalFile::open_journal(const fs::path& path) {
  // Stays valid if the process changes its working directory.
  std::error_code error;
  fs::path absolute_path = path.empty() ? path : fs::absolute(path, error);
  if (error) {
    return Error{"cannot resolve " + path.string() + ": " + error.message()};
  }
  Result<Location> location = open_location(absolute_path);
  RETURN_IF_ERROR(location);
  RETURN_IF_ERROR(acquire_lock(location->lock, path));
  JournalFile journal(std::move(absolute_path), *std::move(location));
  RETURN_IF_ERROR(journal.read_initial_content());
  // The runtime rewrites its journal, which would destroy a file that was named by mistake.
  if (is_text_file(journal.initial_content_)) {
    return Error{path.string() + " is a text file, not a journal; name a new file"};
  }
  if (const auto version = parse_journal(journal.initial_content_).unsupported_version) {
    return Error{path.string() + " has records of unsupported version " + std::to_string(*version)};
  }
  if (journal.is_mount_point()) {
    return Error{path.string() +
                 " is a mount point, which cannot be replaced atomically; mount its directory"};
  }
  if (fs::exists(get_write_marker_path(journal.path_), error)) {
    mark_grip_record_stale(journal.initial_content_);
  }
  return journal;
}

Result<> JournalFile::read_initial_content() {
  ProcessDescriptor file =
      open_file(location_.directory.get(), location_.path.filename(), O_RDONLY);
  if (!file && errno == ENOENT) {
    return replace_content("");
  }
  struct stat status {};
  if (!file || fstat(file.get(), &status) != 0) {
    return make_system_error("cannot open " + path_.string());
  }
  if (!S_ISREG(status.st_mode)) {
    return Error{path_.string() + " is not a regular file"};
  }
  // If the path names another file by now, every write fails.
  Result<std::string> content = read_file(path_, kMaxJournalBytes);
  RETURN_IF_ERROR(content);
  initial_content_ = *std::move(content);
  file_ = std::move(file);
  file_size_ = initial_content_.size();
  return {};
}

// A bind mount can have its directory's st_dev, but link(2) never crosses one.
bool JournalFile::is_mount_point() const {
  const int directory = location_.directory.get();
  const std::string name = location_.path.filename();
  const std::string temporary_name = get_temporary_name(location_.path);
  unlinkat(directory, temporary_name.c_str(), 0);
  const bool crosses_mount =
      linkat(directory, name.c_str(), directory, temporary_name.c_str(), 0) != 0 && errno == EXDEV;
  unlinkat(directory, temporary_name.c_str(), 0);
  return crosses_mount;
}

bool JournalFile::is_own_file(const struct stat& status) const {
  // A copy onto the file keeps its inode.
  return file_ && is_same_file(*file_, status) &&
         (!file_size_ || std::cmp_equal(*file_size_, status.st_size));
}

Result<bool> JournalFile::identify_file(int directory, const fs::path& path) const {
  struct stat status {};
  if (fstatat(directory, path.c_str(), &status, 0) != 0) {
    if (errno == ENOENT) {
      return false;
    }
    return make_system_error("cannot access " + path_.string());
  }
  if (is_own_file(status)) {
    return true;
  }
  if (S_ISREG(status.st_mode) && status.st_size == 0) {
    return false;
  }
  return Error{path_.string() +
               " is no longer the file that the runtime opened; restart the runtime to read it"};
}

Result<> JournalFile::update_location() {
  Result<Location> location = open_location(path_);
  RETURN_IF_ERROR(location);
  if (struct stat status{};
      fstat(location->lock.get(), &status) == 0 && is_same_file(location_.lock, status)) {
    std::swap(location->lock, location_.lock);
  }
  RETURN_IF_ERROR(acquire_lock(location->lock, path_));
  location_ = *std::move(location);
  return {};
}

Result<> JournalFile::write_bytes(JournalWriteMode mode, std::string_view bytes) {
  // The journal must also work without /dev/shm, so the marker's errors are ignored.
  const fs::path marker_path = get_write_marker_path(path_);
  mknod(marker_path.c_str(), S_IFREG | kFileMode, 0);
  RETURN_IF_ERROR(write_and_verify(mode, bytes));
  unlink(marker_path.c_str());
  return {};
}

Result<> JournalFile::write_and_verify(JournalWriteMode mode, std::string_view bytes) {
  if (mode == JournalWriteMode::kAppend) {
    RETURN_IF_ERROR(append_bytes(bytes));
  } else {
    // If the path is unusable, the previous location still receives the records.
    const Result<bool> identity = identify_file(AT_FDCWD, path_);
    const Result<> relocation = identity ? update_location() : identity.error();
    const Result<> replacement = replace_content(bytes);
    RETURN_IF_ERROR(relocation);
    RETURN_IF_ERROR(replacement);
  }
  const Result<bool> is_reachable = identify_file(AT_FDCWD, path_);
  RETURN_IF_ERROR(is_reachable);
  return *is_reachable ? Result<>() : Error{path_.string() + " was removed"};
}

Result<> JournalFile::append_bytes(std::string_view bytes) {
  const int directory = location_.directory.get();
  const Result<bool> is_present = identify_file(directory, location_.path.filename());
  RETURN_IF_ERROR(is_present);
  if (!*is_present) {
    return Error{path_.string() + " was removed or truncated"};
  }
  const std::size_t new_size = std::exchange(file_size_, std::nullopt).value_or(0) + bytes.size();
  const ProcessDescriptor file =
      open_file(directory, location_.path.filename(), O_WRONLY | O_APPEND);
  if (!file || !write_all(file.get(), bytes) || fdatasync(file.get()) != 0) {
    return make_system_error("cannot append to " + path_.string());
  }
  file_size_ = new_size;
  return {};
}

Result<> JournalFile::replace_content(std::string_view bytes) {
  const int directory = location_.directory.get();
  const std::string name = location_.path.filename();
  const std::string temporary_name = get_temporary_name(location_.path);
  RETURN_IF_ERROR(identify_file(directory, name));
  unlinkat(directory, temporary_name.c_str(), 0);
  const ProcessDescriptor output =
      open_file(directory, temporary_name, O_WRONLY | O_CREAT | O_EXCL);
  if (!output) {
    return make_system_error("cannot create " + path_.string());
  }
  // A descriptor with write access would prevent a read-only remount.
  ProcessDescriptor file = open_file(directory, temporary_name, O_RDONLY);
  if (!file || !write_all(output.get(), bytes) || fsync(output.get()) != 0 ||
      renameat(directory, temporary_name.c_str(), directory, name.c_str()) != 0) {
    Error error = make_system_error("cannot write " + path_.string());
    unlinkat(directory, temporary_name.c_str(), 0);
    return error;
  }
  file_ = std::move(file);
  file_size_ = bytes.size();
  if (fsync(directory) != 0) {
    return make_system_error("cannot sync the directory of " + path_.string());
  }
  return {};
}

}  // namespace fleetbrain
