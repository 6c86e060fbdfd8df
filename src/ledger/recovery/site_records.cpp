#include "ledger/recovery/site_records.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <regex>

#include "ledger/recovery/record_files.h"
#include "ledger/state/recovery.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

// A line continues with VALUE.KIND.
std::string make_site_prefix(SiteId site_id) { return fmt::format("v1-site-{}-", site_id.value); }
std::string make_group_prefix(std::uint64_t group_id) {
  return fmt::format("v1-group-{:016x}-", group_id);
}

// Returns the groups of `pattern` as numbers, or none unless all of `line` matches.
std::vector<std::uint32_t> match_numbers(const std::string& line, const std::regex& pattern) {
  std::vector<std::uint32_t> numbers;
  std::smatch match;
  std::regex_match(line, match, pattern);
  for (std::size_t index = 1; index < match.size(); ++index) {
    const std::optional<std::uint32_t> number = parse_integer<std::uint32_t>(match.str(index));
    if (!number) {
      return {};
    }
    numbers.push_back(*number);
  }
  return numbers;
}

std::optional<MinKeyGeneration> parse_key_record(const std::string& line) {
  static const std::regex pattern(
      R"(v1-site-(\d+)-robot-(\d+)-key-(\d+)\.(?:disabled|enrolled|minimum))");
  const auto numbers = match_numbers(line, pattern);
  return numbers.empty()
             ? std::nullopt
             : std::optional(MinKeyGeneration{SiteId{numbers[0]}, RobotId{numbers[1]}, numbers[2]});
}

// Ignores the other kinds of record.
proto::RecoveryRecord parse_recovery_record(std::string_view suffix) {
  const std::string_view value = take_token(suffix, '.');
  proto::RecoveryRecord record;
  if (suffix == "generation") {
    record.set_generation(parse_integer<std::uint32_t>(value).value_or(0));
  } else if (suffix == "max_permit_ns") {
    record.set_max_permit_duration_ns(parse_integer<std::int64_t>(value).value_or(0));
  } else if (suffix == "purged_before_ms") {
    record.set_purged_before_ms(parse_integer<std::int64_t>(value).value_or(0));
  } else if (suffix == "purged_pick") {
    std::string_view sequence = value;
    const auto generation = parse_integer<std::uint32_t>(take_token(sequence, '-'));
    if (const auto pick_count = parse_integer<std::uint64_t>(sequence); generation && pick_count) {
      proto::LedgerPosition& position = *record.add_purged_positions();
      position.set_generation(*generation);
      position.set_pick_count(*pick_count);
    }
  } else if (suffix == "ledger_id") {
    record.set_ledger_id(parse_integer<std::uint64_t>(value).value_or(0));
  } else if (const auto robot_id = parse_integer<std::uint32_t>(value);
             robot_id && suffix == "robot") {
    record.add_robot_ids(*robot_id);
  } else if (std::string bytes;
             suffix == "resolved" && absl::WebSafeBase64Unescape(std::string(value), &bytes)) {
    proto::RecoveryRecord::Resolution resolution;
    if (resolution.ParseFromString(bytes) && !resolution.task_id().empty()) {
      *record.add_resolutions() = std::move(resolution);
    }
  }
  return record;
}

}  // namespace

Result<> save_site_records(const std::filesystem::path& parent_directory,
                           const SiteRecords& records) {
  RecordLines lines;
  const auto add_line = [&](const auto& value, std::string_view kind) {
    lines.insert(fmt::format("{}{}.{}", make_site_prefix(records.site_id), value, kind));
  };
  const auto add_unless_zero = [&](auto value, std::string_view kind) {
    if (value != 0) {
      add_line(value, kind);
    }
  };
  const proto::RecoveryRecord& recovery = records.recovery;
  add_unless_zero(recovery.generation(), "generation");
  add_unless_zero(recovery.max_permit_duration_ns(), "max_permit_ns");
  add_unless_zero(recovery.purged_before_ms(), "purged_before_ms");
  add_unless_zero(recovery.ledger_id(), "ledger_id");
  for (const std::uint32_t robot_id : recovery.robot_ids()) {
    add_line(robot_id, "robot");
  }
  for (const proto::RecoveryRecord::Resolution& resolution : recovery.resolutions()) {
    add_line(absl::WebSafeBase64Escape(resolution.SerializeAsString()), "resolved");
  }
  for (const proto::LedgerPosition& position : recovery.purged_positions()) {
    add_line(fmt::format("{}-{}", position.generation(), position.pick_count()), "purged_pick");
  }
  for (const auto& [robot_id, key_generation, is_disabled] : records.revocations) {
    add_line(fmt::format("robot-{}-key-{}", robot_id.value, key_generation),
             is_disabled ? "disabled" : "enrolled");
  }
  for (const MinKeyGeneration& minimum : records.min_key_generations) {
    add_line(fmt::format("robot-{}-key-{}", minimum.robot_id.value, minimum.value), "minimum");
  }
  for (const auto& [term_generation, generation] : records.history.generations) {
    add_line(fmt::format("terms-{}-{}", term_generation, generation), "history");
  }
  for (const auto& [generation, voter_change_count] : records.history.memberships) {
    lines.insert(fmt::format("{}generation-{}-membership-{}", make_group_prefix(records.group_id),
                             generation, voter_change_count));
  }
  return add_record_lines(parent_directory, records.site_id, lines);
}

Result<> load_site_records(const std::filesystem::path& parent_directory, SiteRecords& records) {
  const Result<RecordLines> lines = read_record_lines(parent_directory, records.site_id);
  RETURN_IF_ERROR(lines);
  const std::string prefix = make_site_prefix(records.site_id);
  const std::regex generation_pattern(prefix + R"(terms-(\d+)-(\d+)\.history)");
  const std::regex membership_pattern(make_group_prefix(records.group_id) +
                                      R"(generation-(\d+)-membership-(\d+))");
  for (const std::string& line : *lines) {
    if (!line.starts_with(prefix)) {
      if (const auto numbers = match_numbers(line, membership_pattern); !numbers.empty()) {
        records.history.memberships.push_back({numbers[0], numbers[1]});
      }
    } else if (const auto numbers = match_numbers(line, generation_pattern); !numbers.empty()) {
      records.history.generations.push_back({numbers[0], numbers[1]});
    } else if (const auto key = parse_key_record(line); key && !line.ends_with(".minimum")) {
      records.revocations.push_back({key->robot_id, key->value, line.ends_with(".disabled")});
    } else {
      merge_recovery_record(parse_recovery_record(std::string_view(line).substr(prefix.size())),
                            records.recovery);
    }
  }
  std::ranges::sort(records.revocations);
  return {};
}

Result<std::vector<MinKeyGeneration>> load_min_key_generations(
    const std::filesystem::path& parent_directory) {
  const Result<RecordLines> lines = read_record_lines(parent_directory);
  RETURN_IF_ERROR(lines);
  std::vector<MinKeyGeneration> generations;
  for (const std::string& line : *lines) {
    if (const std::optional<MinKeyGeneration> generation = parse_key_record(line)) {
      generations.push_back(*generation);
    }
  }
  return generations;
}

Result<> migrate_site_records(const std::filesystem::path& parent_directory, SiteId site_id,
                              std::uint64_t group_id) {
  RETURN_IF_ERROR(migrate_record_names(parent_directory, site_id, make_site_prefix(site_id)));
  return migrate_record_names(parent_directory, site_id, make_group_prefix(group_id));
}

}  // namespace fleetbrain
