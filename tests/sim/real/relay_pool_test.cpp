#include "sim/real/relay_pool.h"

#include <gtest/gtest.h>

#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

TEST(RelayPoolTest, FrameBeforeTheDirectorsFirstReplyDelaysNoLaterFrame) {
  const Result<Scenario> scenario = parse_scenario(R"(
duration_s = 10
brains = {replicas = 1}
sites = [{name = "a", robots = 1, home_zone = "edge"}]
zones = [{name = "edge", brains = 1, wan_mbit_s = 1000}, {name = "region", brains = 1}]
)",
                                                   "test.toml");
  ASSERT_TRUE(scenario) << scenario.error().message;
  const SecretKey secret = generate_secret_key();
  auto socket = *DatagramSocket::open_socket(make_ipv4_endpoint(INADDR_LOOPBACK, 0));
  ControlSubscriber subscriber =
      *ControlSubscriber::open_subscriber(0, socket->get_endpoint(), secret);
  RelayPool relays(*scenario);
  relays.share_wan_queues(subscriber);
  ASSERT_TRUE(relays.route_frame(1, 0, 100));

  const Duration start_time = read_boot_clock();
  ControlPublisher publisher(std::move(socket), secret);
  publisher.publish_event(PhaseEvent{});
  while (subscriber.receive_events().empty() && read_boot_clock() < start_time + 60s) {
    ASSERT_TRUE(subscriber.send_heartbeat());
    publisher.reply_to_heartbeats();
  }
  relays.share_wan_queues(subscriber);
  // The timeline's error is below the time that has passed.
  EXPECT_LT(relays.route_frame(1, 0, 100).value_or(1h), read_boot_clock() - start_time + 100ms);
}

}  // namespace
}  // namespace fleetbrain::sim
