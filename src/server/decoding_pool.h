#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "brain/brain_environment.h"
#include "policy/images/observation_decoder.h"

namespace fleetbrain {

DecodingLimits compute_decoding_limits(std::size_t memory_limit_bytes, std::size_t core_count,
                                       std::size_t worker_count);

// One thread for each of a BrainCore's decoders.
class DecodingPool {
 public:
  // Called on the decoder's thread, which is then idle.
  using CompletionHandler = std::function<void(
      std::size_t decoder_index, Result<SharedTensors> tensors, Duration wakeup_delay)>;

  // The destructor waits for the running jobs.
  DecodingPool(const DecodingLimits& limits, std::size_t worker_count,
               CompletionHandler handle_completion);

  // Thread-safe, and does not block. The decoder must be idle.
  void start_job(std::size_t decoder_index, DecodingJob job);

 private:
  struct Decoder {
    std::mutex mutex;
    std::condition_variable_any wakeup;
    std::optional<DecodingJob> job;
    BrainTime start_time;
    std::jthread thread;
  };

  Result<SharedTensors> run_job(DecodingJob job, VideoDecoder& video_decoder) const;
  void run_decoder(const std::stop_token& stop_token, std::size_t decoder_index);

  ObservationDecoder observation_decoder_;
  CompletionHandler handle_completion_;
  std::deque<Decoder> decoders_;
};

}  // namespace fleetbrain
