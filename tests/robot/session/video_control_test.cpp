#include "robot/session/video_control.h"

#include <gtest/gtest.h>

#include "robot/session/link_controller.h"

namespace fleetbrain {
namespace {

// The owner plans a hold time of 70 ms, and the link's round trip is 10 ms.
class VideoControlTest : public testing::Test {
 protected:
  VideoControlTest() {
    send_request(6000);
    receive_chunk();
  }

  void send_request(std::size_t wire_bytes, bool has_frame = true) {
    proto::ChunkRequest request;
    request.set_sequence(++sequence);
    request.add_tensors()->mutable_data()->resize(wire_bytes);
    if (has_frame) {
      request.mutable_frame();
    }
    control.record_request(now, request, 30'000);
  }
  void receive_chunk() {
    proto::DownlinkMessage message;
    message.mutable_chunk()->set_sequence(sequence);
    message.mutable_chunk()->mutable_schedule()->set_planned_hold_time_ms(70);
    control.record_downlink(now, message, /*ends_outage=*/false);
  }
  void receive_probe_reply(std::uint64_t pending_sequence, bool ends_outage = false) {
    proto::DownlinkMessage message;
    message.mutable_probe_reply()->set_send_time_ns(to_nanoseconds(now + 1ms));
    message.mutable_probe_reply()->set_pending_sequence(pending_sequence);
    control.record_downlink(now, message, ends_outage);
  }
  [[nodiscard]] bool is_delayed(Duration due_delay, bool has_queue = true) const {
    return control.get_earliest_request_time(now + due_delay, 10ms, has_queue) > now + due_delay;
  }

  RobotTime now{10s};
  std::uint64_t sequence = 0;
  VideoControl control{{.observation_bytes = 30'000, .min_observation_bytes = 10'000}};
};

TEST_F(VideoControlTest, RequestWaitsOnlyForAReplyThatIsDue) {
  send_request(6000);
  EXPECT_FALSE(is_delayed(50ms));
  EXPECT_TRUE(is_delayed(90ms));
  EXPECT_FALSE(is_delayed(90ms, /*has_queue=*/false));
  EXPECT_FALSE(is_delayed(400ms));
  receive_chunk();
  EXPECT_FALSE(is_delayed(90ms));
}

TEST_F(VideoControlTest, LossOrANewOwnerEndsTheWait) {
  send_request(6000);
  receive_probe_reply(sequence);
  EXPECT_TRUE(is_delayed(100ms));
  receive_probe_reply(0);
  EXPECT_FALSE(is_delayed(100ms));
  send_request(6000);
  control.record_owner_change();
  EXPECT_FALSE(is_delayed(100ms));
}

TEST_F(VideoControlTest, QualityStartsLowAfterAnOutageAndReturnsWithFiveTimelyChunks) {
  receive_probe_reply(0, /*ends_outage=*/true);
  EXPECT_EQ(control.limit_budget(30'000), 12'000);
  EXPECT_TRUE(is_delayed(100ms));
  send_request(6000);
  now += 1ms;
  receive_chunk();
  EXPECT_EQ(control.limit_budget(30'000), 12'000);
  for (int index = 0; index < 5; ++index) {
    EXPECT_EQ(control.is_traffic_rising(), index > 0);
    send_request(6000);
    receive_chunk();
  }
  EXPECT_EQ(control.limit_budget(30'000), 30'000);
  EXPECT_FALSE(control.is_traffic_rising());
}

TEST_F(VideoControlTest, QualityAlsoReturnsWithAnOwnerThatGetsJpeg) {
  receive_probe_reply(0, /*ends_outage=*/true);
  for (int index = 0; index < 5; ++index) {
    send_request(12'000, /*has_frame=*/false);
    receive_chunk();
  }
  EXPECT_EQ(control.limit_budget(30'000), 30'000);
}

TEST(VideoProbingTest, RoundsOverlapOnlyUntilTheirRepliesWouldBeOverdue) {
  LinkController link({.observation_bytes = 200}, /*random_seed=*/1);
  const Endpoint owner{.port = 1};
  const RobotTime start_time{10s};
  proto::UplinkMessage request;
  request.mutable_chunk_request()->set_activity(proto::ACTIVITY_ACTIVE);
  request.mutable_chunk_request()->mutable_frame();
  link.record_uplink(start_time, owner, request);
  for (int index = 0; index < 64; ++index) {
    link.get_paths().get_active_path().get_round_trips().add_sample(start_time, 70ms, false);
  }
  proto::UplinkMessage probe;
  probe.mutable_probe();
  for (const Duration time : {0ms, 30ms, 60ms}) {
    link.record_uplink(start_time + time, owner, probe);
    EXPECT_EQ(link.get_min_round_interval() >= 100ms, time + 30ms > 70ms) << time.count();
  }
}

TEST(VideoOutageTest, FirstRequestDoesNotAllowForTheQueueBeforeTheOutage) {
  LinkController link({.horizon = 1s, .observation_bytes = 200}, /*random_seed=*/1);
  const Endpoint owner{.port = 1};
  RobotTime now{10s};
  for (std::uint64_t sequence = 1; sequence <= 40; ++sequence, now += 100ms) {
    proto::UplinkMessage request;
    request.mutable_chunk_request()->set_sequence(sequence);
    request.mutable_chunk_request()->mutable_frame();
    link.record_uplink(now, owner, request);
    proto::DownlinkMessage reply;
    reply.mutable_chunk()->set_sequence(sequence);
    reply.mutable_chunk()->mutable_schedule()->set_arrival_time_us(
        static_cast<std::uint32_t>(now.time_since_epoch() / 1us));
    link.record_downlink(now + (sequence <= 20 ? 10ms : 60ms), owner, reply);
    // The first delayed reply predicts a full cell.
    EXPECT_TRUE(sequence != 21 || link.get_queueing_allowance() >= 90ms);
  }
  EXPECT_EQ(link.get_drained_delay(), 0ms);
  proto::UplinkMessage probe;
  probe.mutable_probe();
  link.record_uplink(now, owner, probe);
  link.record_uplink(now += 1s, owner, probe);
  proto::DownlinkMessage reply;
  reply.mutable_probe_reply()->set_send_time_ns(to_nanoseconds(now));
  link.record_downlink(now + 10ms, owner, reply);
  EXPECT_GT(link.get_drained_delay(), 40ms);
  EXPECT_EQ(link.get_queueing_allowance(), 90ms);
}

TEST_F(VideoControlTest, JpegIsNeverLimited) {
  send_request(30'000, /*has_frame=*/false);
  receive_probe_reply(0, /*ends_outage=*/true);
  EXPECT_EQ(control.limit_budget(30'000), 30'000);
  EXPECT_EQ(control.convert_to_budget(50'000), 50'000);
  EXPECT_FALSE(is_delayed(100ms));
}

TEST_F(VideoControlTest, SlowLinkAllowsAHigherQualityButNoLargerKeyFrameOrRawImages) {
  const auto send_frames = [this] {
    for (int index = 0; index < 40; ++index) {
      send_request(7500);
    }
  };
  send_frames();
  EXPECT_NEAR(control.convert_to_budget(5000), 20'000, 10);
  control.record_owner_change();
  EXPECT_EQ(control.convert_to_budget(5000), 5000);
  send_frames();
  send_request(18'000, /*has_frame=*/false);
  send_frames();
  EXPECT_EQ(control.convert_to_budget(5000), 17'999);
}

}  // namespace
}  // namespace fleetbrain
