#include "sim/virtual/thread_pool.h"

#include <algorithm>

namespace fleetbrain::sim {
namespace {

// A loop lasts about 100 us, which is less than a futex sleep and wake-up cost, so poll first.
void wait_for_change(const std::atomic<std::uint32_t>& value, std::uint32_t old_value) {
  constexpr auto kPollTime = std::chrono::microseconds(200);
  const auto poll_end = std::chrono::steady_clock::now() + kPollTime;
  while (value.load(std::memory_order_acquire) == old_value) {
    if (std::chrono::steady_clock::now() > poll_end) {
      value.wait(old_value, std::memory_order_acquire);
    }
  }
}

}  // namespace

ThreadPool::ThreadPool(std::size_t thread_count) : ranges_(std::max<std::size_t>(thread_count, 1)) {
  for (std::size_t index = 1; index < ranges_.size(); ++index) {
    threads_.emplace_back([this, index] { run_worker(index); });
  }
}

ThreadPool::~ThreadPool() {
  is_stopping_ = true;
  ++loop_number_;
  loop_number_.notify_all();
}

void ThreadPool::run_loop(std::size_t count, const std::function<void(std::size_t)>& task) {
  if (threads_.empty()) {
    for (std::size_t index = 0; index < count; ++index) {
      task(index);
    }
    return;
  }
  task_ = &task;
  unfinished_count_ = static_cast<std::uint32_t>(count);
  const auto get_start = [&](std::size_t range) {
    return (count * range + ranges_.size() - 1) / ranges_.size();
  };
  for (std::size_t range = 0; range < ranges_.size(); ++range) {
    ranges_[range].bounds.store(get_start(range + 1) << 32 | get_start(range),
                                std::memory_order_release);
  }
  ++loop_number_;
  loop_number_.notify_all();
  run_tasks(0);
  while (const std::uint32_t remaining = unfinished_count_.load(std::memory_order_acquire)) {
    wait_for_change(unfinished_count_, remaining);
  }
}

void ThreadPool::run_worker(std::size_t thread_index) {
  std::uint32_t loop_number = 0;
  while (true) {
    wait_for_change(loop_number_, loop_number);
    loop_number = loop_number_;
    if (is_stopping_) {
      return;
    }
    run_tasks(thread_index);
  }
}

void ThreadPool::run_tasks(std::size_t thread_index) {
  std::uint32_t finished_count = 0;
  for (std::size_t offset = 0; offset < ranges_.size(); ++offset) {
    std::atomic<std::uint64_t>& range = ranges_[(thread_index + offset) % ranges_.size()].bounds;
    std::uint64_t bounds = range.load(std::memory_order_acquire);
    while ((bounds & UINT32_MAX) < bounds >> 32) {
      if (range.compare_exchange_weak(bounds, bounds + 1, std::memory_order_acq_rel)) {
        (*task_)(bounds & UINT32_MAX);
        ++finished_count;
        ++bounds;
      }
    }
  }
  if (finished_count > 0 && unfinished_count_.fetch_sub(finished_count) == finished_count) {
    unfinished_count_.notify_one();
  }
}

}  // namespace fleetbrain::sim
