#include "sim/real/arm_network.h"

#include <gtest/gtest.h>
#include <poll.h>

namespace fleetbrain::sim {
namespace {

struct NullSink final : BlockSink {
  Result<> write_block(std::uint32_t /*shard*/, std::string_view /*block*/) override { return {}; }
  Result<> finish_output() override { return {}; }
};

struct CountingReceiver final : ArmNetwork::Receiver {
  void count_packet(std::size_t /*arm_index*/, Radio /*radio*/, std::size_t /*size*/) override {
    ++read_count;
  }
  void deliver_packet(std::size_t /*arm_index*/, Radio /*radio*/, const Endpoint& /*source*/,
                      std::string_view /*packet*/) override {
    ++delivered_count;
  }

  int read_count = 0;
  int delivered_count = 0;
};

// One such packet would lower the robot's base delay, and make every later one look queued.
TEST(ArmNetworkTest, AStallWhileReadingDoesNotShortenAPacketsDelay) {
  const FileDescriptor brain(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  SocketAddress address = to_socket_address(*resolve_endpoint("127.0.0.1:1"));
  reinterpret_cast<sockaddr_in*>(address.get_pointer())->sin_port = 0;
  ASSERT_EQ(bind(brain.get(), address.get_pointer(), address.size), 0);
  ASSERT_EQ(getsockname(brain.get(), address.get_pointer(), &address.size), 0);
  const Endpoint endpoint = to_endpoint(*address.get_pointer());

  Scenario scenario;
  scenario.sites.push_back({.name = "a", .robot_count = 1});
  scenario.sites[0].wan_delay = 0ms;
  scenario.wifi.base_delay = 5ms;
  scenario.wifi.jitter = scenario.wifi.burst_interval = 0ms;
  scenario.wifi.loss = 0;
  HistoryWriter history(std::make_unique<NullSink>());
  CountingReceiver receiver;
  ArmNetwork network(scenario, {{0, endpoint}}, SecretKey{1}, history, receiver);
  ASSERT_TRUE(network.add_arm(0, {}, {}));
  network.start_links(0ms);
  network.send_packet(0ms, 0, Radio::kWifi, endpoint, "request");
  network.release_packets(5ms);
  pollfd descriptor{brain.get(), POLLIN};
  ASSERT_EQ(poll(&descriptor, 1, /*timeout=*/30'000), 1);
  SocketAddress arm;
  char byte = 0;
  ASSERT_EQ(recvfrom(brain.get(), &byte, 1, 0, arm.get_pointer(), &arm.size), 1);
  ASSERT_EQ(sendto(brain.get(), &byte, 1, 0, arm.get_pointer(), arm.size), 1);

  for (int count = 0; count < 1'000'000 && receiver.read_count == 0; ++count) {
    Duration time = 10ms;
    network.receive_packets([&] { return std::exchange(time, 50ms); }, /*age=*/1ms);
  }
  network.release_packets(53ms);
  EXPECT_EQ(receiver.delivered_count, 0);
  network.release_packets(54ms);
  EXPECT_EQ(receiver.delivered_count, 1);
}

}  // namespace
}  // namespace fleetbrain::sim
