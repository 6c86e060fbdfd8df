#include "config/key_revocations.h"

#include <fmt/format.h>

#include <algorithm>
#include <regex>

#include "config/marker_files.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

struct KeyRecord {
  MinKeyGeneration generation;
  std::string kind;
};

std::string make_file_name(const MinKeyGeneration& generation, std::string_view kind) {
  return fmt::format("v1-site-{}-robot-{}-key-{}.{}", generation.site_id.value,
                     generation.robot_id.value, generation.value, kind);
}

Result<std::vector<KeyRecord>> load_key_records(const std::filesystem::path& parent_directory) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::regex pattern(R"(v1-site-(\d+)-robot-(\d+)-key-(\d+)\.(disabled|enrolled|minimum))");
  std::vector<KeyRecord> records;
  for (const std::string& name : *names) {
    if (std::smatch match; std::regex_match(name, match, pattern)) {
      const auto site_id = parse_integer<decltype(SiteId::value)>(match.str(1));
      const auto robot_id = parse_integer<std::uint32_t>(match.str(2));
      const auto key_generation = parse_integer<std::uint32_t>(match.str(3));
      if (site_id && robot_id && key_generation) {
        records.push_back({{SiteId{*site_id}, RobotId{*robot_id}, *key_generation}, match.str(4)});
      }
    }
  }
  return records;
}

}  // namespace

Result<> save_key_revocations(const std::filesystem::path& parent_directory, SiteId site_id,
                              const std::vector<KeyRevocation>& revocations) {
  std::vector<std::string> names;
  names.reserve(revocations.size());
  for (const KeyRevocation& revocation : revocations) {
    names.push_back(make_file_name({site_id, revocation.robot_id, revocation.min_key_generation},
                                   revocation.is_disabled ? "disabled" : "enrolled"));
  }
  return create_marker_files(parent_directory, names);
}

Result<std::vector<KeyRevocation>> load_key_revocations(
    const std::filesystem::path& parent_directory, SiteId site_id) {
  const auto records = load_key_records(parent_directory);
  RETURN_IF_ERROR(records);
  std::vector<KeyRevocation> revocations;
  for (const auto& [generation, kind] : *records) {
    if (generation.site_id == site_id && kind != "minimum") {
      revocations.push_back({generation.robot_id, generation.value, kind == "disabled"});
    }
  }
  std::ranges::sort(revocations);
  return revocations;
}

Result<> save_min_key_generations(const std::filesystem::path& parent_directory,
                                  const std::vector<MinKeyGeneration>& generations) {
  std::vector<std::string> names;
  names.reserve(generations.size());
  for (const MinKeyGeneration& generation : generations) {
    names.push_back(make_file_name(generation, "minimum"));
  }
  return create_marker_files(parent_directory, names);
}

Result<std::vector<MinKeyGeneration>> load_min_key_generations(
    const std::filesystem::path& parent_directory) {
  const auto records = load_key_records(parent_directory);
  RETURN_IF_ERROR(records);
  std::vector<MinKeyGeneration> generations(records->size());
  std::ranges::transform(*records, generations.begin(), &KeyRecord::generation);
  return generations;
}

}  // namespace fleetbrain
