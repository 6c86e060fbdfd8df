#include "brain/transport/read_pacer.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

constexpr BrainTime kStart{100s};
constexpr Duration kBulkInterval = 2ms;

TEST(ReadPacerTest, ReadsOnArrivalOrAfterABatchAtAnOrdinaryRate) {
  ReadPacer pacer(kBulkInterval);
  pacer.record_read(kStart, {.small_packet_count = ReadPacer::kHighRatePacketCount});
  EXPECT_EQ(pacer.get_next_read_time(kStart), std::nullopt);
  EXPECT_TRUE(pacer.is_deferrable(kStart));
  EXPECT_FALSE(pacer.is_rate_high(kStart));
}

TEST(ReadPacerTest, SpacesReadsUntilAHighRateEnds) {
  ReadPacer pacer(kBulkInterval);
  pacer.record_read(kStart, {.small_packet_count = ReadPacer::kHighRatePacketCount + 1});
  EXPECT_EQ(pacer.get_next_read_time(kStart), kStart + ReadPacer::kHighRateInterval);
  EXPECT_FALSE(pacer.is_deferrable(kStart));
  const BrainTime end_time = kStart + ReadPacer::kHighRateDuration;
  EXPECT_FALSE(pacer.is_rate_high(end_time));
  EXPECT_EQ(pacer.get_next_read_time(end_time), std::nullopt);
}

TEST(ReadPacerTest, NeverWaitsBehindABacklog) {
  for (const std::size_t packet_count : {32, 1000}) {
    ReadPacer pacer(kBulkInterval);
    pacer.record_read(kStart, {.small_packet_count = packet_count, .has_backlog = true});
    EXPECT_EQ(pacer.get_next_read_time(kStart), std::nullopt);
    EXPECT_FALSE(pacer.is_deferrable(kStart));
  }
}

TEST(ReadPacerTest, CollectsALargeMessageAndDoesNotDeferTheNext) {
  ReadPacer pacer(kBulkInterval);
  pacer.record_read(kStart, {.has_bulk_packet = true, .has_partial_message = true});
  EXPECT_EQ(pacer.get_next_read_time(kStart), kStart + kBulkInterval);
  pacer.record_read(kStart, {.has_bulk_packet = true});
  EXPECT_EQ(pacer.get_next_read_time(kStart), std::nullopt);
  EXPECT_FALSE(pacer.is_deferrable(kStart + 1s));
  EXPECT_TRUE(pacer.is_deferrable(kStart + ReadPacer::kBulkDuration));
}

}  // namespace
}  // namespace fleetbrain
