#pragma once

#include <boost/describe.hpp>
#include <cstdint>
#include <string>

#include "fleetbrain/time.h"

// See events.h for the conventions.
namespace fleetbrain::sim {

// A site's account of one of the scenario's rollouts, whenever it has changed.
struct RolloutEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::uint32_t rollout = 0;
  std::string state;
  std::uint32_t stage = 0;
  std::string stop_reason;  // Empty unless the cluster has stopped the rollout by itself.
  std::uint64_t new_version_attempt_count = 0;
  std::uint64_t mixed_attempt_count = 0;
};
BOOST_DESCRIBE_STRUCT(RolloutEvent, (),
                      (time, site, rollout, state, stage, stop_reason, new_version_attempt_count,
                       mixed_attempt_count))

}  // namespace fleetbrain::sim
