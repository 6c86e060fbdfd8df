#include "protocol/fragment_sender.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "support/common/datagram.h"

namespace fleetbrain {
namespace {

struct PortRecorder final : FrameSink {
  void send_frame(const Endpoint& destination, std::string_view /*frame*/) override {
    ports.push_back(destination.port);
  }

  std::vector<std::uint16_t> ports;
};

TEST(FragmentSenderTest, AMessageToANewDestinationPrecedesTheRemainsOfEarlierOnes) {
  PortRecorder sink;
  FragmentSender sender({}, /*first_message_id=*/1, sink);
  sender.set_pacing(100ms, /*allows_bursts=*/false);
  for (const std::uint16_t port : std::array<std::uint16_t, 3>{1, 1, 2}) {
    sender.send_message(0ms, {.port = port}, std::string(20'000, 'x'), 1s, kMinMtuPacketBytes);
  }
  for (Duration now = 0ms; now < 1s; now += 1ms) {
    sender.handle_timeout(now);
  }
  const auto count = std::ranges::count(sink.ports, 2);
  ASSERT_GT(count, 10);
  EXPECT_EQ(std::count(sink.ports.begin() + 1, sink.ports.begin() + 1 + count, 2), count);
  EXPECT_EQ(std::ranges::count(sink.ports, 1), 2 * count);
}

}  // namespace
}  // namespace fleetbrain
