#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <thread>
#include <vector>

namespace fleetbrain::sim {

// Runs short parallel loops. Each thread starts on the same range of indices in every loop, which
// keeps a shard in one core's cache, and then takes indices from the other ranges. A loop does not
// wait for a thread that has taken no index, so a busy host slows it down only a little.
class ThreadPool {
 public:
  // `thread_count` includes the calling thread.
  explicit ThreadPool(std::size_t thread_count);
  ~ThreadPool();

  // Calls task(index) once for each index in [0, count), and returns after the last call. The
  // calling thread starts with index 0.
  void run_loop(std::size_t count, const std::function<void(std::size_t)>& task);

 private:
  // The next index in the low half and the end in the high half.
  struct alignas(64) Range {
    std::atomic<std::uint64_t> bounds{0};
  };

  void run_worker(std::size_t thread_index);
  void run_tasks(std::size_t thread_index);

  std::vector<Range> ranges_;
  const std::function<void(std::size_t)>* task_ = nullptr;
  std::atomic<std::uint32_t> loop_number_{0};
  std::atomic<std::uint32_t> unfinished_count_{0};
  std::atomic<bool> is_stopping_{false};
  std::vector<std::jthread> threads_;
};

}  // namespace fleetbrain::sim
