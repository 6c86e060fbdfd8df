#include "robot/session/timing_samples.h"

#include <algorithm>
#include <numeric>

namespace fleetbrain {
namespace {

using CodeCounts = std::array<std::uint32_t, 256>;

// Appends the nearest-rank quantiles of the codes above 0.
void append_quantiles(CodeCounts& counts, DurationCode max_code, std::string& quantiles) {
  counts[0] = 0;
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  for (const std::size_t percentile : kTimingPercentiles) {
    const std::size_t rank = (percentile * counts.back() + 99) / 100;
    const auto code = std::ranges::lower_bound(counts, rank) - counts.begin();
    quantiles.push_back(static_cast<char>(percentile == 100 ? max_code : code));
  }
}

}  // namespace

std::uint32_t encode_milliseconds(Duration duration) {
  return static_cast<std::uint32_t>(std::clamp<std::int64_t>(duration / 1ms, 0, UINT32_MAX));
}

void TimingSamples::restart_interval(RobotTime now) {
  std::vector<ChunkParts<DurationCode>> samples = std::move(samples_);
  samples.clear();
  *this = {};
  samples_ = std::move(samples);
  start_time_ = now;
}

void TimingSamples::add_chunk(const ChunkParts<DurationCode>& codes) {
  for (std::size_t part = 0; part < kChunkPartCount; ++part) {
    max_codes_.values[part] = std::max(max_codes_.values[part], codes.values[part]);
  }
  if (chunk_count_++ % stride_ != 0) {
    return;
  }
  if (samples_.size() == kMaxSampleCount) {
    for (std::size_t index = 0; index < kMaxSampleCount / 2; ++index) {
      samples_[index] = samples_[2 * index];
    }
    samples_.resize(kMaxSampleCount / 2);
    stride_ *= 2;
  }
  samples_.push_back(codes);
}

proto::TimingSummary TimingSamples::summarize_intervals(RobotTime now,
                                                        std::span<const TimingSamples> intervals) {
  proto::TimingSummary summary;
  RobotTime start_time = now;
  Duration fallback_time{};
  std::uint64_t max_missed_count = 0;
  for (const TimingSamples& interval : intervals) {
    start_time = std::min(start_time, interval.start_time_);
    fallback_time += interval.fallback_time_;
    max_missed_count = std::max(max_missed_count, interval.max_missed_count_);
    summary.set_chunk_count(summary.chunk_count() + interval.chunk_count_);
  }
  summary.set_duration_ms(encode_milliseconds(now - start_time));
  summary.set_fallback_ms(encode_milliseconds(std::min(fallback_time, now - start_time)));
  summary.set_max_missed_chunk_count(static_cast<std::uint32_t>(max_missed_count));
  for (std::size_t part = 0; part < kChunkPartCount && summary.chunk_count() > 0; ++part) {
    CodeCounts counts{};
    DurationCode max_code = 0;
    for (const TimingSamples& interval : intervals) {
      max_code = std::max(max_code, interval.max_codes_.values[part]);
      for (const ChunkParts<DurationCode>& codes : interval.samples_) {
        counts[codes.values[part]] += interval.stride_;
      }
    }
    append_quantiles(counts, max_code, *summary.mutable_quantiles());
  }
  return summary;
}

}  // namespace fleetbrain
