#include "server/recovery_record_files.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include "config/marker_files.h"
#include "ledger/state/recovery.h"
#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

// A name continues with VALUE.KIND. That of a resolution with the longest task id has 254 bytes.
std::string make_name_prefix(SiteId site_id) { return fmt::format("v1-site-{}-", site_id.value); }

// Ignores the names of other marker files.
proto::RecoveryRecord parse_name_suffix(std::string_view suffix) {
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

// One archive can raise the position thousands of times.
Result<> remove_superseded_positions(const std::filesystem::path& parent_directory, SiteId site_id,
                                     const proto::LedgerPosition& position) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::string prefix = make_name_prefix(site_id);
  for (const std::string_view name : *names) {
    if (!name.starts_with(prefix)) {
      continue;
    }
    const proto::RecoveryRecord record = parse_name_suffix(name.substr(prefix.size()));
    for (const proto::LedgerPosition& other : record.purged_positions()) {
      if (other.generation() == position.generation() &&
          other.pick_count() < position.pick_count()) {
        std::error_code error;  // A remaining file changes no result.
        std::filesystem::remove(parent_directory / kMarkerDirectoryName / name, error);
      }
    }
  }
  return {};
}

}  // namespace

Result<> save_recovery_files(const std::filesystem::path& parent_directory, SiteId site_id,
                             const proto::RecoveryRecord& record) {
  std::vector<std::string> names;
  const auto add_name = [&](const auto& value, std::string_view kind) {
    names.push_back(fmt::format("{}{}.{}", make_name_prefix(site_id), value, kind));
  };
  if (record.generation() != 0) {
    add_name(record.generation(), "generation");
  }
  if (record.max_permit_duration_ns() != 0) {
    add_name(record.max_permit_duration_ns(), "max_permit_ns");
  }
  if (record.purged_before_ms() != 0) {
    add_name(record.purged_before_ms(), "purged_before_ms");
  }
  if (record.ledger_id() != 0) {
    add_name(record.ledger_id(), "ledger_id");
  }
  for (const std::uint32_t robot_id : record.robot_ids()) {
    add_name(robot_id, "robot");
  }
  for (const proto::RecoveryRecord::Resolution& resolution : record.resolutions()) {
    add_name(absl::WebSafeBase64Escape(resolution.SerializeAsString()), "resolved");
  }
  for (const proto::LedgerPosition& position : record.purged_positions()) {
    add_name(fmt::format("{}-{}", position.generation(), position.pick_count()), "purged_pick");
  }
  RETURN_IF_ERROR(create_marker_files(parent_directory, names));
  for (const proto::LedgerPosition& position : record.purged_positions()) {
    RETURN_IF_ERROR(remove_superseded_positions(parent_directory, site_id, position));
  }
  return {};
}

Result<> load_recovery_files(const std::filesystem::path& parent_directory, SiteId site_id,
                             proto::RecoveryRecord& record) {
  const auto names = list_marker_files(parent_directory);
  RETURN_IF_ERROR(names);
  const std::string prefix = make_name_prefix(site_id);
  for (const std::string_view name : *names) {
    if (name.starts_with(prefix)) {
      merge_recovery_record(parse_name_suffix(name.substr(prefix.size())), record);
    }
  }
  return {};
}

}  // namespace fleetbrain
