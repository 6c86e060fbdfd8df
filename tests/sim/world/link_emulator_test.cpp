#include "sim/world/link_emulator.h"

#include <algorithm>

#include "sim/world/world_fixture.h"

namespace fleetbrain::sim {
namespace {

using enum LinkDirection;

// Links 0 and 1 share access point 0, and link 2 is on access point 1.
class LinkEmulatorTest : public WorldFixture {
 protected:
  LinkEmulatorTest() { scenario.wifi = {.jitter = 0ms, .loss = 0, .burst_interval = 0s}; }

  void add_links() {
    for (const std::uint32_t robot : {0, 1, 50}) {
      links.add_link(0s, robot, list_robots(scenario)[robot]);
    }
  }
  // Returns the delay of each copy of a packet in the queue model.
  std::vector<Duration> measure_delays(Duration now, std::size_t link, LinkDirection direction,
                                       std::uint32_t brain, std::size_t byte_count) {
    std::vector<Duration> delays;
    links.transmit_packet(now, link, direction, brain, byte_count, [&](const ArrivalTimes& times) {
      for (const Duration time : times) {
        delays.push_back(time - now);
      }
    });
    return delays;
  }
  bool is_delivered(Duration now, std::size_t link, LinkDirection direction = kUplink,
                    std::uint32_t brain = 0) {
    return !measure_delays(now, link, direction, brain, 100).empty();
  }

  LinkEmulator links{scenario, *writer};
};

TEST_F(LinkEmulatorTest, CellularPathHasOneQueueEachWayAndIgnoresWifiOutages) {
  scenario.cellular = {
      .jitter = 0ms, .loss = 0, .site_mbit_s = 1.024};  // 128 bytes per millisecond.
  scenario.faults = {{.kind = FaultKind::kApOutage}, {.kind = FaultKind::kCellularOutage}};
  LinkEmulator emulator(scenario, *writer);
  for (const std::uint32_t robot : {0, 50}) {
    emulator.add_link(0s, robot, list_robots(scenario)[robot]);
  }
  emulator.start_fault(0s, 0, {});
  std::vector<Duration> times;
  const auto send_packet = [&](Duration now, std::size_t link, LinkDirection direction) {
    return emulator.transmit_packet(
        now, link, direction, 0, 100,
        [&](const ArrivalTimes& arrivals) { times.push_back(arrivals[0]); }, Radio::kCellular);
  };
  for (std::size_t index = 0; index < 200; ++index) {
    send_packet(0s, index % 2, kUplink);
  }
  ASSERT_EQ(times.size(), 101);
  EXPECT_EQ(times.front(), 1ms + 20ms + scenario.sites[0].wan_delay);
  EXPECT_EQ(times.back(), times.front() + 100ms);
  EXPECT_TRUE(send_packet(0s, 0, kDownlink));
  emulator.start_fault(1s, 1, {});
  EXPECT_FALSE(send_packet(1s, 0, kDownlink));
  emulator.end_fault(2s, 1);
  EXPECT_TRUE(send_packet(2s, 0, kUplink));
}

TEST_F(LinkEmulatorTest, PolicerDropsTheExcessOfEachRobotsUplink) {
  scenario.wifi.policer_mbit_s = 1.024;  // One IP packet of 128 bytes per millisecond.
  scenario.wifi.policer_burst_bytes = 1300;
  add_links();
  const auto count_delivered = [&](Duration now, std::size_t link, LinkDirection direction) {
    int count = 0;
    for (int index = 0; index < 100; ++index) {
      count += is_delivered(now, link, direction) ? 1 : 0;
    }
    return count;
  };
  EXPECT_EQ(count_delivered(0ms, 0, kUplink), 10);
  EXPECT_EQ(count_delivered(0ms, 0, kDownlink), 100);
  EXPECT_EQ(count_delivered(0ms, 1, kUplink), 10);
  EXPECT_EQ(count_delivered(3ms, 0, kUplink), 3);
  EXPECT_EQ(count_delivered(1s, 0, kUplink), 10);
}

TEST_F(LinkEmulatorTest, DelayLossAndDuplicationMatchTheSettings) {
  scenario.wifi.jitter = 4ms;
  scenario.wifi.loss = 0.1;
  scenario.wifi.duplicate = 0.2;
  add_links();
  std::array<double, 3> counts_by_copies{};
  Duration total_delay{};
  for (int index = 0; index < 100'000; ++index) {
    const std::vector<Duration> delays = measure_delays(index * 1ms, 0, kUplink, 0, 100);
    ++counts_by_copies[delays.size()];
    for (const Duration delay : delays) {
      ASSERT_GE(delay, get_min_link_delay(scenario));
      total_delay += delay;
    }
  }
  EXPECT_NEAR(counts_by_copies[0], 10'000, 500);
  EXPECT_NEAR(counts_by_copies[2], 18'000, 500);
  EXPECT_NEAR(to_milliseconds(total_delay) / (counts_by_copies[1] + 2 * counts_by_copies[2]),
              2 + 3 + 4, 0.1);
}

TEST_F(LinkEmulatorTest, PacketsAreLostExactlyInTheRecordedRoamingGaps) {
  scenario.wifi.burst_interval = 1s;
  add_links();
  std::vector<bool> deliveries;
  for (Duration now{}; now < 100s; now += 10ms) {
    deliveries.push_back(is_delivered(now, 0, deliveries.size() % 2 == 0 ? kUplink : kDownlink));
  }
  const auto gaps = read_recorded_events<RoamingGapEvent>();
  EXPECT_NEAR(static_cast<double>(gaps.size()), 100 / 1.12, 30);
  for (int index = 0; index < std::ssize(deliveries); ++index) {
    EXPECT_NE(deliveries[index], std::ranges::any_of(gaps, [&](const RoamingGapEvent& gap) {
                return gap.time <= index * 10ms && index * 10ms < gap.time + gap.duration;
              }));
  }
}

TEST_F(LinkEmulatorTest, AirtimeIsSharedWithinAnAccessPointUpToAQueueOf100Ms) {
  scenario.wifi.access_point_mbit_s = 1;
  add_links();
  for (int index = 0; index <= 10; ++index) {
    EXPECT_EQ(measure_delays(0s, index % 2, kUplink, 0, 1250).at(0), 5ms + (index + 1) * 10ms);
  }
  EXPECT_FALSE(is_delivered(0s, 0, kDownlink));
  EXPECT_TRUE(is_delivered(0s, 2));
  EXPECT_TRUE(is_delivered(10ms, 0));
}

TEST_F(LinkEmulatorTest, PacketOverheadFillsAConfiguredQueue) {
  scenario.wifi.access_point_mbit_s = 1;
  scenario.wifi.packet_overhead_us = 2000;
  scenario.wifi.queue = 20ms;
  add_links();
  EXPECT_EQ(measure_delays(0s, 0, kUplink, 0, 1250).at(0), 17ms);
  EXPECT_EQ(measure_delays(0s, 0, kUplink, 0, 1250).at(0), 29ms);
  EXPECT_FALSE(is_delivered(0s, 1));
}

TEST_F(LinkEmulatorTest, DropsAPacketThatExceedsTheMtuWithItsHeaders) {
  scenario.wifi.mtu = 1280;
  add_links();
  EXPECT_EQ(measure_delays(0s, 0, kUplink, 0, 1252).size(), 1);
  EXPECT_EQ(measure_delays(0s, 0, kDownlink, 0, 1253).size(), 0);
}

TEST_F(LinkEmulatorTest, BackgroundTrafficKeepsItsRateInOverload) {
  scenario.wifi.access_point_mbit_s = 1;
  scenario.wifi.background_mbit_s = 0.6;
  add_links();
  int delivered_count = 0;
  for (Duration now = 0s; now < 20s; now += 500us) {
    delivered_count += is_delivered(now, 0) && now >= 10s ? 1 : 0;
  }
  EXPECT_NEAR(delivered_count, 10 * 0.4e6 / 800, 2);
}

TEST_F(LinkEmulatorTest, OverlappingOutagesEndWithTheLastOne) {
  scenario.faults.assign(2, {.kind = FaultKind::kApOutage});
  add_links();
  links.start_fault(1s, 0, {});
  links.start_fault(1s, 1, {});
  links.end_fault(2s, 0);
  EXPECT_FALSE(is_delivered(2s, 1));
  EXPECT_TRUE(is_delivered(2s, 2));
  links.end_fault(3s, 1);
  EXPECT_TRUE(is_delivered(3s, 1));
}

TEST_F(LinkEmulatorTest, DegradedSettingsApplyOnlyDuringTheFault) {
  scenario.faults = {{.kind = FaultKind::kWifiDegrade, .wifi = scenario.wifi}};
  scenario.faults[0].wifi.base_delay = 50ms;
  add_links();
  links.start_fault(1s, 0, {});
  EXPECT_EQ(measure_delays(1s, 0, kUplink, 0, 100).at(0), 52ms);
  EXPECT_EQ(measure_delays(1s, 2, kUplink, 0, 100).at(0), 5ms);
  links.end_fault(2s, 0);
  EXPECT_EQ(measure_delays(2s, 0, kUplink, 0, 100).at(0), 5ms);
}

TEST_F(LinkEmulatorTest, ContentionPrecedesThePathDelayAndFollowsFaults) {
  scenario.wifi.model = WifiModel::kContention;
  scenario.faults = {{.kind = FaultKind::kWifiDegrade, .wifi = scenario.wifi},
                     {.kind = FaultKind::kWifiDegrade, .wifi = scenario.wifi},
                     {.kind = FaultKind::kApOutage}};
  scenario.faults[0].wifi.mcs = 0;
  scenario.faults[1].wifi.loss = 1;
  add_links();
  std::vector<double> delays_ms;
  const auto send_packet = [&](Duration now) {
    links.transmit_packet(now, 0, kDownlink, 0, 1000, [&, now](const ArrivalTimes& times) {
      delays_ms.push_back(to_milliseconds(times.at(0) - now));
    });
  };
  send_packet(1s);
  links.start_fault(2s, 0, {});
  send_packet(2s);
  links.start_fault(3s, 1, {});
  send_packet(3s);
  links.end_fault(4s, 1);
  send_packet(4s);
  links.start_fault(4s, 2, {});
  links.advance_cells(5s);
  ASSERT_EQ(delays_ms.size(), 2);
  EXPECT_NEAR(delays_ms[0], 5 + 0.044 + 2 * 0.0136, 0.009);
  EXPECT_NEAR(delays_ms[1], 5 + 0.044 + 18 * 0.0136, 0.009);
}

TEST_F(LinkEmulatorTest, OneWayPartitionDropsOnlyWhatTheTargetSends) {
  scenario.faults = {{.kind = FaultKind::kPartition, .one_way = true}};
  add_links();
  links.start_fault(0s, 0, {3});
  EXPECT_TRUE(is_delivered(0s, 0, kUplink, 3));
  EXPECT_FALSE(is_delivered(0s, 0, kDownlink, 3));
  EXPECT_TRUE(is_delivered(0s, 0, kDownlink, 4));
}

TEST(PartitionSetTest, CutsTheTargetsFromOtherBrainsAsAGroup) {
  PartitionSet partitions;
  partitions.add_partition(0, {.peers = PartitionPeers::kBrains}, {1, 2});
  EXPECT_FALSE(partitions.blocks_peer_message(1, 2));
  EXPECT_TRUE(partitions.blocks_peer_message(1, 3));
  EXPECT_TRUE(partitions.blocks_peer_message(3, 1));
  EXPECT_FALSE(partitions.blocks_robot_packet(1, kDownlink));
  partitions.remove_partition(0);
  EXPECT_FALSE(partitions.blocks_peer_message(1, 3));
}

}  // namespace
}  // namespace fleetbrain::sim
