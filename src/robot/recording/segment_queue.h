#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <set>

#include "fleetbrain/recording.h"
#include "fleetbrain/result.h"
#include "robot/recording/recording_segment.h"

namespace fleetbrain {

// The disk. Every function but get_deleted_count may block.
class SegmentSink {
 public:
  virtual ~SegmentSink() = default;

  // Fails if no file could be written now.
  virtual Result<> check_space() = 0;
  // Returns the path that the file has after its last segment.
  virtual Result<std::filesystem::path> write_segment(const RecordingSegment& segment) = 0;
  // Removes an incomplete file, if it exists.
  virtual void discard_file(std::uint64_t file_id) = 0;
  // Of the old files that were deleted for space.
  [[nodiscard]] virtual std::uint64_t get_deleted_count() const = 0;
};

// The segments that wait for the disk. A file fails whole if the sink fails for one of its
// segments, or if the queue would exceed `max_bytes`. Only write_segments waits for the sink.
class SegmentQueue {
 public:
  explicit SegmentQueue(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  void push_segment(RecordingSegment segment);
  // Runs until the queue is closed and empty.
  void write_segments(SegmentSink& sink);
  // Returns false if write_segments has not returned within `timeout`.
  bool close_queue(Duration timeout);
  [[nodiscard]] RecordingStatus get_status() const;

 private:
  void fail_file(const RecordingSegment& segment, std::string error);
  void record_result(const RecordingSegment& segment, const Result<std::filesystem::path>& result);

  std::size_t max_bytes_;
  mutable std::mutex mutex_;
  std::condition_variable condition_;
  std::deque<RecordingSegment> segments_;
  std::size_t byte_count_ = 0;                  // With the segment that is being written.
  std::set<std::uint64_t> ignored_file_ids_;    // Failed, and their last segment is still to come.
  std::set<std::uint64_t> discarded_file_ids_;  // Failed, and the sink has not been told.
  bool is_closed_ = false;
  bool has_finished_ = false;
  RecordingStatus status_;
};

}  // namespace fleetbrain
