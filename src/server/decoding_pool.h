#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>

#include "brain/brain_environment.h"
#include "policy/images/observation_decoder.h"

namespace fleetbrain {

DecodingLimits compute_decoding_limits(std::size_t memory_limit_bytes, std::size_t core_count,
                                       std::size_t worker_count);

struct DecodingResult {
  std::size_t job_index = 0;
  Result<SharedTensors> tensors;
  Duration duration{};  // It includes the time of its thread's previous call of the handler.
};

// Runs a BrainCore's decoding jobs in order, with one thread for each decoder.
class DecodingPool {
 public:
  // Called on the pool's threads, concurrently.
  using CompletionHandler = std::function<void(DecodingResult result)>;

  // The destructor waits for the running jobs.
  DecodingPool(const DecodingLimits& limits, std::size_t worker_count,
               CompletionHandler handle_completion);

  // Thread-safe, and does not block.
  void start_job(std::size_t job_index, DecodingJob job);

 private:
  void run_decoder(const std::stop_token& stop_token);

  ObservationDecoder observation_decoder_;
  CompletionHandler handle_completion_;
  std::mutex mutex_;
  std::condition_variable_any wakeup_;
  std::deque<std::pair<std::size_t, DecodingJob>> jobs_;
  std::vector<std::jthread> threads_;
};

}  // namespace fleetbrain
