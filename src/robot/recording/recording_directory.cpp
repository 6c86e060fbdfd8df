#include "robot/recording/recording_directory.h"

#include <fnmatch.h>

#include <algorithm>
#include <ctime>
#include <iomanip>
#include <sstream>

#include "protocol/recording_name.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr const char* kNameTimeFormat = "%Y%m%dT%H%M%S.";

// Returns the epoch if `text` does not start with a time that WallTime can hold.
WallTime parse_name_time(const std::string& text) {
  std::istringstream stream(text);
  stream.imbue(std::locale::classic());
  std::tm fields{};
  std::uint32_t microseconds = 0;
  if (!(stream >> std::get_time(&fields, kNameTimeFormat) >> microseconds)) {
    return {};
  }
  const std::time_t seconds = timegm(&fields);
  return seconds >= 0 && seconds < (Duration::max() - 24h) / 1s
             ? WallTime{seconds * 1s + microseconds * 1us}
             : WallTime{};
}

}  // namespace

WallTime RecordingDirectory::choose_name_time(WallTime time) {
  return newest_name_time_ = std::max<WallTime>(time, newest_name_time_ + 1us);
}

std::filesystem::path RecordingDirectory::make_path(WallTime time, Trigger trigger,
                                                    std::string_view task_id) const {
  const std::time_t seconds = time.time_since_epoch() / 1s;
  std::tm fields{};
  gmtime_r(&seconds, &fields);
  std::ostringstream name;
  name.imbue(std::locale::classic());
  name << name_prefix_ << std::put_time(&fields, kNameTimeFormat) << std::setfill('0')
       << std::setw(6) << time.time_since_epoch() % 1s / 1us << "Z-"
       << (task_id.empty() ? "" : format_task_tag(task_id) + "-") << get_trigger_name(trigger)
       << ".mcap";
  return options_.directory / name.str();
}

Result<> RecordingDirectory::reserve_bytes(std::uint64_t byte_count,
                                           const std::vector<std::filesystem::path>& open_paths) {
  try {
    std::filesystem::create_directories(options_.directory);
    RETURN_IF_ERROR(delete_old_files(byte_count, open_paths));
    if (const std::uint64_t free_bytes = std::filesystem::space(options_.directory).available;
        free_bytes < byte_count || free_bytes - byte_count < options_.min_free_bytes) {
      return Error{options_.directory.string() + " has " + std::to_string(free_bytes) +
                   " free bytes, expected " + std::to_string(byte_count) +
                   " more than min_free_bytes=" + std::to_string(options_.min_free_bytes)};
    }
    return {};
  } catch (const std::filesystem::filesystem_error& error) {
    return Error{error.what()};
  }
}

// The directory is listed each time, because an uploader can remove files at any time.
Result<> RecordingDirectory::delete_old_files(
    std::uint64_t byte_count, const std::vector<std::filesystem::path>& open_paths) {
  const std::string pattern = name_prefix_ + "????????T??????.??????Z-*.mcap";
  FileGroup picks;
  FileGroup incidents;
  for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
    const std::filesystem::path& path = entry.path();
    const std::string name = path.extension() == kPartialSuffix ? path.stem() : path.filename();
    if (fnmatch(pattern.c_str(), name.c_str(), 0) != 0) {
      continue;
    }
    std::error_code error;
    const std::uint64_t size = entry.file_size(error);
    if (error) {
      continue;
    }
    if (std::ranges::count(open_paths, path) > 0) {
      byte_count += size;
    } else {
      FileGroup& group = name.ends_with("-pick.mcap") ? picks : incidents;
      group.sizes[path] = size;
      group.byte_count += size;
    }
  }
  for (const FileGroup* group : {&picks, &incidents}) {
    if (!group->sizes.empty()) {
      const std::string name = group->sizes.rbegin()->first.filename();
      newest_name_time_ =
          std::max(newest_name_time_, parse_name_time(name.substr(name_prefix_.size())));
    }
  }
  if (byte_count > options_.max_directory_bytes) {
    return Error{"the files in progress need " + std::to_string(byte_count) +
                 " bytes, expected at most max_directory_bytes=" +
                 std::to_string(options_.max_directory_bytes)};
  }
  // The larger group loses its oldest file, so neither group displaces the other.
  while (byte_count + picks.byte_count + incidents.byte_count > options_.max_directory_bytes) {
    FileGroup& group = picks.byte_count >= incidents.byte_count ? picks : incidents;
    const auto oldest_file = group.sizes.extract(group.sizes.begin());
    deleted_count_ += std::filesystem::remove(oldest_file.key()) ? 1 : 0;
    group.byte_count -= oldest_file.mapped();
  }
  return {};
}

}  // namespace fleetbrain
