#include "protocol/chunk_timing.h"

#include <gmock/gmock.h>

#include "protocol/timing_histogram.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;

TEST(ChunkTimingTest, CodesKeepTheOrderAndAreWithinTheStatedError) {
  DurationCode previous_code = 0;
  for (Duration duration = 100us; duration < 5700ms; duration += duration / 300) {
    const DurationCode code = encode_duration(duration);
    ASSERT_GE(code, std::exchange(previous_code, code));
    ASSERT_NEAR(to_seconds(decode_duration(code).value()) / to_seconds(duration), 1, 0.022);
  }
  EXPECT_EQ(decode_duration(encode_duration(std::nullopt)), std::nullopt);
  EXPECT_EQ(decode_duration(encode_duration(99us)), 0ns);
  EXPECT_EQ(encode_duration(Duration::max()), 255);
}

// Ledgers hold these codes.
TEST(ChunkTimingTest, CodesAreStable) {
  EXPECT_EQ(decode_duration(2), 100us);
  EXPECT_EQ(decode_duration(162), 102'400us);
}

TEST(ChunkTimingTest, LongOwnerListKeepsItsEnds) {
  proto::AttemptTrace trace;
  for (const std::uint32_t brain_id : {0, 0, 1, 0, 2, 3, 3, 4}) {
    add_trace_owner(BrainId{brain_id}, trace);
  }
  EXPECT_THAT(trace.owner_ids(), ElementsAre(0, 1, 0, 4));
  EXPECT_EQ(trace.omitted_owner_count(), 2);
}

TEST(ChunkTimingTest, LongVersionsAreAbbreviatedInTheMiddle) {
  proto::AttemptTrace trace;
  trace.mutable_timings()->set_quantiles(std::string(kQuantileCodeCount, 'x'));
  trace.add_model_versions("pi0-finetuned-2027-01-10-step100");
  limit_trace_size(trace);
  EXPECT_THAT(trace.model_versions(), ElementsAre("pi0-finetuned-2027-01-10-step100"));
  trace.add_model_versions("pi0-finetuned-2027-01-10-step200");
  limit_trace_size(trace);
  EXPECT_EQ(trace.ByteSizeLong(), kMaxTraceBytes);
  EXPECT_THAT(trace.model_versions(),
              ElementsAre(testing::MatchesRegex(R"(pi0.*\.\.\..*step100)"),
                          testing::MatchesRegex(R"(pi0.*\.\.\..*step200)")));
}

TEST(ChunkTimingTest, HistogramsIncludeTheirBoundsAndCanBeAdded) {
  BucketHistogram<kBatchSizeBounds> first;
  BucketHistogram<kBatchSizeBounds> second;
  first.add_sample(4);
  second.add_sample(5);
  second.add_sample(1000);
  first += second;
  EXPECT_THAT(first.counts, ElementsAre(0, 0, 0, 1, 1, 0, 0, 0, 0, 0, 0, 0, 1));
  EXPECT_EQ(first.sum, 1009);
}

}  // namespace
}  // namespace fleetbrain
