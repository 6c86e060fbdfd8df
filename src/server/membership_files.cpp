#include "server/membership_files.h"

#include <fmt/format.h>

#include <regex>

#include "config/marker_files.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr std::string_view kMembershipFileFormat = "v1-group-{:016x}-generation-{}-membership-{}";

}  // namespace

Result<> save_membership_file(const std::filesystem::path& parent_directory, std::uint64_t group_id,
                              MembershipRecord record) {
  return create_marker_files(
      parent_directory,
      {fmt::format(kMembershipFileFormat, group_id, record.generation, record.voter_change_count)});
}

Result<std::vector<MembershipRecord>> load_membership_files(
    const std::filesystem::path& parent_directory, std::uint64_t group_id) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::regex pattern(fmt::format(kMembershipFileFormat, group_id, R"((\d+))", R"((\d+))"));
  std::vector<MembershipRecord> records;
  for (const std::string& name : *names) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const auto generation = parse_integer<std::uint32_t>(match.str(1));
      const auto voter_change_count = parse_integer<std::uint64_t>(match.str(2));
      if (generation && voter_change_count) {
        records.push_back({*generation, *voter_change_count});
      }
    }
  }
  return records;
}

}  // namespace fleetbrain
