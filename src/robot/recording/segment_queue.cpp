#include "robot/recording/segment_queue.h"

namespace fleetbrain {

void SegmentQueue::push_segment(RecordingSegment segment) {
  const std::lock_guard lock(mutex_);
  if (ignored_file_ids_.contains(segment.file_id)) {
    if (segment.metadata) {
      ignored_file_ids_.erase(segment.file_id);
    }
  } else if (byte_count_ + segment.byte_count > max_bytes_) {
    fail_file(segment, "the disk is too slow: " + std::to_string(byte_count_ + segment.byte_count) +
                           " bytes wait for it, expected at most max_buffer_bytes=" +
                           std::to_string(max_bytes_));
  } else {
    byte_count_ += segment.byte_count;
    segments_.push_back(std::move(segment));
  }
  condition_.notify_all();
}

void SegmentQueue::fail_file(const RecordingSegment& segment, std::string error) {
  bool has_last_segment = segment.metadata.has_value();
  std::erase_if(segments_, [&](const RecordingSegment& queued) {
    if (queued.file_id != segment.file_id) {
      return false;
    }
    has_last_segment = has_last_segment || queued.metadata;
    byte_count_ -= queued.byte_count;
    return true;
  });
  if (!has_last_segment) {
    ignored_file_ids_.insert(segment.file_id);
  }
  discarded_file_ids_.insert(segment.file_id);
  ++status_.failed_file_count;
  status_.error = std::move(error);
}

void SegmentQueue::write_segments(SegmentSink& sink) {
  const Result<> space = sink.check_space();
  std::unique_lock lock(mutex_);
  if (!space) {
    status_.error = space.error().message;
  }
  while (!has_finished_) {
    status_.deleted_file_count = sink.get_deleted_count();
    if (!discarded_file_ids_.empty()) {
      const std::uint64_t file_id =
          discarded_file_ids_.extract(discarded_file_ids_.begin()).value();
      lock.unlock();
      sink.discard_file(file_id);
      lock.lock();
    } else if (!segments_.empty()) {
      RecordingSegment segment = std::move(segments_.front());
      segments_.pop_front();
      lock.unlock();
      const Result<std::filesystem::path> result = sink.write_segment(segment);
      segment.messages.clear();
      lock.lock();
      record_result(segment, result);
    } else if (is_closed_) {
      has_finished_ = true;
    } else {
      condition_.wait(lock);
    }
  }
  condition_.notify_all();
}

void SegmentQueue::record_result(const RecordingSegment& segment,
                                 const Result<std::filesystem::path>& result) {
  byte_count_ -= segment.byte_count;
  // push_segment can have failed the file during the write.
  if (discarded_file_ids_.contains(segment.file_id)) {
    return;
  }
  if (!result) {
    fail_file(segment, result.error().message);
  } else if (segment.metadata) {
    ++status_.written_file_count;
    status_.newest_path = *result;
    status_.error.clear();
  }
}

bool SegmentQueue::close_queue(Duration timeout) {
  std::unique_lock lock(mutex_);
  is_closed_ = true;
  condition_.notify_all();
  return condition_.wait_for(lock, timeout, [this] { return has_finished_; });
}

RecordingStatus SegmentQueue::get_status() const {
  const std::lock_guard lock(mutex_);
  return status_;
}

}  // namespace fleetbrain
