#include "robot/session/chunk_timer.h"

#include <gmock/gmock.h>

#include "robot/session/timing_samples.h"

namespace fleetbrain {
namespace {

using enum ChunkPart;

class ChunkTimerTest : public testing::Test {
 protected:
  // The brain decodes for 2 ms, queues for 5 ms and computes for 40 ms.
  ChunkTiming run_exchange(Duration uplink, Duration downlink, Duration reassembly_time = {}) {
    now += 100ms;
    const ChunkHeader header{.lease = {epoch}, .observation_time = now, .start_time = now + 200ms};
    const RobotTime first_packet_time = now + capture.after_observation + uplink;
    proto::Chunk chunk;
    chunk.mutable_schedule()->set_arrival_time_us(static_cast<std::uint32_t>(
        (scale_duration(first_packet_time.time_since_epoch(), brain_clock_rate) + clock_offset) /
        1us));
    chunk.mutable_schedule()->set_reassembly_time_us(
        static_cast<std::uint32_t>(reassembly_time / 1us));
    chunk.mutable_schedule()->set_hold_time_ns(Duration{47ms}.count());
    chunk.set_decoding_time_us(2000);
    chunk.set_queue_time_us(5000);
    if (has_parts) {
      chunk.set_model_time_us(40'000);
    }
    return timer.measure_chunk(first_packet_time + reassembly_time + 47ms + downlink, header,
                               capture, chunk);
  }

  ChunkTimer timer;
  RobotTime now{1h};
  Epoch epoch{1};
  CaptureTime capture;
  // The brain's microseconds wrap around after the second exchange.
  Duration clock_offset = 1us * (std::int64_t{1} << 32) - 1h - 250ms;
  double brain_clock_rate = 1;
  bool has_parts = true;
};

TEST_F(ChunkTimerTest, EachDelayGoesToThePartThatHadIt) {
  capture = {.before_observation = 6ms, .after_observation = 3ms};
  EXPECT_THAT(run_exchange(4ms, 4ms).values,
              testing::ElementsAre(9ms, 4ms, 2ms, 5ms, 40ms, 4ms, 142ms, 64ms));
  for (const auto& [uplink, downlink] : {std::pair(64ms, 4ms), {4ms, 34ms}, {20ms, 10ms}}) {
    const ChunkTiming timing = run_exchange(uplink, downlink, /*reassembly_time=*/7ms);
    EXPECT_EQ(timing[kUplink], uplink + 7ms);
    EXPECT_EQ(timing[kDownlink], downlink);
  }
  EXPECT_EQ(run_exchange(4ms, 300ms)[kStartWait], 0ms);
}

TEST_F(ChunkTimerTest, DriftDoesNotAccumulate) {
  brain_clock_rate = 1 + 200e-6;
  run_exchange(4ms, 4ms);
  for (int index = 0; index < 36'000; ++index) {
    ASSERT_NEAR(to_milliseconds(run_exchange(5ms, 5ms)[kUplink].value()), 5, 1.1) << index;
  }
}

TEST_F(ChunkTimerTest, AnotherClockStartsANewReference) {
  run_exchange(4ms, 4ms);
  clock_offset += 10min;  // The brain has restarted.
  EXPECT_EQ(run_exchange(10ms, 10ms)[kUplink], 10ms);
  clock_offset += 5ms;
  epoch = Epoch{2};
  EXPECT_EQ(run_exchange(30ms, 30ms)[kUplink], 30ms);
}

TEST_F(ChunkTimerTest, HoldTimeOfAnOlderBrainIsNoPartOfTheLink) {
  has_parts = false;
  EXPECT_THAT(
      run_exchange(4ms, 4ms).values,
      testing::ElementsAre(0ms, 4ms, std::nullopt, std::nullopt, std::nullopt, 4ms, 145ms, 55ms));
}

TEST(TimingSamplesTest, LongIntervalKeepsItsQuantilesAndItsMaximum) {
  TimingSamples samples;
  samples.restart_interval(RobotTime{});
  for (int index = 0; index < 100'000; ++index) {
    ChunkParts<DurationCode> codes;
    codes[kQueue] = encode_duration(index == 77'777 ? 3s : 10us * (index / 10));
    samples.add_chunk(codes);
  }
  const proto::TimingSummary summary =
      TimingSamples::summarize_intervals(RobotTime{3h}, {&samples, 1});
  EXPECT_EQ(summary.chunk_count(), 100'000);
  for (const auto& [percentile, expected_ms] :
       {std::pair(50, 50), {90, 90}, {99, 99}, {100, 3000}}) {
    EXPECT_NEAR(to_milliseconds(get_quantile(summary, kQueue, percentile).value()), expected_ms,
                0.025 * expected_ms);
    EXPECT_EQ(get_quantile(summary, kModel, percentile), std::nullopt);
  }
}

}  // namespace
}  // namespace fleetbrain
