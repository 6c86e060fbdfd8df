#pragma once

#include <filesystem>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"
#include "ledger/numbering/history_records.h"

// GenerationRecords as marker files (config/marker_files.h).
namespace fleetbrain {

inline constexpr std::string_view kGenerationFileSuffix = ".history";

Result<> save_generation_file(const std::filesystem::path& parent_directory, SiteId site_id,
                              GenerationRecord record);
Result<std::vector<GenerationRecord>> load_generation_files(
    const std::filesystem::path& parent_directory, SiteId site_id);

}  // namespace fleetbrain
