#include "ledger/replica/transit_monitor.h"

#include <algorithm>

namespace fleetbrain {
namespace {

constexpr Duration kEntryLifetime = 60s;  // After its last deadline.

// It also bounds the delay of a failover if a brain stops in the middle of a message.
Duration compute_transit_timeout(std::uint32_t byte_count) {
  constexpr Duration kTimeoutPerByte = 4us;  // 2 Mbit/s.
  constexpr Duration kMaxTimeout = 2s;
  return std::min(kTimeoutPerByte * byte_count, kMaxTimeout);
}

}  // namespace

std::optional<Duration> TransitMonitor::handle_message(BrainTime now, BrainId peer_id,
                                                       const proto::PeerMessage& message,
                                                       Outbox& outbox) {
  const auto [entry, is_new] = deadlines_.try_emplace(peer_id, Deadlines{.outgoing = now});
  if (is_new) {
    // Joined brains come and go, each with a new id.
    std::erase_if(deadlines_, [&](const auto& other) {
      return std::max(other.second.incoming.value_or(BrainTime{}), other.second.outgoing) <
             now - kEntryLifetime;
    });
  }
  Deadlines& deadlines = entry->second;
  const std::uint32_t byte_count = message.next_message_bytes();
  if (byte_count > 0 || deadlines.incoming) {
    deadlines.incoming =
        byte_count > 0 ? std::optional(now + compute_transit_timeout(byte_count)) : std::nullopt;
    outbox.send_transit_report(peer_id, byte_count);
  } else if (!message.has_awaited_message_bytes()) {
    return std::nullopt;
  }
  if (message.has_awaited_message_bytes()) {
    deadlines.outgoing = now + compute_transit_timeout(message.awaited_message_bytes());
  }
  return std::max({now, deadlines.incoming.value_or(now), deadlines.outgoing}) - now;
}

}  // namespace fleetbrain
