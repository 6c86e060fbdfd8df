#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>

#include "fleetbrain/time.h"

namespace fleetbrain {

// A mutex with two priorities: lock() waits until no thread is in lock_with_priority().
class PriorityMutex {
 public:
  // A thread tries for `spin_time` before it sleeps, because the mutex stays unused while a thread
  // wakes. Of the threads in lock(), only one spins.
  explicit PriorityMutex(Duration spin_time) : spin_time_(spin_time) {}

  void lock();
  [[nodiscard]] std::unique_lock<PriorityMutex> lock_with_priority();
  void unlock();
  [[nodiscard]] bool has_priority_waiter() const { return priority_count_ > 0; }
  // Of all threads.
  [[nodiscard]] Duration get_total_spin_time() const { return Duration{total_spin_ns_}; }

 private:
  void acquire_mutex(bool has_priority);

  Duration spin_time_;
  std::atomic<std::int64_t> total_spin_ns_ = 0;
  std::mutex gate_;  // Of the next thread without priority.
  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // A hint, which spinning threads read.
  std::atomic<int> priority_count_ = 0;  // Of the threads in lock_with_priority.
  std::condition_variable turn_;
  bool has_yielded_ = false;  // A thread waits for `turn_`.
};

}  // namespace fleetbrain
