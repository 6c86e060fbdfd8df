#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "sim/scenario/scenario.h"
#include "support/common/random.h"

namespace fleetbrain::sim {

// An extra packet that is derived from an authentic one.
struct TamperedPacket {
  enum class Route : std::uint8_t {
    kSame,
    kOtherReceiver,  // Another robot, or another brain.
    kOtherSource,    // From an address that nobody listens on.
    kReflected,      // Back to the sender.
  };
  std::string bytes;
  Duration delay{};
  Route route = Route::kSame;
};

// Returns a later copy of `packet`, with probability replay_fraction.
std::optional<TamperedPacket> draw_replay(const VirtualSettings& settings, std::string_view packet,
                                          Random& random);

// Returns a packet that its receiver must not accept, with probability forgery_fraction: altered,
// truncated, extended or reflected.
std::optional<TamperedPacket> draw_forgery(const VirtualSettings& settings, std::string_view packet,
                                           Random& random);

}  // namespace fleetbrain::sim
