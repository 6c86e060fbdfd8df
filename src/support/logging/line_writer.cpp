#include "support/logging/line_writer.h"

#include <pthread.h>

#include <tuple>

#include "support/common/file.h"
#include "support/common/thread_start.h"

namespace fleetbrain {
namespace {

// A caller that finds the queue empty waits this long for its line, so that a crash rarely loses
// one.
constexpr Duration kMaxCallerDelay = 5ms;

}  // namespace

bool LineWriter::add_line(std::string line) {
  std::unique_lock lock(mutex_);
  if (!thread_.joinable()) {
    auto thread = create_thread<std::jthread>(
        [this](const std::stop_token& stop_token) { write_lines(stop_token); });
    if (!thread) {
      return static_cast<bool>(write_all(descriptor_, line));
    }
    thread_ = *std::move(thread);
  }
  if (queued_bytes_ >= kMaxQueuedBytes) {
    return false;
  }
  const bool was_empty = lines_.empty();
  queued_bytes_ += line.size();
  lines_.push_back(std::move(line));
  lock.unlock();
  queue_changed_.notify_all();
  if (was_empty) {
    wait_until_written(kMaxCallerDelay);
  }
  return true;
}

bool LineWriter::wait_until_written(Duration timeout) {
  std::unique_lock lock(mutex_);
  return queue_changed_.wait_for(lock, timeout, [&] { return lines_.empty(); });
}

void LineWriter::write_lines(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "log");
  std::unique_lock lock(mutex_);
  while (queue_changed_.wait(lock, stop_token, [&] { return !lines_.empty(); })) {
    const std::string line = std::move(lines_.front());
    lock.unlock();
    std::ignore = write_all(descriptor_, line);  // There is no other channel for the error.
    lock.lock();
    queued_bytes_ -= line.size();
    lines_.pop_front();
    queue_changed_.notify_all();
  }
}

}  // namespace fleetbrain
