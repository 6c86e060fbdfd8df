#include "server/data_directory.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include "common/check.h"

namespace fleetbrain {

Result<FileDescriptor> lock_data_directory(const std::filesystem::path& data_directory,
                                           BrainId brain_id) {
  std::error_code error;
  std::filesystem::create_directories(data_directory, error);
  if (error) {
    return Error{fmt::format("cannot create {}: {}", data_directory.string(), error.message())};
  }
  FileDescriptor lock(open(data_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock || flock(lock.get(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? Error{"another process is using the data directory " + data_directory.string()}
               : make_system_error("cannot lock " + data_directory.string());
  }
  const std::filesystem::path path = data_directory / "brain_id";
  const std::string expected_content = std::to_string(brain_id.value);
  if (const auto content = read_file(path, 64); !content) {
    RETURN_IF_ERROR(replace_file(path, expected_content));
  } else if (*content != expected_content) {
    return Error{fmt::format("the data directory {} belongs to brain {}, not to brain {}",
                             data_directory.string(), *content, brain_id.value)};
  }
  return lock;
}

}  // namespace fleetbrain
