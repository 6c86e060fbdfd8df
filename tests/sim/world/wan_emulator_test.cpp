#include "sim/world/wan_emulator.h"

#include "sim/world/link_emulator.h"
#include "sim/world/world_fixture.h"

namespace fleetbrain::sim {
namespace {

using enum FaultKind;

// Zones 0, 1 and 2 have one brain each. A packet of 972 bytes takes 1 ms on the link of zone 0.
class WanEmulatorTest : public WorldFixture {
 protected:
  WanEmulatorTest() {
    scenario.brains.count = 3;
    scenario.wifi = {.jitter = 0ms, .loss = 0, .burst_interval = 0s};
    scenario.zones = {{.name = "edge", .brain_count = 1, .wan = {2ms, 8}},
                      {.name = "near", .brain_count = 1, .wan = {8ms}},
                      {.name = "far", .brain_count = 1, .wan = {25ms}}};
  }

  std::optional<Duration> send_packet(WanEmulator& wan, std::uint32_t source,
                                      std::uint32_t destination, Duration now = 0s) {
    return wan.forward_datagram(now, source, destination, 972, random);
  }

  Random random{1, 1};
};

TEST_F(WanEmulatorTest, DelayIsTheSumOfBothLinks) {
  WanEmulator wan(scenario);
  EXPECT_EQ(send_packet(wan, 1, 1), 0ms);
  EXPECT_EQ(send_packet(wan, 1, 2), 33ms);
  EXPECT_EQ(send_packet(wan, 0, 1), 11ms);
}

TEST_F(WanEmulatorTest, EachDirectionQueues100Milliseconds) {
  WanEmulator wan(scenario);
  for (int index = 0; index <= 100; ++index) {
    ASSERT_EQ(send_packet(wan, 0, 1), 11ms + index * 1ms);
  }
  EXPECT_EQ(send_packet(wan, 0, 2), std::nullopt);
  EXPECT_EQ(send_packet(wan, 1, 0), 11ms);
  EXPECT_EQ(wan.forward_message(0s, 0, 1, 972, random), 112ms);
  EXPECT_EQ(send_packet(wan, 0, 1, 1s), 11ms);
}

TEST_F(WanEmulatorTest, EmulatorsShareALinksRate) {
  std::vector<WanEmulator> wans(4, WanEmulator(scenario));
  SharedWanQueues queues;
  int delivered_count = 0;
  for (Duration window = 0s; window < 10s; window += 4ms) {
    for (WanEmulator& wan : wans) {
      for (const Duration offset : {0ms, 2ms}) {
        delivered_count += send_packet(wan, 0, 1, window + offset) ? 1 : 0;
      }
      queues.add_usage(window, wan.take_usage());
    }
    for (WanEmulator& wan : wans) {
      wan.raise_idle_times(queues.get_idle_times());
    }
  }
  EXPECT_NEAR(delivered_count, 10'100, 10);
}

TEST_F(WanEmulatorTest, BacklogEndsWithTheRateThatCausedIt) {
  scenario.faults = {{.kind = kWanDegrade, .zone = 1, .wan = {.mbit_s = 1}},
                     {.kind = kWanDegrade, .zone = 0, .wan = {.mbit_s = 0.008}}};
  WanEmulator wan(scenario);
  SharedWanQueues queues;
  wan.start_fault(scenario.faults[1]);
  EXPECT_EQ(wan.forward_message(0s, 0, 1, 972, random), 1010ms);
  EXPECT_EQ(send_packet(wan, 0, 1, 100ms), std::nullopt);
  wan.end_fault(scenario.faults[1]);
  queues.add_usage(0s, wan.take_usage());
  wan.raise_idle_times(queues.get_idle_times());
  EXPECT_EQ(send_packet(wan, 0, 1, 200ms), 11ms);
}

TEST_F(WanEmulatorTest, OverlappingFaultsOverrideOnlyTheirOwnKeys) {
  const Fault delay{.kind = kWanDegrade, .zone = 1, .wan = {.delay = 50ms}};
  const Fault size_limit{.kind = kWanDegrade, .zone = 1, .wan = {.max_packet_bytes = 971}};
  const Fault outage{.kind = kWanOutage, .zone = 2};
  WanEmulator wan(scenario);
  wan.start_fault(delay);
  wan.start_fault(size_limit);
  EXPECT_EQ(send_packet(wan, 2, 1), std::nullopt);
  EXPECT_EQ(wan.forward_datagram(0s, 2, 1, 971, random), 75ms);
  EXPECT_EQ(wan.forward_message(0s, 2, 1, 5000, random), 75ms);
  wan.start_fault(outage);
  EXPECT_EQ(wan.forward_datagram(0s, 1, 2, 1, random), std::nullopt);
  EXPECT_EQ(wan.forward_message(0s, 2, 1, 1, random), std::nullopt);
  EXPECT_EQ(send_packet(wan, 2, 2), 0ms);
  for (const Fault* fault : {&delay, &size_limit, &outage}) {
    wan.end_fault(*fault);
  }
  EXPECT_EQ(send_packet(wan, 2, 1), 33ms);
}

TEST_F(WanEmulatorTest, LossDropsDatagramsAndDelaysMessages) {
  scenario.zones[1].wan.loss = scenario.zones[2].wan.loss = 0.1;
  WanEmulator wan(scenario);
  int lost_count = 0;
  int delayed_count = 0;
  for (int index = 0; index < 10'000; ++index) {
    lost_count += send_packet(wan, 1, 2) ? 0 : 1;
    delayed_count += wan.forward_message(0s, 1, 2, 100, random) >= 233ms ? 1 : 0;
  }
  EXPECT_NEAR(lost_count, 1900, 150);
  EXPECT_NEAR(delayed_count, 1900, 150);
}

TEST_F(WanEmulatorTest, RobotsCrossTheWanOnlyToOtherZones) {
  scenario.faults = {{.kind = kWanOutage, .zone = 0}};
  LinkEmulator links(scenario, *writer);
  links.add_link(0s, 0, list_robots(scenario)[0]);
  links.get_wan().add_brain(2);
  const auto measure_delay = [&](LinkDirection direction, std::uint32_t brain) {
    std::optional<Duration> delay;
    links.transmit_packet(0s, 0, direction, brain, 972,
                          [&](const ArrivalTimes& times) { delay = times.front(); });
    return delay;
  };
  for (const LinkDirection direction : {LinkDirection::kUplink, LinkDirection::kDownlink}) {
    EXPECT_EQ(measure_delay(direction, 0), 5ms);
    EXPECT_EQ(measure_delay(direction, 3), 33ms);
    links.start_fault(0s, 0, {});
    EXPECT_EQ(measure_delay(direction, 0), 5ms);
    EXPECT_EQ(measure_delay(direction, 1), std::nullopt);
    links.end_fault(0s, 0);
  }
}

}  // namespace
}  // namespace fleetbrain::sim
