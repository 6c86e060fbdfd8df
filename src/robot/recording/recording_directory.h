#pragma once

#include <map>

#include "fleetbrain/recording.h"
#include "fleetbrain/result.h"
#include "robot/recording/recording_segment.h"

namespace fleetbrain {

// The names and the total size of one robot's recordings. It touches no other file.
class RecordingDirectory {
 public:
  // Of a file that is being written, or that a crash has left incomplete.
  static constexpr std::string_view kPartialSuffix = ".partial";

  // `name_prefix` identifies the robot.
  RecordingDirectory(RecordingOptions options, std::string name_prefix)
      : options_(std::move(options)), name_prefix_(std::move(name_prefix)) {}

  // Files are deleted in the order of their names, and the wall clock can step back. Returns
  // `time`, or one after that of every name that this function or reserve_bytes has seen.
  WallTime choose_name_time(WallTime time);
  [[nodiscard]] std::filesystem::path make_path(WallTime time, Trigger trigger,
                                                std::string_view task_id = {}) const;
  // Creates the directory, and deletes recordings other than `open_paths` until `byte_count` more
  // bytes fit. Fails if they cannot fit, or would leave less than min_free_bytes.
  Result<> reserve_bytes(std::uint64_t byte_count,
                         const std::vector<std::filesystem::path>& open_paths);
  [[nodiscard]] std::uint64_t get_deleted_count() const { return deleted_count_; }

 private:
  // Picks, or incidents.
  struct FileGroup {
    std::map<std::filesystem::path, std::uint64_t> sizes;  // Oldest first.
    std::uint64_t byte_count = 0;
  };

  Result<> delete_old_files(std::uint64_t byte_count,
                            const std::vector<std::filesystem::path>& open_paths);

  RecordingOptions options_;
  std::string name_prefix_;
  WallTime newest_name_time_;
  std::uint64_t deleted_count_ = 0;
};

}  // namespace fleetbrain
