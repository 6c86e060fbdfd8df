#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "config/key_revocations.h"
#include "fleetbrain/result.h"
#include "ledger/numbering/history_records.h"
#include "proto/site_state.pb.h"

// Converts a site's records to and from the lines of ledger/recovery/record_files.h.
namespace fleetbrain {

inline constexpr std::string_view kGenerationRecordSuffix = ".history";

struct SiteRecords {
  SiteId site_id;
  std::uint64_t group_id = 0;  // Needed only for history.memberships.
  proto::RecoveryRecord recovery;
  std::vector<KeyRevocation> revocations;  // A robot can have several.
  HistoryRecords history;
  // What a brain has learned from a leader. Only load_min_key_generations returns these.
  std::vector<MinKeyGeneration> min_key_generations;
};

// Durably adds `records` to those in `parent_directory`.
Result<> save_site_records(const std::filesystem::path& parent_directory,
                           const SiteRecords& records);
// Adds those of records.site_id and records.group_id in `parent_directory` to `records`.
Result<> load_site_records(const std::filesystem::path& parent_directory, SiteRecords& records);
// Of all sites, including those of `revocations`. A robot can have several.
Result<std::vector<MinKeyGeneration>> load_min_key_generations(
    const std::filesystem::path& parent_directory);
// See migrate_record_names.
Result<> migrate_site_records(const std::filesystem::path& parent_directory, SiteId site_id,
                              std::uint64_t group_id);

}  // namespace fleetbrain
