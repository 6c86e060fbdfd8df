#pragma once

#include <map>
#include <string_view>

#include "fleetbrain/policy.h"

namespace fleetbrain {

// The seconds since the observation that refreshed the input's cache, or -1 if that was one of
// another robot, attempt or scene.
inline constexpr std::string_view kCacheAgeOutputName = "cache_age_s";

// The caches of one simulated worker.
class SimulatedCaches {
 public:
  // Call it after simulate_batch. It adds an output to each chunk that has others.
  void use_caches(std::span<const PolicyInput> inputs, std::span<PolicyChunk> chunks,
                  Duration refresh_time);

 private:
  struct Cache {
    std::uint64_t id = 0;
    std::string scope;
    RobotTime refresh_time;
  };

  std::map<std::size_t, Cache> caches_;  // By slot.
};

std::size_t count_refreshes(std::span<const PolicyInput> inputs);

}  // namespace fleetbrain
