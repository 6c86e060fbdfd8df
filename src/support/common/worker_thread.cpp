#include "support/common/worker_thread.h"

#include <pthread.h>

#include "support/common/check.h"
#include "support/common/thread_start.h"

namespace fleetbrain {

Result<> WorkerThread::start_thread() {
  if (!thread_.joinable()) {
    auto thread = create_thread<std::jthread>([this](const std::stop_token& stop_token) {
      pthread_setname_np(pthread_self(), name_);
      while (const std::function<void()> next_job = wait_for_job(stop_token)) {
        next_job();
      }
    });
    RETURN_IF_ERROR(thread);
    thread_ = *std::move(thread);
  }
  return {};
}

void WorkerThread::post_job(std::function<void()> job) {
  if (!start_thread()) {
    return job();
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
