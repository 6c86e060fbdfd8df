#include "brain/transport/packet_capacity_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fleetbrain {
namespace {

class PacketCapacityMeterTest : public testing::Test {
 protected:
  // Handles one batch every 10 ms.
  void run_batches(Duration duration, std::size_t batch_size, Duration busy_time,
                   std::size_t batch_probe_count = 0) {
    for (const BrainTime end_time = now + duration; now < end_time; now += 10ms) {
      request_count += batch_size;
      probe_count += batch_probe_count;
      meter.record_busy_interval(now, now + busy_time, request_count, probe_count);
    }
  }

  PacketCapacityMeter meter;
  BrainTime now{100s};
  std::uint64_t request_count = 0;
  std::uint64_t probe_count = 0;
};

TEST_F(PacketCapacityMeterTest, SetsNoLimitAtAnOrdinaryRate) {
  run_batches(5s, 8, 9ms);
  EXPECT_FALSE(meter.is_rate_high());
  EXPECT_TRUE(std::isinf(meter.get_capacity_hz()));
}

TEST_F(PacketCapacityMeterTest, FollowsTheTimePerRequestAndLiftsTheLimitAfterTheLoad) {
  run_batches(5s, 400, 8ms);
  EXPECT_NEAR(meter.get_capacity_hz(), 50'000 * PacketCapacityMeter::kMaxBusyFraction, 500);
  run_batches(5s, 8, 1ms);
  EXPECT_GT(meter.get_capacity_hz(), 1e6);
}

TEST_F(PacketCapacityMeterTest, CountsProbesAsUsedCapacity) {
  run_batches(5s, 250, 8ms, /*batch_probe_count=*/150);
  EXPECT_NEAR(meter.get_capacity_hz(), 50'000 * PacketCapacityMeter::kMaxBusyFraction, 500);
  EXPECT_NEAR(meter.get_probe_rate_hz(), 15'000, 150);
  run_batches(5s, 8, 1ms, /*batch_probe_count=*/150);
  EXPECT_LT(meter.get_probe_rate_hz(), 150);
}

TEST_F(PacketCapacityMeterTest, PauseHardlyLowersTheCapacity) {
  run_batches(5s, 400, 8ms);
  const double capacity_hz = meter.get_capacity_hz();
  meter.record_busy_interval(now, now + 2s, request_count + 8000, probe_count);
  EXPECT_GT(meter.get_capacity_hz(), 0.95 * capacity_hz);
}

}  // namespace
}  // namespace fleetbrain
