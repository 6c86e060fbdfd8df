#include "config/key_revocations.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <algorithm>
#include <regex>

#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

std::string make_file_name(SiteId site_id, const KeyRevocation& revocation) {
  return fmt::format("v1-site-{}-robot-{}-key-{}.{}", site_id.value, revocation.robot_id.value,
                     revocation.min_key_generation,
                     revocation.is_disabled ? "disabled" : "enrolled");
}

}  // namespace

Result<> save_key_revocations(const std::filesystem::path& parent_directory, SiteId site_id,
                              const std::vector<KeyRevocation>& revocations) {
  const std::filesystem::path directory = parent_directory / kRevocationDirectoryName;
  if (mkdir(directory.c_str(), 0700) == 0) {
    struct stat parent_status {};
    if (stat(parent_directory.c_str(), &parent_status) == 0) {
      std::ignore = chown(directory.c_str(), parent_status.st_uid, parent_status.st_gid);
    }
    RETURN_IF_ERROR(sync_directory(parent_directory));
  } else if (errno != EEXIST) {
    return make_system_error("cannot create " + directory.string());
  }
  for (const KeyRevocation& revocation : revocations) {
    const std::filesystem::path path = directory / make_file_name(site_id, revocation);
    if (!FileDescriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600)) &&
        errno != EEXIST) {
      return make_system_error("cannot create " + path.string());
    }
  }
  return sync_directory(directory);
}

Result<std::vector<KeyRevocation>> load_key_revocations(
    const std::filesystem::path& parent_directory, SiteId site_id) {
  const std::filesystem::path directory = parent_directory / kRevocationDirectoryName;
  const std::regex pattern(
      fmt::format(R"(v1-site-{}-robot-(\d+)-key-(\d+)\.(disabled|enrolled))", site_id.value));
  std::vector<KeyRevocation> revocations;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const auto robot_id = parse_integer<std::uint32_t>(match.str(1));
      const auto key_generation = parse_integer<std::uint32_t>(match.str(2));
      if (robot_id && key_generation) {
        revocations.push_back({RobotId{*robot_id}, *key_generation, match[3] == "disabled"});
      }
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    return Error{fmt::format("cannot list {}: {}", directory.string(), error.message())};
  }
  std::ranges::sort(revocations);
  return revocations;
}

}  // namespace fleetbrain
