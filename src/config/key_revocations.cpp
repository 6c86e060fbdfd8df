#include "config/key_revocations.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "config/marker_files.h"
#include "support/common/check.h"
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
  std::vector<std::string> names;
  names.reserve(revocations.size());
  for (const KeyRevocation& revocation : revocations) {
    names.push_back(make_file_name(site_id, revocation));
  }
  return create_marker_files(parent_directory, names);
}

Result<std::vector<KeyRevocation>> load_key_revocations(
    const std::filesystem::path& parent_directory, SiteId site_id) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::regex pattern(
      fmt::format(R"(v1-site-{}-robot-(\d+)-key-(\d+)\.(disabled|enrolled))", site_id.value));
  std::vector<KeyRevocation> revocations;
  for (const std::string& name : *names) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const auto robot_id = parse_integer<std::uint32_t>(match.str(1));
      const auto key_generation = parse_integer<std::uint32_t>(match.str(2));
      if (robot_id && key_generation) {
        revocations.push_back({RobotId{*robot_id}, *key_generation, match[3] == "disabled"});
      }
    }
  }
  std::ranges::sort(revocations);
  return revocations;
}

}  // namespace fleetbrain
