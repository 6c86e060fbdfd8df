#include "server/data_directory.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {

Result<PinnedDirectory> lock_data_directory(const std::filesystem::path& data_directory,
                                            BrainId brain_id) {
  RETURN_IF_ERROR(create_durable_directory(data_directory));
  Result<PinnedDirectory> lock = PinnedDirectory::open_directory(data_directory);
  RETURN_IF_ERROR(lock);
  if (flock(lock->get_descriptor(), LOCK_EX | LOCK_NB) != 0) {
    return errno == EWOULDBLOCK
               ? Error{"another process is using the data directory " + data_directory.string()}
               : make_system_error("cannot lock " + data_directory.string());
  }
  const std::filesystem::path path = lock->get_pinned_path() / kBrainIdFileName;
  const Result<std::string> content = read_file(path);
  if (std::error_code error; !content && (std::filesystem::exists(path, error) || error)) {
    return Error{resolve_pinned_paths(content.error().message)};
  }
  const auto owner_id = content ? parse_integer<std::uint32_t>(trim_text(*content)) : std::nullopt;
  if (!owner_id) {
    if (const Result<> result = replace_file(path, std::to_string(brain_id.value)); !result) {
      return Error{resolve_pinned_paths(result.error().message)};
    }
  } else if (*owner_id != brain_id.value) {
    return Error{fmt::format("the data directory {} belongs to brain {}, not to brain {}",
                             data_directory.string(), *owner_id, brain_id.value)};
  }
  return lock;
}

Result<> check_data_directory_owner(const std::filesystem::path& data_directory) {
  struct stat status {};
  if (geteuid() == 0 && stat((data_directory / kBrainIdFileName).c_str(), &status) == 0 &&
      status.st_uid != 0) {
    return Error{fmt::format(
        "the brain of {0} runs as user id {1}, and could not open files that root creates; run "
        "this command as that user, for example with sudo -u '#{1}'",
        data_directory.string(), status.st_uid)};
  }
  return {};
}

}  // namespace fleetbrain
