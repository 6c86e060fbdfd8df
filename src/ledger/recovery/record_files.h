#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/result.h"

// Records outside the ledger, which a restore or an old store cannot undo. Each is a line of a file
// whose name holds its site and the SHA-256 of its content. So writers need no lock, and copying
// one directory into another merges them. Before release 0.5.0, each was the name of an empty file.
namespace fleetbrain {

inline constexpr std::string_view kRecordDirectoryName = "revoked_keys";

using RecordLines = std::set<std::string>;

// Durably adds `lines` to the record directory in `parent_directory`. A new directory gets the
// owner of `parent_directory` if the caller may set it.
Result<> add_record_lines(const std::filesystem::path& parent_directory, SiteId site_id,
                          const RecordLines& lines);
// Returns the lines in the files of `site_id`, or of all sites, and the names of all other files.
// Fails if one of those files is damaged, but not if the directory does not exist.
Result<RecordLines> read_record_lines(const std::filesystem::path& parent_directory,
                                      std::optional<SiteId> site_id = std::nullopt);
// Renames each file that does not match its checksum, so that it no longer counts. Returns those.
std::vector<std::filesystem::path> set_aside_damaged_files(
    const std::filesystem::path& parent_directory);
// Replaces the files of each site that has many by one.
Result<> merge_record_files(const std::filesystem::path& parent_directory);
// Moves the records of earlier releases whose names start with `prefix` into a file of `site_id`.
// Release 0.4.0 cannot read them afterwards.
Result<> migrate_record_names(const std::filesystem::path& parent_directory, SiteId site_id,
                              std::string_view prefix);

}  // namespace fleetbrain
