#include "sim/world/contention_cell.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "sim/world/ns3_reference_points.h"

namespace fleetbrain::sim {
namespace {

constexpr int kPayloadBytes = 1232;

// Each station enqueues `packet_count` full packets at time 0. Returns the delivery times.
std::vector<Duration> transmit_bursts(const WifiSettings& wifi, std::uint32_t station_count,
                                      int packet_count, const MacOptions& options = {}) {
  ContentionCell cell(Random(1), options);
  cell.apply_settings(wifi);
  std::vector<Duration> times;
  for (std::uint32_t station = 0; station < station_count; ++station) {
    cell.add_station(station);
    for (int index = 0; index < packet_count; ++index) {
      cell.enqueue_packet(station, LinkDirection::kUplink, kPayloadBytes + 28,
                          [&](Duration time) { times.push_back(time); });
    }
  }
  cell.advance_time(1h);
  return times;
}

double measure_lone_station_mbit_s(const WifiSettings& wifi) {
  constexpr int kPacketCount = 2000;
  return 8e-6 * kPayloadBytes * kPacketCount /
         to_seconds(transmit_bursts(wifi, 1, kPacketCount).at(kPacketCount - 1));
}

// Near the cell's limit, the random phases decide how soon it collapses. The delivered fraction is
// therefore compared as a mean over the seeds.
TEST(ContentionCellTest, AgreesWithNs3) {
  constexpr std::uint64_t kSeedCount = 20;
  for (const ReferencePoint& point : list_reference_points()) {
    SCOPED_TRACE(point.name);
    double delivered_percent = 0;
    for (std::uint64_t seed = 1; seed <= kSeedCount; ++seed) {
      ContentionCell cell(Random(seed, 1), make_lossless_mac_options(point.downlink_category));
      const OpenLoopResult result = run_open_loop_load(point.load, cell, seed);
      EXPECT_EQ(result.is_sustainable(), point.timely_percent >= 99.5) << "seed=" << seed;
      delivered_percent += 100 * result.delivered_fraction / kSeedCount;
    }
    EXPECT_NEAR(delivered_percent, point.delivered_percent, 15);
  }
}

TEST(ContentionCellTest, ThroughputOfALoneStationFollowsItsPhyRate) {
  EXPECT_NEAR(measure_lone_station_mbit_s({}), 296, 5);
  EXPECT_GT(measure_lone_station_mbit_s({.spatial_streams = 2}), 1.7 * 296);
  EXPECT_LT(measure_lone_station_mbit_s({.use_rts = true}), 290);
  EXPECT_LT(measure_lone_station_mbit_s({.mcs = 1}), 72);
  EXPECT_EQ(measure_lone_station_mbit_s({.slow_station_fraction = 1}),
            measure_lone_station_mbit_s({.mcs = 1}));
}

TEST(ContentionCellTest, DropsPacketsAfterTheirLifetime) {
  const std::vector<Duration> times = transmit_bursts({}, 1, 20'000);
  EXPECT_LT(times.size(), 20'000);
  EXPECT_NEAR(to_milliseconds(times.back()), 500, 2);
}

TEST(ContentionCellTest, RetriesACollisionUpToTheAttemptLimit) {
  EXPECT_EQ(transmit_bursts({}, 2, 3, {.max_attempt_count = 1}).size(), 0);
  EXPECT_EQ(transmit_bursts({}, 2, 3).size(), 6);
  EXPECT_LT(transmit_bursts({}, 2000, 1, {.packet_lifetime = 1h}).size(), 2000);
}

}  // namespace
}  // namespace fleetbrain::sim
