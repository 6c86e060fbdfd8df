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

// One long silence is more likely a fault than load, and must not slow the failover after the next
// fault. Each silence therefore raises the peak by a bounded factor.
void Timing::record_silence(BrainTime now, Duration duration) {
  // A stall of this process is seen again as a gap between the leader's messages.
  if (duration > options_.max_election_timeout || now - duration < limited_silence_end_) {
    return;
  }
  const Duration limit = std::max(options_.min_election_timeout, silence_.get_value(now) * 3 / 2);
  if (duration > limit) {
    limited_silence_end_ = now;
  }
  silence_.record_sample(now, std::min(duration, limit));
}

// A pause looks like a long round trip or sync, and several of those are added to each timeout.
void Timing::record_delay(DecayingPeak& peak, BrainTime now, Duration duration) const {
  if (duration <= options_.max_election_timeout) {
    peak.record_sample(now, std::min(duration, options_.max_election_timeout / 8));
  }
}

Duration Timing::get_election_timeout(BrainTime now) const {
  return std::clamp(2 * silence_.get_value(now), options_.min_election_timeout,
                    options_.max_election_timeout);
}

}  // namespace fleetbrain::raft
