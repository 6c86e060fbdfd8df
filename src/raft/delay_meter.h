#pragma once

#include <array>
#include <cstdint>

#include "fleetbrain/time.h"

namespace fleetbrain::raft {

// Measures what this member's machine adds to a commit: the longest sync plus the longest stall of
// each of the last few seconds. See journal/decisions/placement/slow_machines.md.
class DelayMeter {
 public:
  void record_sync(BrainTime now, Duration duration);
  void record_stall(BrainTime now, Duration duration);
  // Call it when this member gives up its leadership because of its delay.
  void record_handover(BrainTime now);

  // The median over the seconds, so that a single fault does not count.
  [[nodiscard]] Duration get_typical_delay(BrainTime now) const;
  // What a leader must expect of this member as its successor. It errs on the high side.
  [[nodiscard]] Duration get_successor_delay(BrainTime now) const;

 private:
  static constexpr std::size_t kBucketCount = 5;
  struct Bucket {
    std::int64_t second = 0;
    Duration max_sync{};
    Duration max_stall{};
  };

  Bucket& get_bucket(BrainTime now);
  // In ascending order.
  [[nodiscard]] std::array<Duration, kBucketCount> list_delays(BrainTime now) const;

  std::array<Bucket, kBucketCount> buckets_{};
  Duration handover_delay_{};
  BrainTime handover_expiry_ = BrainTime::min();
};

}  // namespace fleetbrain::raft
