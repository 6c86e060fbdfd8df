#pragma once

#include <span>
#include <vector>

#include "protocol/chunk_timing.h"

namespace fleetbrain {

// What a robot has measured in one interval, in bounded memory.
class TimingSamples {
 public:
  // Beyond this many chunks, the quantiles below the maximum are those of an even subset.
  static constexpr std::size_t kMaxSampleCount = 2048;

  void restart_interval(RobotTime now);
  void add_chunk(const ChunkParts<DurationCode>& codes);
  void add_fallback(Duration duration) { fallback_time_ += duration; }
  void add_missed_chunks(std::uint64_t consecutive_count) {
    max_missed_count_ = std::max(max_missed_count_, consecutive_count);
  }
  [[nodiscard]] RobotTime get_start_time() const { return start_time_; }

  // `intervals` adjoin each other in some order, and the last one ends at `now`.
  static proto::TimingSummary summarize_intervals(RobotTime now,
                                                  std::span<const TimingSamples> intervals);

 private:
  RobotTime start_time_ = RobotTime::max();
  std::vector<ChunkParts<DurationCode>> samples_;
  ChunkParts<DurationCode> max_codes_;
  std::uint32_t chunk_count_ = 0;
  std::uint32_t stride_ = 1;  // The chunks that one sample stands for.
  Duration fallback_time_{};
  std::uint64_t max_missed_count_ = 0;
};

// Saturates after 49 days.
std::uint32_t encode_milliseconds(Duration duration);

}  // namespace fleetbrain
