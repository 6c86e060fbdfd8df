#include "server/packet_capacity_meter.h"

#include <gtest/gtest.h>

#include <cmath>

namespace fleetbrain {
namespace {

class PacketCapacityMeterTest : public testing::Test {
 protected:
  // Handles one batch every 10 ms.
  void run_batches(Duration duration, std::size_t batch_size, Duration busy_time) {
    for (const BrainTime end_time = now + duration; now < end_time; now += 10ms) {
      meter.record_chunks(batch_size);
      meter.record_busy_interval(now, now + busy_time);
    }
  }

  PacketCapacityMeter meter;
  BrainTime now{100s};
};

TEST_F(PacketCapacityMeterTest, SetsNoLimitAtAnOrdinaryRate) {
  run_batches(5s, 8, 9ms);
  EXPECT_TRUE(std::isinf(meter.get_capacity_hz()));
}

TEST_F(PacketCapacityMeterTest, FollowsTheTimePerChunkAndLiftsTheLimitAfterTheLoad) {
  run_batches(5s, 400, 8ms);
  EXPECT_NEAR(meter.get_capacity_hz(), 50'000 * PacketCapacityMeter::kMaxBusyShare, 500);
  run_batches(5s, 8, 1ms);
  EXPECT_GT(meter.get_capacity_hz(), 1e6);
}

TEST_F(PacketCapacityMeterTest, PauseHardlyLowersTheCapacity) {
  run_batches(5s, 400, 8ms);
  const double capacity_hz = meter.get_capacity_hz();
  meter.record_busy_interval(now, now + 2s);
  EXPECT_GT(meter.get_capacity_hz(), 0.95 * capacity_hz);
}

}  // namespace
}  // namespace fleetbrain
