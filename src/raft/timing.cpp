#include "raft/timing.h"

#include <algorithm>

namespace fleetbrain::raft {

void DecayingPeak::record_sample(BrainTime now, Duration sample) {
  if (sample >= get_value(now)) {
    peak_ = sample;
    peak_time_ = now;
  }
}

Duration DecayingPeak::get_value(BrainTime now) const {
  constexpr Duration kHalfLife = 10s;
  constexpr std::int64_t kMaxHalvingCount = 62;
  const Duration age = std::max(now - peak_time_, Duration{});
  const Duration value{peak_.count() >> std::min(age / kHalfLife, kMaxHalvingCount)};
  // Linear between two halvings.
  return scale_duration(value, 1 - 0.5 * to_seconds(age % kHalfLife) / to_seconds(kHalfLife));
}

void Timing::record_delay(DecayingPeak& peak, BrainTime now, Duration duration) const {
  if (duration <= options_.max_election_timeout) {
    peak.record_sample(now, duration);
  }
}

Duration Timing::get_election_timeout(BrainTime now) const {
  return std::clamp(2 * silence_.get_value(now), options_.min_election_timeout,
                    options_.max_election_timeout);
}

}  // namespace fleetbrain::raft
