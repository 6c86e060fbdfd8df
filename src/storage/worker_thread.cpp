#include "storage/worker_thread.h"

#include <pthread.h>

namespace fleetbrain {

void WorkerThread::post_job(std::function<void()> job) {
  if (!thread_.joinable()) {
    thread_ = std::jthread([this](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), name_);
      while (const std::function<void()> next_job = wait_for_job(stop_token)) {
        next_job();
      }
    });
  }
  if (const std::lock_guard lock(mutex_); jobs_.size() < kMaxJobCount) {
    jobs_.push_back(std::move(job));
  }
  job_added_.notify_one();
}

std::function<void()> WorkerThread::wait_for_job(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  job_added_.wait(lock, stop_token, [&] { return !jobs_.empty(); });
  if (stop_token.stop_requested()) {
    return nullptr;
  }
  std::function<void()> job = std::move(jobs_.front());
  jobs_.pop_front();
  return job;
}

}  // namespace fleetbrain
