#include "server/priority_mutex.h"

#include <algorithm>
#include <utility>

namespace fleetbrain {

void PriorityMutex::acquire_mutex(bool has_priority) {
  const auto try_lock = [&] {
    return !is_locked_.load(std::memory_order_relaxed) &&
           (has_priority || !has_priority_waiter()) && mutex_.try_lock();
  };
  if (try_lock()) {
    return;
  }
  const BrainTime start_time = read_brain_clock();
  bool is_acquired = false;
  Duration duration{};
  while (!is_acquired && duration < spin_time_) {
    is_acquired = try_lock();
    duration = read_brain_clock() - start_time;
  }
  total_spin_ns_ += std::min(duration, spin_time_).count();
  if (!is_acquired) {
    mutex_.lock();
  }
}

void PriorityMutex::lock() {
  const std::lock_guard gate_lock(gate_);
  acquire_mutex(/*has_priority=*/false);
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
  acquire_mutex(/*has_priority=*/true);
  --priority_count_;
  is_locked_.store(true, std::memory_order_relaxed);
  return {*this, std::adopt_lock};
}

void PriorityMutex::unlock() {
  const bool should_notify = !has_priority_waiter() && std::exchange(has_yielded_, false);
  is_locked_.store(false, std::memory_order_relaxed);
  mutex_.unlock();
  if (should_notify) {
    turn_.notify_one();
  }
}

}  // namespace fleetbrain
