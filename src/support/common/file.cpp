#include "support/common/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <cstdlib>
#include <functional>
#include <system_error>

#include "support/common/check.h"
#include "support/common/process_descriptor.h"

namespace fleetbrain {
namespace {

// `set_attributes` gets the new file's descriptor, and returns false with errno set on an error.
Result<> rename_new_file(const std::filesystem::path& path, std::string_view content,
                         const std::function<bool(int descriptor)>& set_attributes) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const ProcessDescriptor file([&] { return mkostemp(temporary_path.data(), O_CLOEXEC); });
  if (!file) {
    return make_system_error("cannot create " + path.string());
  }
  if (!set_attributes(file.get()) || !write_all(file.get(), content) || fsync(file.get()) != 0 ||
      rename(temporary_path.c_str(), path.c_str()) != 0) {
    Error error = make_system_error("cannot write " + path.string());
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_directory(path.has_parent_path() ? path.parent_path() : ".");
}

}  // namespace

Error make_system_error(const std::string& context) {
  return Error{context + ": " + std::generic_category().message(errno)};
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file) {
    return make_system_error("cannot open " + path.string());
  }
  std::string content;
  std::array<char, 65536> buffer{};
  while (content.size() <= max_bytes) {
    const ssize_t byte_count = read(file.get(), buffer.data(), buffer.size());
    if (byte_count == 0) {
      return content;
    }
    if (byte_count > 0) {
      content.append(buffer.data(), byte_count);
    } else if (errno != EINTR) {
      return make_system_error("cannot read " + path.string());
    }
  }
  return Error{path.string() + " exceeds the limit of " + std::to_string(max_bytes) + " bytes"};
}

Result<> write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = write(descriptor, bytes.data(), bytes.size());
    if (byte_count >= 0) {
      bytes.remove_prefix(byte_count);
    } else if (errno != EINTR) {
      return make_system_error("write failed");
    }
  }
  return {};
}

Result<> replace_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  return rename_new_file(path, content,
                         [mode](int descriptor) { return fchmod(descriptor, mode) == 0; });
}

Result<> update_file(const std::filesystem::path& path, std::string_view content) {
  std::error_code error;
  const std::filesystem::path target_path = std::filesystem::canonical(path, error);
  struct stat status {};
  if (error || stat(target_path.c_str(), &status) != 0) {
    return make_system_error("cannot update " + path.string());
  }
  return rename_new_file(target_path, content, [&status](int descriptor) {
    return (fchown(descriptor, status.st_uid, status.st_gid) == 0 || errno == EPERM) &&
           fchmod(descriptor, status.st_mode & ALLPERMS) == 0;
  });
}

Result<FileDescriptor> lock_file(const std::filesystem::path& path) {
  while (true) {
    FileDescriptor file(open(path.c_str(), O_RDWR | O_CLOEXEC));
    struct stat locked_status {};
    struct stat current_status {};
    if (!file || flock(file.get(), LOCK_EX) != 0 || fstat(file.get(), &locked_status) != 0 ||
        stat(path.c_str(), &current_status) != 0) {
      return make_system_error("cannot lock " + path.string());
    }
    // The previous holder of the lock can have replaced the file.
    if (locked_status.st_ino == current_status.st_ino) {
      return file;
    }
  }
}

Result<> sync_directory(const std::filesystem::path& path) {
  const ProcessDescriptor directory(
      [&] { return open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC); });
  if (!directory || fsync(directory.get()) != 0) {
    return make_system_error("cannot sync directory " + path.string());
  }
  return {};
}

Result<> create_durable_directory(const std::filesystem::path& path) {
  std::filesystem::path parent = path.is_absolute() ? path.root_path() : ".";
  const std::filesystem::path target = parent / path.relative_path() / "";
  for (const std::filesystem::path& name : path.relative_path()) {
    const std::filesystem::path directory = parent / name;
    if (mkdir(directory.c_str(), directory / "" == target ? 0700 : 0777) == 0) {
      RETURN_IF_ERROR(sync_directory(parent));
    } else {
      const Error failure = make_system_error("cannot create " + path.string());
      if (std::error_code error; !std::filesystem::is_directory(directory, error)) {
        return failure;
      }
    }
    parent = directory;
  }
  return {};
}

}  // namespace fleetbrain
