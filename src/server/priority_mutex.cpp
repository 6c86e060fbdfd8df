#include "server/priority_mutex.h"

#include <utility>

namespace fleetbrain {

void PriorityMutex::acquire_mutex() {
  if (mutex_.try_lock()) {
    return;
  }
  for (const BrainTime end_time = read_brain_clock() + spin_time_; read_brain_clock() < end_time;) {
    if (!is_locked_.load(std::memory_order_relaxed) && mutex_.try_lock()) {
      return;
    }
  }
  mutex_.lock();
}

void PriorityMutex::lock() {
  acquire_mutex();
  std::unique_lock lock(mutex_, std::adopt_lock);
  while (has_priority_waiter()) {
    has_yielded_ = true;
    turn_.wait(lock);
  }
  lock.release();
  is_locked_.store(true, std::memory_order_relaxed);
}

std::unique_lock<PriorityMutex> PriorityMutex::lock_with_priority() {
  ++priority_count_;
  acquire_mutex();
  --priority_count_;
  is_locked_.store(true, std::memory_order_relaxed);
  return {*this, std::adopt_lock};
}

void PriorityMutex::unlock() {
  const bool should_notify = !has_priority_waiter() && std::exchange(has_yielded_, false);
  is_locked_.store(false, std::memory_order_relaxed);
  mutex_.unlock();
  if (should_notify) {
    turn_.notify_all();
  }
}

}  // namespace fleetbrain
