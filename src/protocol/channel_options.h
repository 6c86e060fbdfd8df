#pragma once

#include <cstdint>

namespace fleetbrain {

// How messages larger than one packet travel. journal/decisions/link/fragment_repair.md compares
// the settings.
struct ChannelOptions {
  // One parity fragment is sent for this many data fragments; 0 sends none.
  std::uint8_t parity_group_size = 16;
  // Whether this end asks for the fragments that parity cannot repair.
  bool requests_resends = true;
  // Fragments leave at no more than this rate, so that little is queued before a probe.
  double pacing_bytes_per_s = 50e6;
};

}  // namespace fleetbrain
