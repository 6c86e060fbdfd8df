#include "sim/conventional/model_context.h"

#include <algorithm>

#include "support/common/datagram.h"

namespace fleetbrain::sim::conventional {

void ModelContext::send_message(std::uint32_t robot, LinkDirection direction,
                                std::size_t byte_count, std::function<void()> deliver) {
  Duration delay{};
  for (std::size_t offset = 0; offset < byte_count; offset += kMaxPacketBytes) {
    // The brain matters only to partitions, which the model lacks.
    const PacketDelays delays = links.transmit_packet(
        now, robot, direction, /*brain=*/0, std::min(kMaxPacketBytes, byte_count - offset));
    if (delays.empty()) {
      return;
    }
    delay = std::max(delay, *std::ranges::min_element(delays));
  }
  schedule_event(delay, std::move(deliver));
}

}  // namespace fleetbrain::sim::conventional
