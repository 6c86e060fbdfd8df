#pragma once

#include <atomic>
#include <cstddef>
#include <vector>

namespace fleetbrain {

// A wait-free queue of reused slots, from one producer thread to one consumer thread.
template <typename Slot>
class RingBuffer {
 public:
  explicit RingBuffer(std::size_t slot_count, const Slot& initial_value = {})
      : slots_(slot_count, initial_value) {}

  // Returns false, and does not call `fill_slot`, if the queue is full.
  [[gnu::always_inline]] bool push_slot(const auto& fill_slot) {
    const std::size_t write_count = write_count_.load(std::memory_order_relaxed);
    if (write_count - read_count_.load(std::memory_order_acquire) == slots_.size()) {
      return false;
    }
    fill_slot(slots_[write_count % slots_.size()]);
    write_count_.store(write_count + 1, std::memory_order_release);
    return true;
  }

  // Calls `read_slot` for each slot that was pushed before this call, oldest first.
  void pop_slots(const auto& read_slot) {
    const std::size_t write_count = write_count_.load(std::memory_order_acquire);
    for (std::size_t count = read_count_.load(std::memory_order_relaxed); count != write_count;) {
      read_slot(slots_[count % slots_.size()]);
      read_count_.store(++count, std::memory_order_release);
    }
  }

 private:
  std::vector<Slot> slots_;
  std::atomic<std::size_t> write_count_ = 0;
  std::atomic<std::size_t> read_count_ = 0;
};

}  // namespace fleetbrain
