#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <string>
#include <utility>

#include "fleetbrain/robot_types.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// Checks one boot's outputs, and the states and caches that they describe; see simulated_state.h.
class StateMonitor {
 public:
  explicit StateMonitor(const std::optional<CacheConfig>& cache)
      : max_cache_age_(cache && cache->refresh_rate_hz > 0 ? cache->get_max_age()
                                                           : Duration::max()) {}

  // Returns the description of a violation, at most once for each chunk.
  std::optional<std::string> check_tick(RobotTime now, const TickOutput& output);
  // The robot may discard its state after the policy has refused its input, or in a takeover.
  void handle_state_loss() { started_chunks_.clear(); }
  // For each received chunk with a state. Another model version starts without one.
  void record_model_version(PlanSequence sequence, std::uint32_t version_hash) {
    // A replayed chunk that is older than the running one says nothing of the version.
    if (sequence >= checked_sequence_ &&
        std::exchange(version_hash_, version_hash) != version_hash) {
      version_sequence_ = std::max(version_sequence_, sequence);
    }
  }

 private:
  struct StartedChunk {
    RobotTime time;
    PlanSequence sequence;
  };

  Duration max_cache_age_;
  std::deque<StartedChunk> started_chunks_;  // Of the open attempt.
  float attempt_token_ = 0;
  std::uint32_t version_hash_ = 0;
  PlanSequence version_sequence_;  // Of the first chunk with that version.
  PlanSequence checked_sequence_;
  PlanSequence reported_sequence_;
};

}  // namespace fleetbrain::sim
