#include "brain/scheduler/timing_meter.h"

#include <gmock/gmock.h>

#include <numeric>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

using enum ChunkPart;

class BrainTimingsTest : public testing::Test, public BrainHarness {};

std::uint64_t count_samples(const auto& histogram) {
  return std::accumulate(histogram.counts.begin(), histogram.counts.end(), std::uint64_t{0});
}

TEST_F(BrainTimingsTest, ChunksAndTotalsAccountForTheHoldTime) {
  start_fleet(20, proto::ACTIVITY_ACTIVE);
  run_for(20s);
  Duration queue_time{};
  Duration model_time{};
  for (const Robot& robot : robots) {
    for (const proto::DownlinkMessage& reply : robot.replies) {
      const proto::Chunk& chunk = reply.chunk();
      if (reply.has_chunk()) {
        ASSERT_NEAR(chunk.queue_time_us() + chunk.model_time_us(),
                    static_cast<double>(chunk.schedule().hold_time_ns()) / 1000, 2);
        queue_time += 1us * chunk.queue_time_us();
        model_time += 1us * chunk.model_time_us();
      }
    }
  }
  const BrainStatus status = core->get_status(now);
  const BrainTimings& timings = status.timings;
  const auto& parts = timings.sites.at(SiteId{0});
  EXPECT_EQ(count_samples(parts[kModel]), status.counters.chunk_count);
  EXPECT_GT(queue_time, 1s);
  EXPECT_NEAR(to_seconds(parts[kQueue].sum), to_seconds(queue_time), 0.01);
  EXPECT_NEAR(to_seconds(parts[kModel].sum), to_seconds(model_time), 0.01);
  EXPECT_EQ(count_samples(timings.batch_sizes), status.counters.batch_count);
  const double busy_s = to_seconds(batch_base) * static_cast<double>(status.counters.batch_count) +
                        to_seconds(per_robot) * static_cast<double>(timings.batch_sizes.sum);
  EXPECT_NEAR(to_seconds(timings.busy_times.at(0)), busy_s, 0.05);
  EXPECT_NEAR(timings.busy_fraction, busy_s / 20, 0.05);
}

TEST_F(BrainTimingsTest, CalibrationsAreNoBusyTimeButAHungBatchIs) {
  start_fleet(1, proto::ACTIVITY_ACTIVE);
  run_for(1s);
  robots[0].is_running = false;
  run_for(1s);
  const Duration busy_time = core->get_status(now).timings.busy_times[0];
  const std::size_t call_count = batch_sizes.size();
  run_for(3s);
  ASSERT_GT(batch_sizes.size(), call_count);
  EXPECT_EQ(core->get_status(now).timings.busy_times[0], busy_time);

  TimingMeter meter(/*worker_count=*/2);
  meter.record_batch_start(now, 1, 1);
  EXPECT_THAT(meter.get_timings(now + 1min).busy_times, testing::ElementsAre(0s, 1min));
  EXPECT_NEAR(meter.get_timings(now + 1min).busy_fraction, 0.5, 1e-6);
}

TEST_F(BrainTimingsTest, RobotsPartsCountOnceForTheirSite) {
  Robot& robot = add_robot(SiteId{1});
  proto::UplinkMessage message = make_request(robot);
  ChunkParts<DurationCode> codes;
  codes[kDownlink] = encode_duration(102'400us);
  message.mutable_chunk_request()->add_chunk_timings(pack_robot_parts(codes));
  send_message(robot, message);
  send_message(robot, message);
  const BrainTimings timings = core->get_status(now).timings;
  EXPECT_EQ(timings.sites.at(SiteId{1})[kDownlink].sum, 102'400us);
  EXPECT_EQ(count_samples(timings.sites.at(SiteId{1})[kUplink]), 0);
}

TEST(TimingMeterTest, VersionIsSentUntilTheRobotHasItAndSeparatesTheTotals) {
  TimingMeter meter(/*worker_count=*/1);
  const auto has_version = [&](std::uint64_t task_hash, std::string_view known_version) {
    proto::Chunk chunk;
    meter.fill_chunk(
        {.task_hash = task_hash, .model_version_hash = hash_model_version(known_version)}, chunk);
    return chunk.has_model_version();
  };
  EXPECT_FALSE(has_version(1, ""));
  EXPECT_TRUE(has_version(1, "v1"));
  meter.record_chunk({});
  meter.set_model_version("v2");
  EXPECT_TRUE(meter.get_timings({}).sites.empty());
  EXPECT_TRUE(has_version(1, "v1"));
  EXPECT_FALSE(has_version(1, "v2"));
  EXPECT_FALSE(has_version(0, "v1"));
}

}  // namespace
}  // namespace fleetbrain
