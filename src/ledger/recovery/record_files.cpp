#include "ledger/recovery/record_files.h"

#include <fmt/format.h>
#include <openssl/sha.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>
#include <map>

#include "support/common/check.h"
#include "support/common/file.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

using std::filesystem::path;
using FileNames = std::set<std::string>;

constexpr std::string_view kFilePrefix = "v2-site-";
constexpr std::string_view kFileSuffix = ".records";
constexpr std::size_t kMaxFileCount = 8;  // Of one site.
constexpr std::size_t kMaxFileBytes = 1 << 30;

std::string make_file_name(SiteId site_id, std::string_view content) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(content.data()), content.size(), digest.data());
  return fmt::format("{}{}-{:02x}{}", kFilePrefix, site_id.value, fmt::join(digest, ""),
                     kFileSuffix);
}

// Returns std::nullopt for any other file, such as the temporary one of a write.
std::optional<SiteId> parse_file_name(std::string_view name) {
  if (!name.starts_with(kFilePrefix) || !name.ends_with(kFileSuffix)) {
    return std::nullopt;
  }
  name.remove_prefix(kFilePrefix.size());
  const auto site_id = parse_integer<std::uint32_t>(take_token(name, '-'));
  return site_id ? std::optional(SiteId{*site_id}) : std::nullopt;
}

std::string join_lines(const RecordLines& lines) {
  return fmt::format("{}\n", fmt::join(lines, "\n"));
}

Result<FileNames> list_files(const path& directory) {
  FileNames names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    names.insert(entry->path().filename());
  }
  std::error_code link_error;  // A dangling link names records that are not mounted.
  if (error &&
      (error != std::errc::no_such_file_or_directory || is_symlink(directory, link_error))) {
    return Error{fmt::format("cannot list {}: {}", directory.string(), error.message())};
  }
  return names;
}

// Adds nothing if a merge has removed the file.
Result<> read_record_file(const path& file_path, SiteId site_id, RecordLines& lines) {
  const Result<std::string> content = read_file(file_path, kMaxFileBytes);
  if (std::error_code error; !content) {
    return exists(file_path, error) || error ? Result<>(content.error()) : Result<>();
  }
  if (file_path.filename() != make_file_name(site_id, *content)) {
    return Error{
        fmt::format("{} does not match its checksum; copy the records of another host, "
                    "and move this file away",
                    file_path.string())};
  }
  for (std::string_view text = *content; !text.empty();) {
    lines.emplace(take_token(text, '\n'));
  }
  return {};
}

// `lines` must include the records of the files `names`.
Result<> replace_files(const path& parent_directory, SiteId site_id, FileNames names,
                       const RecordLines& lines) {
  RETURN_IF_ERROR(add_record_lines(parent_directory, site_id, lines));
  names.erase(make_file_name(site_id, join_lines(lines)));
  for (const std::string& name : names) {
    std::error_code error;  // A remaining file changes no result.
    remove(parent_directory / kRecordDirectoryName / name, error);
  }
  return {};
}

}  // namespace

Result<> add_record_lines(const path& parent_directory, SiteId site_id, const RecordLines& lines) {
  if (lines.empty()) {
    return {};
  }
  const path directory = parent_directory / kRecordDirectoryName;
  if (mkdir(directory.c_str(), 0700) == 0) {
    struct stat parent_status {};
    if (stat(parent_directory.c_str(), &parent_status) == 0) {
      std::ignore = chown(directory.c_str(), parent_status.st_uid, parent_status.st_gid);
    }
    RETURN_IF_ERROR(sync_directory(parent_directory));
  } else if (errno != EEXIST) {
    return make_system_error("cannot create " + directory.string());
  }
  // The brain's user must be able to read what root's commands write. The directory is private.
  const std::string content = join_lines(lines);
  return replace_file(directory / make_file_name(site_id, content), content, 0644);
}

Result<RecordLines> read_record_lines(const path& parent_directory, std::optional<SiteId> site_id) {
  const path directory = parent_directory / kRecordDirectoryName;
  RecordLines lines;
  FileNames read_names;
  // During a merge, a listing can lack both the old files and the new one. The next one has that.
  for (int unchanged_count = 0; unchanged_count < (read_names.empty() ? 2 : 1);) {
    const Result<FileNames> names = list_files(directory);
    RETURN_IF_ERROR(names);
    const std::size_t read_count = read_names.size();
    for (const std::string& name : *names) {
      if (const std::optional<SiteId> owner_id = parse_file_name(name); !owner_id) {
        lines.insert(name);
      } else if (site_id.value_or(*owner_id) == *owner_id && read_names.insert(name).second) {
        RETURN_IF_ERROR(read_record_file(directory / name, *owner_id, lines));
      }
    }
    unchanged_count = read_names.size() == read_count ? unchanged_count + 1 : 0;
  }
  return lines;
}

std::vector<path> set_aside_damaged_files(const path& parent_directory) {
  const path directory = parent_directory / kRecordDirectoryName;
  const Result<FileNames> names = list_files(directory);
  std::vector<path> damaged_paths;
  for (const std::string& name : names ? *names : FileNames{}) {
    const std::optional<SiteId> site_id = parse_file_name(name);
    const Result<std::string> content = read_file(directory / name, kMaxFileBytes);
    if (site_id && content && name != make_file_name(*site_id, *content) &&
        std::rename((directory / name).c_str(), (directory / (name + ".damaged")).c_str()) == 0) {
      damaged_paths.push_back(directory / name);
    }
  }
  return damaged_paths;
}

Result<> merge_record_files(const path& parent_directory) {
  const path directory = parent_directory / kRecordDirectoryName;
  const Result<FileNames> all_names = list_files(directory);
  RETURN_IF_ERROR(all_names);
  std::map<SiteId, FileNames> site_names;
  for (const std::string& name : *all_names) {
    if (const std::optional<SiteId> site_id = parse_file_name(name)) {
      site_names[*site_id].insert(name);
    }
  }
  for (const auto& [site_id, names] : site_names) {
    if (names.size() > kMaxFileCount) {
      RecordLines lines;
      for (const std::string& name : names) {
        RETURN_IF_ERROR(read_record_file(directory / name, site_id, lines));
      }
      RETURN_IF_ERROR(replace_files(parent_directory, site_id, names, lines));
    }
  }
  return {};
}

Result<> migrate_record_names(const path& parent_directory, SiteId site_id,
                              std::string_view prefix) {
  Result<FileNames> names = list_files(parent_directory / kRecordDirectoryName);
  RETURN_IF_ERROR(names);
  std::erase_if(*names, [&](const std::string& name) {
    std::error_code error;  // A file with content is not a record.
    return !name.starts_with(prefix) ||
           file_size(parent_directory / kRecordDirectoryName / name, error) != 0;
  });
  return replace_files(parent_directory, site_id, *names, *names);
}

}  // namespace fleetbrain
