#include "policy/python/landlock.h"

#include <fcntl.h>
#include <linux/landlock.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>

#include "support/common/file.h"

namespace fleetbrain {
namespace {

// LANDLOCK_ACCESS_FS_TRUNCATE, which Debian 12's headers lack.
constexpr std::uint64_t kTruncateAccess = 1 << 14;
constexpr std::uint64_t kFileAccess = LANDLOCK_ACCESS_FS_EXECUTE | LANDLOCK_ACCESS_FS_WRITE_FILE |
                                      LANDLOCK_ACCESS_FS_READ_FILE | kTruncateAccess;
// Version 1 has 13 rights. Versions 2 and 3 add one each, the last of which is kTruncateAccess.
constexpr long kFirstAccessCount = 13;
constexpr long kMaxVersion = 3;

// A path that cannot be opened or added stays denied.
void allow_path(const FileDescriptor& ruleset, const std::filesystem::path& path,
                std::uint64_t access) {
  const FileDescriptor file(open(path.c_str(), O_PATH | O_NOFOLLOW | O_CLOEXEC));
  std::error_code error;
  const landlock_path_beneath_attr rule{
      std::filesystem::is_directory(path, error) ? access : access & kFileAccess, file.get()};
  syscall(SYS_landlock_add_rule, ruleset.get(), LANDLOCK_RULE_PATH_BENEATH, &rule, 0);
}

}  // namespace

Result<> restrict_file_access(const std::vector<std::filesystem::path>& paths) {
  const long version =
      syscall(SYS_landlock_create_ruleset, nullptr, 0, LANDLOCK_CREATE_RULESET_VERSION);
  if (version < 1) {
    return make_system_error("cannot use Landlock");
  }
  const landlock_ruleset_attr attributes{
      (std::uint64_t{1} << (kFirstAccessCount + std::min(version, kMaxVersion) - 1)) - 1};
  const FileDescriptor ruleset(
      static_cast<int>(syscall(SYS_landlock_create_ruleset, &attributes, sizeof(attributes), 0)));
  allow_path(ruleset, "/", LANDLOCK_ACCESS_FS_READ_DIR);
  for (const std::filesystem::path& path : paths) {
    allow_path(ruleset, path, attributes.handled_access_fs);
  }
  if (!ruleset || prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) != 0 ||
      syscall(SYS_landlock_restrict_self, ruleset.get(), 0) != 0) {
    return make_system_error("cannot apply a Landlock ruleset");
  }
  return {};
}

}  // namespace fleetbrain
