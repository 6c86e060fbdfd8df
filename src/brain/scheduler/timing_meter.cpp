#include "brain/scheduler/timing_meter.h"

#include <cmath>

namespace fleetbrain {
namespace {

constexpr Duration kBusyTimeConstant = 2s;

std::uint32_t encode_microseconds(Duration duration) {
  return static_cast<std::uint32_t>(duration / 1us);
}

}  // namespace

TimingMeter::TimingMeter(std::size_t worker_count) : start_times_(worker_count) {
  timings_.busy_times.resize(worker_count);
}

void TimingMeter::set_model_version(const std::string& model_version) {
  if (model_version != model_version_) {
    model_version_ = model_version;
    model_version_hash_ = hash_model_version(model_version);
    timings_.sites.clear();
    timings_.batch_sizes = {};
    std::ranges::fill(timings_.busy_times, 0ns);
  }
}

void TimingMeter::record_request(SiteId site_id, const proto::ChunkRequest& request) {
  const int chunk_count = std::min(request.chunk_timings_size(), kMaxReportedChunkCount);
  for (int chunk_index = 0; chunk_index < chunk_count; ++chunk_index) {
    auto& parts = timings_.sites[site_id];
    for (std::size_t index = 0; index < kRobotParts.size(); ++index) {
      if (const std::optional<Duration> duration =
              decode_duration(unpack_robot_part(request.chunk_timings(chunk_index), index))) {
        parts[kRobotParts[index]].add_sample(*duration);
      }
    }
  }
}

void TimingMeter::record_batch_start(BrainTime now, std::size_t worker_index,
                                     std::size_t batch_size) {
  update_busy_fraction(now);
  start_times_.at(worker_index) = now;
  timings_.batch_sizes.add_sample(batch_size);
}

void TimingMeter::record_batch_end(BrainTime now, std::size_t worker_index,
                                   std::vector<RequestContext>& requests) {
  update_busy_fraction(now);
  const BrainTime start_time =
      std::exchange(start_times_.at(worker_index), std::nullopt).value_or(now);
  const Duration model_time = std::max(now - start_time, 0ns);
  timings_.busy_times[worker_index] += model_time;
  for (RequestContext& request : requests) {
    request.queue_time = std::max(start_time - request.arrival_time, 0ns);
    request.model_time = model_time;
  }
}

void TimingMeter::record_chunk(const RequestContext& request) {
  auto& parts = timings_.sites[get_site_id(request.robot_key)];
  parts[ChunkPart::kDecoding].add_sample(request.decoding_time);
  parts[ChunkPart::kQueue].add_sample(request.queue_time);
  parts[ChunkPart::kModel].add_sample(request.model_time);
}

void TimingMeter::fill_chunk(const RequestContext& request, proto::Chunk& chunk) const {
  chunk.set_decoding_time_us(encode_microseconds(request.decoding_time));
  chunk.set_queue_time_us(encode_microseconds(request.queue_time));
  chunk.clear_model_time_us();
  chunk.clear_model_version();
  if (chunk.is_hold()) {
    return;
  }
  chunk.set_model_time_us(encode_microseconds(request.model_time));
  if (request.is_recorded ||
      (request.task_hash != 0 && request.model_version_hash != model_version_hash_)) {
    chunk.set_model_version(model_version_);
  }
}

double TimingMeter::compute_busy_fraction(BrainTime now) const {
  const auto busy_count = std::ranges::count_if(
      start_times_, [](const std::optional<BrainTime>& time) { return time.has_value(); });
  const double present_fraction =
      static_cast<double>(busy_count) / static_cast<double>(start_times_.size());
  const double age = to_seconds(std::max(now - update_time_, 0ns)) / to_seconds(kBusyTimeConstant);
  return std::lerp(present_fraction, timings_.busy_fraction, std::exp(-age));
}

void TimingMeter::update_busy_fraction(BrainTime now) {
  timings_.busy_fraction = compute_busy_fraction(now);
  update_time_ = now;
}

// A worker that hangs is busy, so running batches count.
BrainTimings TimingMeter::get_timings(BrainTime now) const {
  BrainTimings timings = timings_;
  timings.busy_fraction = compute_busy_fraction(now);
  for (std::size_t index = 0; index < start_times_.size(); ++index) {
    timings.busy_times[index] += std::max(now - start_times_[index].value_or(now), 0ns);
  }
  return timings;
}

}  // namespace fleetbrain
