#pragma once

#include <future>
#include <thread>

#include "robot/recording/message_buffer.h"
#include "robot/recording/message_selector.h"
#include "robot/recording/segment_queue.h"

namespace fleetbrain {

// Checks the limits, and makes `directory` absolute.
Result<> prepare_recording_options(RecordingOptions& options);

// The two threads of recording. One moves messages from the buffer to the history and the queue,
// so that the history stays whole while the other waits for the disk.
class Recorder {
 public:
  // `options` has passed prepare_recording_options, and has a directory. Does not touch the disk.
  Recorder(const RecordingOptions& options, const RobotOptions& robot_options, SiteId site_id,
           RobotId robot_id);
  Result<> start_threads();
  // Ends the files in progress, and waits a bounded time for the disk. No other call is running.
  ~Recorder();

  MessageBuffer& get_buffer() noexcept { return buffer_; }
  // Any thread; wait-free.
  void request_recording() noexcept { is_recording_requested_ = true; }
  [[nodiscard]] RecordingStatus get_status() const;

 private:
  void collect_messages(bool is_last_call);

  RecordingOptions options_;
  proto::RecordedRobot robot_;
  MessageBuffer buffer_;
  MessageSelector selector_;
  std::atomic<bool> is_recording_requested_ = false;
  // The writer thread outlives this object if the disk does not respond.
  std::shared_ptr<SegmentQueue> queue_;
  std::promise<void> stop_signal_;
  std::thread writer_thread_;
  std::thread collector_thread_;
};

}  // namespace fleetbrain
