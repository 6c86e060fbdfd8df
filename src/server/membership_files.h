#pragma once

#include <filesystem>
#include <vector>

#include "fleetbrain/result.h"
#include "ledger/numbering/membership_record.h"

// MembershipRecords as marker files (config/marker_files.h).
namespace fleetbrain {

Result<> save_membership_file(const std::filesystem::path& parent_directory, std::uint64_t group_id,
                              MembershipRecord record);
Result<std::vector<MembershipRecord>> load_membership_files(
    const std::filesystem::path& parent_directory, std::uint64_t group_id);

}  // namespace fleetbrain
