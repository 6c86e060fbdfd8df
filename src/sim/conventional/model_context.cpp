#include "sim/conventional/model_context.h"

#include <algorithm>
#include <memory>

#include "support/common/datagram.h"

namespace fleetbrain::sim::conventional {

void ModelContext::send_message(std::uint32_t robot, LinkDirection direction,
                                std::size_t byte_count, std::function<void()> deliver) {
  struct Message {
    std::size_t missing_bytes;
    Duration arrival_time;
    std::function<void()> deliver;
  };
  const auto message = std::make_shared<Message>(Message{byte_count, now, std::move(deliver)});
  for (std::size_t offset = 0; offset < byte_count; offset += kMaxPacketBytes) {
    const std::size_t packet_bytes = std::min(kMaxPacketBytes, byte_count - offset);
    const auto handle_arrival = [this, message, packet_bytes](const ArrivalTimes& times) {
      message->arrival_time = std::max({message->arrival_time, std::ranges::min(times), now});
      message->missing_bytes -= packet_bytes;
      if (message->missing_bytes == 0) {
        events.push_event(message->arrival_time, std::move(message->deliver));
      }
    };
    // The brain matters only to partitions, which the model lacks.
    if (!links.transmit_packet(now, robot, direction, /*brain=*/0, packet_bytes, handle_arrival)) {
      return;
    }
  }
}

}  // namespace fleetbrain::sim::conventional
