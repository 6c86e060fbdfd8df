#pragma once

#include <algorithm>

#include "raft/types.h"

namespace fleetbrain::raft {

// The recent maximum of a duration. It halves every 10 s.
class DecayingPeak {
 public:
  void record_sample(BrainTime now, Duration sample);
  [[nodiscard]] Duration get_value(BrainTime now) const;

 private:
  Duration peak_{};
  BrainTime peak_time_;
};

// Derives timeouts from the options and from measured delays. A sample above max_election_timeout
// is a fault rather than load, and is ignored so that it does not slow the next failover.
class Timing {
 public:
  explicit Timing(const Options& options) : options_(options) {}

  // A stall of this process, or an interval between two messages of a live leader.
  void record_silence(BrainTime now, Duration duration);
  void record_round_trip(BrainTime now, Duration duration) {
    record_delay(round_trip_, now, duration);
  }
  void record_sync(BrainTime now, Duration duration) { record_delay(sync_, now, duration); }

  // How long a leader may be silent.
  [[nodiscard]] Duration get_election_timeout(BrainTime now) const;
  [[nodiscard]] Duration get_round_trip(BrainTime now) const { return round_trip_.get_value(now); }
  // How long a request that is answered after a sync takes.
  [[nodiscard]] Duration get_synced_round_trip(BrainTime now) const {
    return round_trip_.get_value(now) + sync_.get_value(now);
  }
  // The interval at which unanswered requests are repeated.
  [[nodiscard]] Duration get_retry_interval() const { return options_.heartbeat_interval; }

 private:
  void record_delay(DecayingPeak& peak, BrainTime now, Duration duration) const;

  const Options& options_;
  DecayingPeak silence_;
  BrainTime limited_silence_end_ = BrainTime::min();  // Of the last sample that was cut short.
  DecayingPeak round_trip_;
  DecayingPeak sync_;
};

}  // namespace fleetbrain::raft
