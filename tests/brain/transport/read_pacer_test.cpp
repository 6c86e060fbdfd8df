#include "brain/transport/read_pacer.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

constexpr BrainTime kStart{100s};

TEST(ReadPacerTest, DefersOnlyWhileWorkersAreBusyAtAnOrdinaryRate) {
  ReadPacer pacer(8);
  pacer.record_read(kStart, ReadPacer::kHighRatePacketCount, /*is_empty=*/true);
  EXPECT_EQ(pacer.get_next_read_time(kStart, /*are_workers_busy=*/false), std::nullopt);
  EXPECT_EQ(pacer.get_next_read_time(kStart, /*are_workers_busy=*/true),
            kStart + ReadPacer::kMaxDeferral);
  EXPECT_TRUE(pacer.should_read_after_batch(kStart));
  EXPECT_EQ(pacer.get_limits(kStart).age, Duration::max());
}

TEST(ReadPacerTest, SpacesAndLimitsReadsUntilAHighRateEnds) {
  ReadPacer pacer(512);
  pacer.record_read(kStart, ReadPacer::kHighRatePacketCount + 1, /*is_empty=*/true);
  const BrainTime next_time = kStart + ReadPacer::kHighRateInterval;
  EXPECT_EQ(pacer.get_next_read_time(kStart, /*are_workers_busy=*/false), next_time);
  EXPECT_FALSE(pacer.should_read_after_batch(next_time - 1ns));
  EXPECT_TRUE(pacer.should_read_after_batch(next_time));
  EXPECT_EQ(pacer.get_limits(next_time).deferrable_packet_count, 512);
  EXPECT_EQ(pacer.get_limits(next_time).age, ReadPacer::kHighRateAgeLimit);
  EXPECT_FALSE(pacer.is_rate_high(kStart + ReadPacer::kHighRateDuration));
}

TEST(ReadPacerTest, NeverLeavesAWorkerIdleBehindABacklog) {
  ReadPacer pacer(8);
  pacer.record_read(kStart, 1000, /*is_empty=*/false);
  EXPECT_EQ(pacer.get_next_read_time(kStart, /*are_workers_busy=*/false), std::nullopt);
  EXPECT_TRUE(pacer.should_read_after_batch(kStart));
}

}  // namespace
}  // namespace fleetbrain
