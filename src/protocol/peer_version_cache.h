#pragma once

#include <algorithm>
#include <array>

#include "protocol/packet_cipher.h"

namespace fleetbrain {

// The packet version negotiated with each of the most recent peers. Every authentic packet updates
// it, and probes always use kBase, so a wrong entry lasts only until the next probe's reply.
class PeerVersionCache {
 public:
  void record_version(const Endpoint& peer, PacketVersion version) {
    // Without a match, this is the least recently used entry.
    auto* const entry = std::ranges::find(entries_.begin(), entries_.end() - 1, peer, &Entry::peer);
    std::move_backward(entries_.begin(), entry, entry + 1);
    entries_.front() = {peer, version};
  }

  // An unknown peer is assumed to have the release of the latest one, but not its CPU.
  [[nodiscard]] PacketVersion get_version(const Endpoint& peer) const {
    const auto* const entry = std::ranges::find(entries_, peer, &Entry::peer);
    return entry != entries_.end() ? entry->version
                                   : std::min(entries_.front().version, PacketVersion::kBulk);
  }

 private:
  struct Entry {
    Endpoint peer;
    PacketVersion version = PacketVersion::kBulk;
  };

  std::array<Entry, 4> entries_;  // Most recent first: the owner, the standby and seed brains.
};

}  // namespace fleetbrain
