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
      counts.request_count += batch_size;
      counts.probe_count += batch_probe_count;
      counts.discarded_count += batch_discarded_count;
      counts.expired_count += batch_expired_count;
      record_interval(busy_time);
    }
  }

  void record_interval(Duration busy_time) {
    if (meter.record_busy_interval(now, now + busy_time)) {
      meter.finish_window(now + busy_time, counts, utilization);
    }
  }

  PacketCapacityMeter meter;
  BrainTime now{100s};
  PacketCounts counts;
  std::size_t batch_discarded_count = 0;
  std::size_t batch_expired_count = 0;
  double utilization = 0;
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

TEST_F(PacketCapacityMeterTest, FollowsABusierResourceThanTheCore) {
  utilization = 0.5;
  run_batches(5s, 400, 1ms);
  EXPECT_NEAR(meter.get_capacity_hz(), 80'000 * PacketCapacityMeter::kMaxBusyFraction, 800);
}

TEST_F(PacketCapacityMeterTest, DoesNotChargeDiscardedPacketsToRequests) {
  run_batches(5s, 400, 8ms);
  const double capacity_hz = meter.get_capacity_hz();
  batch_discarded_count = 1200;
  run_batches(5s, 400, 9'700us);
  EXPECT_NEAR(meter.get_capacity_hz(), capacity_hz, 0.02 * capacity_hz);
}

TEST_F(PacketCapacityMeterTest, FallsBelowTheThroughputWhileManyPacketsExpire) {
  batch_discarded_count = batch_expired_count = 40;
  run_batches(5s, 400, 1ms);
  EXPECT_GT(meter.get_capacity_hz(), 300'000);
  batch_discarded_count = batch_expired_count = 200;
  run_batches(5s, 400, 1ms);
  EXPECT_LT(meter.get_capacity_hz(), 40'000);
}

TEST_F(PacketCapacityMeterTest, PauseHardlyLowersTheCapacity) {
  run_batches(5s, 400, 8ms);
  const double capacity_hz = meter.get_capacity_hz();
  counts.request_count += 8000;
  record_interval(2s);
  EXPECT_GT(meter.get_capacity_hz(), 0.95 * capacity_hz);
}

}  // namespace
}  // namespace fleetbrain
