#pragma once

#include <set>

#include "proto/robot_control.pb.h"
#include "robot/recording/recording_segment.h"

namespace fleetbrain {

// The topics, schemas and metadata of docs/guides/recording.md.
class RecordingEncoder {
 public:
  // `clock_offset` is the wall clock minus the robot's clock.
  explicit RecordingEncoder(Duration clock_offset);

  void add_message(const RecordedMessage& message);
  void finish_file(Trigger trigger, RobotTime trigger_time, McapMetadata metadata);
  std::string take_output() { return mcap_.take_output(); }

 private:
  [[nodiscard]] std::uint64_t to_log_time(RobotTime time) const;
  // Moves the tensor's data to a topic of its own, if a viewer can show it.
  void extract_image(std::uint64_t time_ns, proto::Tensor& tensor, bool is_preview);
  void add_request(const RecordedMessage& message);
  void add_picture(const RecordedMessage& message);
  void write_message(const RecordedMessage& message, std::string_view data);

  Duration clock_offset_;
  McapEncoder mcap_;
  std::set<std::string> image_names_;
  std::set<std::uint64_t> picture_sequences_;  // The newest that a reader of the file can decode.
};

}  // namespace fleetbrain
