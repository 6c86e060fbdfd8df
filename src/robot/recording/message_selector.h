#pragma once

#include <deque>

#include "fleetbrain/recording.h"
#include "robot/recording/recording_segment.h"

namespace fleetbrain {

// Keeps the history, and decides which messages go to which file. Has no I/O, clock or thread.
class MessageSelector {
 public:
  // An incident's file continues for this long after its trigger.
  static constexpr Duration kPostTriggerTime = 1s;

  MessageSelector(const RecordingOptions& options, Duration horizon);

  void add_message(const SharedMessage& message);
  // A trigger during an incident extends that file, by at most RecordingOptions::duration in total,
  // unless it concerns another task.
  void start_incident(RobotTime time, Trigger trigger);
  // Returns what is new for each file. `now` = RobotTime::max() ends every file.
  std::vector<RecordingSegment> take_segments(RobotTime now);

 private:
  struct OpenFile {
    RecordingSegment segment;
    RobotTime end_time = RobotTime::max();
    std::size_t byte_count = 0;
    McapMetadata metadata;
  };

  OpenFile start_file(RobotTime time, Trigger trigger, RobotTime first_message_time);
  static void append_message(OpenFile& file, const SharedMessage& message);
  void finish_file(std::optional<OpenFile>& file);
  void handle_pick_event(const RecordedMessage& message);
  [[nodiscard]] std::string get_task_id() const;

  Duration duration_;
  Duration horizon_;
  bool records_picks_;
  std::size_t max_file_bytes_;
  std::size_t max_history_bytes_;
  std::deque<SharedMessage> history_;
  std::size_t history_bytes_ = 0;
  McapMetadata attempt_metadata_;  // Empty between attempts.
  std::uint64_t file_count_ = 0;
  std::optional<OpenFile> incident_;
  std::optional<OpenFile> pick_;
  std::vector<RecordingSegment> segments_;
};

}  // namespace fleetbrain
