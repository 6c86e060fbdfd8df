#include "raft/delay_meter.h"

#include <algorithm>

namespace fleetbrain::raft {
namespace {

// A delay can be due to the leader's own work, and then follows the leadership. A former leader
// therefore reports its old delay for this long, which bounds the rate of transfers.
constexpr Duration kHandoverMemory = 2min;

}  // namespace

DelayMeter::Bucket& DelayMeter::get_bucket(BrainTime now) {
  const std::int64_t second = now.time_since_epoch() / 1s;
  Bucket& bucket = buckets_.at(static_cast<std::uint64_t>(second) % kBucketCount);
  if (bucket.second != second) {
    bucket = {.second = second};
  }
  return bucket;
}

void DelayMeter::record_sync(BrainTime now, Duration duration) {
  Bucket& bucket = get_bucket(now);
  bucket.max_sync = std::max(bucket.max_sync, duration);
}

void DelayMeter::record_stall(BrainTime now, Duration duration) {
  Bucket& bucket = get_bucket(now);
  bucket.max_stall = std::max(bucket.max_stall, duration);
}

void DelayMeter::record_handover(BrainTime now) {
  handover_delay_ = get_typical_delay(now);
  handover_expiry_ = now + kHandoverMemory;
}

std::array<Duration, DelayMeter::kBucketCount> DelayMeter::list_delays(BrainTime now) const {
  const std::int64_t first_second = now.time_since_epoch() / 1s - std::ssize(buckets_) + 1;
  std::array<Duration, kBucketCount> delays{};
  std::ranges::transform(buckets_, delays.begin(), [&](const Bucket& bucket) {
    return bucket.second >= first_second ? bucket.max_sync + bucket.max_stall : Duration{};
  });
  std::ranges::sort(delays);
  return delays;
}

Duration DelayMeter::get_typical_delay(BrainTime now) const {
  return list_delays(now)[kBucketCount / 2];
}

Duration DelayMeter::get_successor_delay(BrainTime now) const {
  return std::max(list_delays(now).back(), now < handover_expiry_ ? handover_delay_ : Duration{});
}

}  // namespace fleetbrain::raft
