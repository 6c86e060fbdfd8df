#pragma once

#include <cstdint>

#include "support/common/random.h"

namespace fleetbrain::sim {

// Each part of the world draws from a stream of its own, so that its values depend neither on the
// other parts nor on how the run is divided among threads and processes.
enum class RandomStream : std::uint8_t {
  kGroupId = 1,
  kPackets = 3,  // choose_seed_endpoints draws from stream 2.
  kRoaming,
  kFaultTarget,
  kTaskFeed,
  kWarehouse,
  kClock,
  kBrain,
  kLedger,
  kPeerNetwork,
  kRobotHost,
  kOperator,
  kContention,
};

// `index` names the robot, site, brain or fault.
inline Random make_random(std::uint64_t seed, RandomStream stream, std::uint64_t index) {
  return {seed, std::uint64_t{static_cast<std::uint8_t>(stream)} << 56 | index};
}

}  // namespace fleetbrain::sim
