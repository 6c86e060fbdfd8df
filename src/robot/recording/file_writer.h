#pragma once

#include "proto/robot_recording.pb.h"
#include "robot/recording/recording_directory.h"
#include "robot/recording/recording_encoder.h"
#include "robot/recording/segment_queue.h"
#include "support/common/file.h"

namespace fleetbrain {

// Writes segments to their files. A file gets its final name once it is complete and synced.
class FileWriter final : public SegmentSink {
 public:
  FileWriter(RecordingOptions options, const proto::RecordedRobot& robot);

  Result<> check_space() override { return directory_.reserve_bytes(0, {}); }
  Result<std::filesystem::path> write_segment(const RecordingSegment& segment) override;
  void discard_file(std::uint64_t file_id) override;
  [[nodiscard]] std::uint64_t get_deleted_count() const override {
    return directory_.get_deleted_count();
  }

 private:
  struct PartialFile {
    std::filesystem::path path;
    RecordingEncoder encoder;
    FileDescriptor descriptor;
  };

  PartialFile& find_or_start_file(const RecordingSegment& segment);
  Result<> flush_output(PartialFile& file);

  RecordingDirectory directory_;
  proto::RecordedRobot robot_;
  std::map<std::uint64_t, PartialFile> files_;
};

}  // namespace fleetbrain
