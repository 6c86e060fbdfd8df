#include "sim/virtual/packet_tamperer.h"

namespace fleetbrain::sim {

std::optional<TamperedPacket> draw_replay(const VirtualSettings& settings, std::string_view packet,
                                          Random& random) {
  if (!random.draw_bernoulli(settings.replay_fraction)) {
    return std::nullopt;
  }
  // Short delays meet the same request, and long ones a later epoch or boot.
  const Duration max_delay = random.draw_bernoulli(0.5) ? Duration{200ms} : kMaxReplayDelay;
  const Duration delay = random.draw_duration(20ms, max_delay);
  const auto route = static_cast<TamperedPacket::Route>(random.draw_index(3));
  return TamperedPacket{std::string(packet), delay, route};
}

std::optional<TamperedPacket> draw_forgery(const VirtualSettings& settings, std::string_view packet,
                                           Random& random) {
  if (!random.draw_bernoulli(settings.forgery_fraction)) {
    return std::nullopt;
  }
  // Without a delay it arrives before the original.
  TamperedPacket forgery{std::string(packet)};
  const std::size_t index = random.draw_index(packet.size());
  switch (random.draw_index(4)) {
    case 0:
      forgery.bytes[index] = static_cast<char>(packet[index] ^ 1 << random.draw_index(8));
      break;
    case 1:
      forgery.bytes.resize(index);
      break;
    case 2:
      forgery.bytes.append(index + 1, packet[index]);
      break;
    default:
      forgery.route = TamperedPacket::Route::kReflected;
  }
  return forgery;
}

}  // namespace fleetbrain::sim
