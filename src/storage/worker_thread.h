#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

namespace fleetbrain {

// Runs jobs in order, on a thread that starts with the first one. The destructor waits for the
// running job and drops the others. Only one thread may post.
class WorkerThread {
 public:
  // `name` has at most 15 characters.
  explicit WorkerThread(const char* name) : name_(name) {}

  // Drops the job if kMaxJobCount jobs wait.
  void post_job(std::function<void()> job);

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

}  // namespace fleetbrain
