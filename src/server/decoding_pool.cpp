#include "server/decoding_pool.h"

#include <pthread.h>

#include <algorithm>

#include "server/required_thread.h"
#include "server/simulated_decoding.h"
#include "support/common/process.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kMaxWorkerImageBytes = 1 << 30;
// For each byte of a batch, there can be one in the queue, one in spare buffers, four in shared
// memory and three in reference inputs. A progressive file needs six while it is decoded.
constexpr std::size_t kMemoryBytesPerImageByte = 32;
// The reference pictures of video. A robot's pictures take about as much as its decoded request.
constexpr std::size_t kMemoryBytesPerPictureByte = 8;
// A thread's stack and its allocator's arena count toward RLIMIT_DATA and RLIMIT_AS.
constexpr std::size_t kMemoryBytesPerDecoder = 256 << 20;
// With two, one robot's slow images do not block the others.
constexpr std::size_t kMinDecoderCount = 2;
// They exceed the rate that one brain's receive path allows.
constexpr std::size_t kMaxDecoderCount = 64;
// It exceeds the default time slice of Linux, so a worker that wakes preempts a decoder.
constexpr Duration kDecoderTimeSlice = 20ms;

}  // namespace

DecodingLimits compute_decoding_limits(std::size_t memory_limit_bytes, std::size_t core_count,
                                       std::size_t worker_count) {
  return {
      std::clamp(std::min(core_count, memory_limit_bytes / kMemoryBytesPerDecoder),
                 kMinDecoderCount, kMaxDecoderCount),
      std::min(kMaxWorkerImageBytes, memory_limit_bytes / kMemoryBytesPerImageByte / worker_count),
      memory_limit_bytes / kMemoryBytesPerPictureByte};
}

DecodingPool::DecodingPool(const DecodingLimits& limits, std::size_t worker_count,
                           CompletionHandler handle_completion)
    : observation_decoder_(limits.max_batch_bytes * worker_count),
      handle_completion_(std::move(handle_completion)),
      decoders_(limits.decoder_count) {
  for (std::size_t index = 0; index < decoders_.size(); ++index) {
    decoders_[index].thread = start_required_thread<std::jthread>(
        [this, index](const std::stop_token& stop_token) { run_decoder(stop_token, index); });
  }
}

void DecodingPool::start_job(std::size_t decoder_index, DecodingJob job) {
  Decoder& decoder = decoders_.at(decoder_index);
  {
    const std::lock_guard lock(decoder.mutex);
    decoder.job = std::move(job);
    decoder.start_time = read_brain_clock();
  }
  decoder.wakeup.notify_one();
}

Result<SharedTensors> DecodingPool::run_job(DecodingJob job, VideoDecoder& video_decoder) const {
  if (job.frame == nullptr) {
    return observation_decoder_.decode_tensors(std::move(job.tensors));
  }
  if (has_picture_log()) {
    return run_simulated_job(std::move(job));
  }
  ObservationVideo video{video_decoder, job.frame->reference.get()};
  Result<SharedTensors> tensors =
      observation_decoder_.decode_tensors(std::move(job.tensors), &video);
  if (tensors) {
    job.frame->picture = std::make_shared<VideoPicture>(std::move(video.picture));
  }
  return tensors;
}

void DecodingPool::run_decoder(const std::stop_token& stop_token, std::size_t decoder_index) {
  pthread_setname_np(pthread_self(), "decoder");
  // It then preempts no thread when it wakes, such as one that holds the core's mutex.
  const sched_param parameters{};
  pthread_setschedparam(pthread_self(), SCHED_BATCH, &parameters);
  set_time_slice(kDecoderTimeSlice);
  Decoder& decoder = decoders_[decoder_index];
  VideoDecoder video_decoder;
  while (true) {
    std::unique_lock lock(decoder.mutex);
    const bool is_idle = !decoder.job;
    if (!decoder.wakeup.wait(lock, stop_token, [&] { return decoder.job.has_value(); })) {
      return;
    }
    DecodingJob job = *std::exchange(decoder.job, std::nullopt);
    const Duration wakeup_delay = is_idle ? read_brain_clock() - decoder.start_time : 0ns;
    lock.unlock();
    handle_completion_(decoder_index, run_job(std::move(job), video_decoder), wakeup_delay);
  }
}

}  // namespace fleetbrain
