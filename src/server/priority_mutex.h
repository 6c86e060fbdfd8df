#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "fleetbrain/time.h"

namespace fleetbrain {

// A mutex with two priorities: lock() waits until no thread is in lock_with_priority().
class PriorityMutex {
 public:
  // A thread tries for `spin_time` before it sleeps, which leaves the mutex unused while it wakes.
  explicit PriorityMutex(Duration spin_time) : spin_time_(spin_time) {}

  void lock();
  [[nodiscard]] std::unique_lock<PriorityMutex> lock_with_priority();
  void unlock();
  [[nodiscard]] bool has_priority_waiter() const { return priority_count_ > 0; }

 private:
  void acquire_mutex();

  Duration spin_time_;
  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // A hint, which spinning threads read.
  std::atomic<int> priority_count_ = 0;  // Of the threads in lock_with_priority.
  std::condition_variable turn_;
  bool has_yielded_ = false;  // A thread waits for `turn_`.
};

}  // namespace fleetbrain
