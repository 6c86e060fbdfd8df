#include "sim/real/control_channel.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <numeric>

namespace fleetbrain::sim {
namespace {

class ControlChannelTest : public testing::Test {
 protected:
  ControlChannelTest() {
    auto socket = *DatagramSocket::open_socket(make_ipv4_endpoint(INADDR_LOOPBACK, 0));
    endpoint = socket->get_endpoint();
    publisher.emplace(std::move(socket), secret);
  }

  std::vector<Event> receive_events(ControlSubscriber& subscriber, std::size_t count) {
    std::vector<Event> events;
    for (const Duration deadline = read_boot_clock() + 60s;
         events.size() < count && read_boot_clock() < deadline;) {
      EXPECT_TRUE(subscriber.send_heartbeat({.cloud_count = 7}));
      publisher->reply_to_heartbeats();
      std::ranges::move(subscriber.receive_events(), std::back_inserter(events));
    }
    return events;
  }

  SecretKey secret = generate_secret_key();
  Endpoint endpoint;
  std::optional<ControlPublisher> publisher;
};

TEST_F(ControlChannelTest, LateSubscriberReceivesEveryEventOnceAndInOrder) {
  FaultStartEvent large_event{.fault = 3, .robots = std::vector<std::uint32_t>(5000)};
  std::iota(large_event.robots.begin(), large_event.robots.end(), 0);
  publisher->publish_event(PhaseEvent{1s, Phase::kWarmup});
  publisher->publish_event(large_event);
  ControlSubscriber subscriber = *ControlSubscriber::open_subscriber(5, endpoint, secret);
  const std::vector<Event> events = receive_events(subscriber, 2);
  ASSERT_EQ(events.size(), 2);
  EXPECT_EQ(std::get<PhaseEvent>(events[0]).time, 1s);
  EXPECT_EQ(std::get<FaultStartEvent>(events[1]).robots, large_event.robots);
  EXPECT_EQ(publisher->get_subscribers().at(5).arms.cloud_count, 7);

  publisher->publish_event(FaultEndEvent{2s, 3});
  const std::vector<Event> later_events = receive_events(subscriber, 1);
  ASSERT_EQ(later_events.size(), 1);
  EXPECT_EQ(std::get<FaultEndEvent>(later_events[0]).fault, 3);
}

TEST_F(ControlChannelTest, WanUsageOfOneSubscriberReachesAnother) {
  publisher->publish_event(PhaseEvent{});
  ControlSubscriber sender = *ControlSubscriber::open_subscriber(0, endpoint, secret);
  sender.add_wan_usage({0s, 10min});
  sender.add_wan_usage({0s, 20min});
  ASSERT_EQ(receive_events(sender, 1).size(), 1);
  ControlSubscriber receiver = *ControlSubscriber::open_subscriber(1, endpoint, secret);
  ASSERT_EQ(receive_events(receiver, 1).size(), 1);
  ASSERT_EQ(receiver.get_wan_idle_times().size(), 2);
  EXPECT_EQ(receiver.get_wan_idle_times()[0], 0s);
  EXPECT_NEAR(to_seconds(receiver.get_wan_idle_times()[1]), 1800, 0.001);
}

TEST_F(ControlChannelTest, TimelineErrorIsWithinTheRoundTrip) {
  publisher->publish_event(PhaseEvent{});
  const Duration start_time = read_boot_clock();
  ControlSubscriber subscriber = *ControlSubscriber::open_subscriber(0, endpoint, secret);
  ASSERT_EQ(receive_events(subscriber, 1).size(), 1);
  const Duration error = subscriber.get_time() - publisher->get_time();
  EXPECT_LE(std::chrono::abs(error), read_boot_clock() - start_time);
}

TEST_F(ControlChannelTest, IgnoresASubscriberWithAnotherSecret) {
  auto subscriber = *ControlSubscriber::open_subscriber(0, endpoint, generate_secret_key());
  subscriber.report_status(SubscriberStatus::kFailed);
  pollfd descriptor{.fd = publisher->get_descriptor(), .events = POLLIN};
  ASSERT_EQ(poll(&descriptor, 1, 60'000), 1);
  publisher->reply_to_heartbeats();
  EXPECT_TRUE(publisher->get_subscribers().empty());
}

}  // namespace
}  // namespace fleetbrain::sim
