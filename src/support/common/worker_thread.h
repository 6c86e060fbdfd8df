#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <thread>

#include "fleetbrain/result.h"

namespace fleetbrain {

// Runs jobs in order, on a thread that starts with the first one at the latest. The destructor
// waits for the running job and drops the others. Only one thread may post.
class WorkerThread {
 public:
  // `name` has at most 15 characters.
  explicit WorkerThread(const char* name) : name_(name) {}

  // Does nothing if the thread runs.
  Result<> start_thread();
  // Drops the job if kMaxJobCount jobs wait. Runs it at once if the thread cannot start.
  void post_job(std::function<void()> job);
  // The same for a job with a result. Calls `notify_completion` once the future is ready.
  template <typename Job>
  auto post_task(Job job, const std::function<void()>& notify_completion) {
    const auto task = std::make_shared<std::packaged_task<decltype(job())()>>(std::move(job));
    auto future = task->get_future();
    post_job([task, notify_completion] {
      (*task)();
      notify_completion();
    });
    return future;
  }

 private:
  static constexpr std::size_t kMaxJobCount = 32;

  // Returns an empty function once a stop is requested.
  std::function<void()> wait_for_job(const std::stop_token& stop_token);

  const char* name_;
  std::mutex mutex_;
  std::condition_variable_any job_added_;
  std::deque<std::function<void()>> jobs_;
  std::jthread thread_;  // Last, so that it is joined first.
};

template <typename Value>
bool is_future_ready(const std::future<Value>& future) {
  return future.valid() && future.wait_for(std::chrono::seconds(0)) == std::future_status::ready;
}

}  // namespace fleetbrain
