#include "server/decoding_pool.h"

#include <pthread.h>

#include <algorithm>

#include "server/required_thread.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxWorkerImageBytes = 1 << 30;
// For each byte of a batch, there can be one in the queue, one in spare buffers, four in shared
// memory and three in reference inputs. A progressive file needs six while it is decoded.
constexpr std::size_t kMemoryBytesPerImageByte = 32;
// A thread's stack and its allocator's arena count toward RLIMIT_DATA and RLIMIT_AS.
constexpr std::size_t kMemoryBytesPerDecoder = 256 << 20;
// With two, one robot's slow images do not block the others.
constexpr std::size_t kMinDecoderCount = 2;
// They exceed the rate that one brain's receive path allows.
constexpr std::size_t kMaxDecoderCount = 64;

}  // namespace

DecodingLimits compute_decoding_limits(std::size_t memory_limit_bytes, std::size_t core_count,
                                       std::size_t worker_count) {
  return {
      std::clamp(std::min(core_count, memory_limit_bytes / kMemoryBytesPerDecoder),
                 kMinDecoderCount, kMaxDecoderCount),
      std::min(kMaxWorkerImageBytes, memory_limit_bytes / kMemoryBytesPerImageByte / worker_count)};
}

DecodingPool::DecodingPool(const DecodingLimits& limits, std::size_t worker_count,
                           CompletionHandler handle_completion)
    : observation_decoder_(limits.max_batch_bytes * worker_count),
      handle_completion_(std::move(handle_completion)),
      threads_(limits.decoder_count) {
  for (std::jthread& thread : threads_) {
    thread = start_required_thread<std::jthread>(
        [this](const std::stop_token& stop_token) { run_decoder(stop_token); });
  }
}

void DecodingPool::start_job(std::size_t job_index, DecodingJob job) {
  {
    const std::lock_guard lock(mutex_);
    jobs_.emplace_back(job_index, std::move(job));
  }
  wakeup_.notify_one();
}

void DecodingPool::run_decoder(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "decoder");
  // It then preempts no thread when it wakes, such as one that holds the core's mutex.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  Duration handler_time{};
  while (true) {
    std::unique_lock lock(mutex_);
    if (!wakeup_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) {
      return;
    }
    auto [job_index, job] = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    const BrainTime start_time = read_brain_clock();
    Result<SharedTensors> tensors = observation_decoder_.decode_tensors(std::move(job.tensors));
    const BrainTime end_time = read_brain_clock();
    const Duration decoding_time = end_time - start_time;
    // A longer handler has waited for a stall, which is not the cost of this robot's images.
    handle_completion_(
        {job_index, std::move(tensors), decoding_time + std::min(handler_time, decoding_time)});
    handler_time = read_brain_clock() - end_time;
  }
}

}  // namespace fleetbrain
