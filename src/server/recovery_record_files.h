#pragma once

#include <filesystem>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "proto/site_state.pb.h"

// A site's proto::RecoveryRecord as marker files; see config/marker_files.h.
namespace fleetbrain {

// Durably adds the content of `record` to the files in `parent_directory`.
Result<> save_recovery_files(const std::filesystem::path& parent_directory, SiteId site_id,
                             const proto::RecoveryRecord& record);
// Merges the site's files in `parent_directory` into `record`.
Result<> load_recovery_files(const std::filesystem::path& parent_directory, SiteId site_id,
                             proto::RecoveryRecord& record);

}  // namespace fleetbrain
