#include "brain/transport/packet_shard.h"

#include <gtest/gtest.h>

#include "brain/transport/packet_limit.h"
#include "brain/transport/request_prefix.h"
#include "fixtures/recording_sink.h"

namespace fleetbrain {
namespace {

constexpr SecretKey kClusterSecret{1};
constexpr std::uint32_t kRobotCount = 20;
constexpr std::size_t kImageBytes = 20'000;

// Robots that send at 10 Hz, evenly spaced, whatever the answers.
class PacketShardTest : public testing::Test {
 protected:
  PacketShardTest() {
    for (std::uint32_t index = 0; index < kRobotCount; ++index) {
      const RobotIdentity identity{SiteId{0}, RobotId{index}};
      channels.emplace_back(ChannelRole::kRobot, identity,
                            derive_robot_key(kClusterSecret, identity), random, uplink);
    }
  }

  // `offered_load` is the fraction of the thread's time that opening every packet would take.
  void run_for(Duration duration, double offered_load) {
    complete_counts.assign(kRobotCount, 0);
    dropped_counts.assign(kRobotCount, 0);
    for (const BrainTime end_time = now + duration; now < end_time;) {
      for (Channel& channel : channels) {
        send_request(channel, scale_duration(100ms / kRobotCount, offered_load));
        shard.handle_timeout(now += 100ms / kRobotCount, inbox);
      }
    }
    for (const ReceivedMessage& bulk : inbox.get_messages()) {
      EXPECT_EQ(bulk.message.chunk_request().sequence(), 7);
      EXPECT_EQ(bulk.message.chunk_request().tensors_size(), bulk.is_dropped ? 0 : 1);
      ++(bulk.is_dropped ? dropped_counts : complete_counts)[bulk.identity.robot_id.value];
    }
    rejected_count += inbox.rejected_packet_count;
    inbox.clear();
    limit.set_bulk_load(0, shard.get_bulk_load());
  }

  void send_request(Channel& channel, Duration open_time) {
    proto::UplinkMessage message;
    message.mutable_chunk_request()->set_sequence(7);
    message.mutable_chunk_request()->add_tensors()->mutable_data()->resize(kImageBytes);
    channel.send_message(now.time_since_epoch(), {}, message);
    for (RecordedDatagram& datagram : uplink.datagrams) {
      datagram.packet.back() = static_cast<char>(datagram.packet.back() ^ (is_forged ? 1 : 0));
      const PacketOutcome outcome =
          shard.receive_packet(now, {now, {}, datagram.packet}, {}, inbox);
      const Duration time = open_time / std::ssize(uplink.datagrams);
      shard.record_bulk_time(outcome == PacketOutcome::kSkipped ? 0ns : time);
    }
    uplink.datagrams.clear();
  }

  void send_verdict(std::uint32_t index, ServiceVerdict verdict) {
    shard.send_message(now, {make_robot_key(SiteId{0}, RobotId{index}), {}, "", {}, verdict});
  }
  void shed_robot(std::uint32_t index) { send_verdict(index, ServiceVerdict::kSuspended); }

  BrainTime now{100s};
  bool is_forged = false;
  SecureRandom random{SecretKey{2}};
  RecordingSink uplink;
  RecordingSink downlink;
  std::vector<Channel> channels;
  PacketShard shard{kClusterSecret, SecretKey{3}, downlink};
  Inbox inbox;
  std::uint64_t rejected_count = 0;
  PacketLimit limit;
  std::vector<int> complete_counts;
  std::vector<int> dropped_counts;
};

TEST_F(PacketShardTest, MeasuresTheLimitAndDropsNothingBelowIt) {
  run_for(3s, 0.8);
  EXPECT_EQ(complete_counts, std::vector<int>(kRobotCount, 30));
  EXPECT_NEAR(limit.get_limits().capacity_hz, 200 / 0.8 * BulkLoad::kTargetBusyFraction, 5);
}

TEST_F(PacketShardTest, HeldRobotsLowerTheLimitOnlyByTheirLargeRequests) {
  limit.set_bulk_load(0, {.busy_fraction = BulkLoad::kTargetBusyFraction, .messages_per_s = 200});
  for (int index = 0; index < 500; ++index) {
    limit.count_small_request();
  }
  limit.update_rates(BrainTime{1s}, /*held_chunk_count=*/550);
  EXPECT_DOUBLE_EQ(limit.get_limits().capacity_hz, 150);
}

TEST_F(PacketShardTest, OverloadDropsWholeMessagesInTurnAndReportsEach) {
  run_for(2s, 3);
  run_for(10s, 3);
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    EXPECT_NEAR(complete_counts[index], 25, 6);
    EXPECT_EQ(complete_counts[index] + dropped_counts[index], 100);
  }
  EXPECT_NEAR(shard.get_bulk_load().busy_fraction, BulkLoad::kMaxBusyFraction, 0.08);
  EXPECT_FALSE(shard.has_transfer());
  EXPECT_TRUE(downlink.datagrams.empty());
}

TEST_F(PacketShardTest, DropsTheRequestsOfAShedRobotOnlyNearTheLimit) {
  run_for(1s, 0.2);
  shed_robot(3);
  run_for(1s, 0.2);
  EXPECT_EQ(complete_counts[3], 10);
  run_for(1s, 0.7);
  EXPECT_GE(dropped_counts[3], 9);
  EXPECT_EQ(complete_counts[4], 10);
}

TEST_F(PacketShardTest, AdmitsOneRequestASecondOfEachShedRobot) {
  run_for(2s, 0.7);
  for (std::uint32_t index = 0; index < 4; ++index) {
    shed_robot(index);
  }
  run_for(10s, 0.7);
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    EXPECT_NEAR(complete_counts[index], index < 4 ? 10 : 100, 1);
  }
}

TEST_F(PacketShardTest, ShedRobotsTakeTurnsInATenthOfTheLimit) {
  // The limit is about 30 requests a second, of which two served robots send 20.
  run_for(1s, 4);
  for (std::uint32_t index = 2; index < kRobotCount; ++index) {
    shed_robot(index);
  }
  run_for(10s, 4);
  run_for(30s, 4);
  for (std::uint32_t index = 0; index < kRobotCount; ++index) {
    EXPECT_NEAR(complete_counts[index], index < 2 ? 300 : 5, index < 2 ? 10 : 2);
  }
}

TEST_F(PacketShardTest, ForgedPacketsSetNoLimit) {
  is_forged = true;
  run_for(1s, 1);
  EXPECT_EQ(limit.get_limits().capacity_hz, DriverLimits{}.capacity_hz);
  EXPECT_GT(rejected_count, 0);
}

TEST_F(PacketShardTest, LiftsTheLimitAndHasNoDeadlineAfterTheLoad) {
  run_for(1s, 3);
  while (shard.get_next_deadline() < now + 10s) {
    shard.handle_timeout(shard.get_next_deadline(), inbox);
  }
  EXPECT_EQ(shard.get_next_deadline(), BrainTime::max());
  EXPECT_EQ(shard.get_bulk_load().busy_fraction, 0);
}

TEST(RequestPrefixTest, KeepsTheCompleteFieldsAndThePresenceOfATruncatedTask) {
  proto::UplinkMessage message;
  message.mutable_chunk_request()->set_sequence(7);
  message.mutable_chunk_request()->mutable_task()->mutable_payload()->resize(4000);
  proto::ChunkRequest request;
  ASSERT_TRUE(parse_request_prefix(message.SerializeAsString().substr(0, 1000), request));
  EXPECT_EQ(request.sequence(), 7);
  EXPECT_TRUE(request.has_task());
  message.Clear();
  message.mutable_probe()->set_probe_id(1);
  EXPECT_FALSE(parse_request_prefix(message.SerializeAsString(), request));
}

}  // namespace
}  // namespace fleetbrain
