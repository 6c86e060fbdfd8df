#include "cli/output_file.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

namespace fleetbrain {

Result<std::unique_ptr<OutputFile>> OutputFile::create_file(const std::filesystem::path& path) {
  std::unique_ptr<OutputFile> writer(new OutputFile);
  writer->path_ = std::filesystem::absolute(path);
  writer->partial_path_ = writer->path_.string() + ".partial";
  FileDescriptor file(
      open(writer->partial_path_.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  if (!file) {
    return make_system_error("cannot create " + writer->partial_path_.string());
  }
  // The lock ends with its process, so it tells a running backup from an interrupted one.
  if (flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    return make_system_error("another backup or archive is writing " +
                             writer->partial_path_.string());
  }
  writer->file_ = std::move(file);
  // After the lock, because its previous holder may have renamed the open file to `path`.
  if (std::filesystem::exists(path)) {
    return Error{fmt::format("{} already exists; a backup or archive never overwrites a file",
                             path.string())};
  }
  if (fchmod(writer->file_.get(), 0600) != 0 || ftruncate(writer->file_.get(), 0) != 0) {
    return make_system_error("cannot replace " + writer->partial_path_.string());
  }
  return writer;
}

OutputFile::~OutputFile() {
  if (file_) {
    unlink(partial_path_.c_str());
  }
}

Result<> OutputFile::finish_file() {
  if (fsync(file_.get()) != 0 || rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return make_system_error("cannot write " + path_.string());
  }
  file_ = FileDescriptor();
  return sync_directory(path_.parent_path());
}

}  // namespace fleetbrain
