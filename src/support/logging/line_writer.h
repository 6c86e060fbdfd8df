#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <string>
#include <thread>

#include "fleetbrain/time.h"

namespace fleetbrain {

// Writes lines to a descriptor on its own thread, so that a blocked reader blocks no caller.
// Thread-safe. The destructor waits until every queued line is written.
class LineWriter {
 public:
  static constexpr std::size_t kMaxQueuedBytes = 1 << 20;

  explicit LineWriter(int descriptor) : descriptor_(descriptor) {}

  // Returns false if the queue is full. Writes on the calling thread if no thread can start.
  bool add_line(std::string line);
  // Returns false if lines remain after `timeout`.
  bool wait_until_written(Duration timeout);

 private:
  void write_lines(const std::stop_token& stop_token);

  int descriptor_;
  std::mutex mutex_;
  std::condition_variable_any queue_changed_;
  std::deque<std::string> lines_;  // Includes the line that is being written.
  std::size_t queued_bytes_ = 0;
  std::jthread thread_;  // Last, so that it is joined first.
};

}  // namespace fleetbrain
