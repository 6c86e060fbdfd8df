#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Ticks, requests and chunks as MCAP files. See docs/guides/recording.md.
struct RecordingOptions {
  // Created if absent. Empty turns recording off.
  std::filesystem::path directory;
  // How far a recording reaches back from its trigger; at most one hour.
  Duration duration = 10s;
  // Also writes each pick, from its assignment to its outcome.
  bool records_picks = false;
  // Of the messages that wait for the disk. The history takes at most half as much. At least 4 MiB.
  std::size_t max_buffer_bytes = 64 << 20;
  // Of this robot's files in `directory`. Old ones are deleted to stay below it. At least 1 MiB.
  std::uint64_t max_directory_bytes = 1 << 30;
  // A recording fails rather than leave less on the file system, which the journal may share.
  std::uint64_t min_free_bytes = 128 << 20;
};

struct RecordingStatus {
  std::uint64_t written_file_count = 0;
  std::uint64_t failed_file_count = 0;
  std::uint64_t deleted_file_count = 0;
  std::uint64_t dropped_message_count = 0;  // They are in no file, because a queue was full.
  std::filesystem::path newest_path;        // Of a complete file.
  std::string error;                        // Empty once a later file is complete.
};

}  // namespace fleetbrain
