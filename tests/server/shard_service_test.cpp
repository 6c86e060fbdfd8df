#include "server/shard_service.h"

#include <gtest/gtest.h>

#include <deque>

namespace fleetbrain {
namespace {

constexpr SecretKey kClusterSecret{1};
constexpr std::size_t kShardCount = 4;
constexpr std::uint32_t kRobotCount = 12;
constexpr Duration kTimeout = 60s;

// The service answers each request with a refusal whose detail is the request's tensor.
class ShardServiceTest : public testing::Test {
 protected:
  ShardServiceTest() {
    auto socket = *DatagramSocket::open_socket(loopback);
    brain_endpoint = socket->get_endpoint();
    service.emplace(std::move(socket), kClusterSecret, kShardCount);
    service->start_threads([this](Inbox& inbox) {
      echo_requests(inbox);
      return handling_time.load();
    });
    for (std::uint32_t index = 0; index < kRobotCount; ++index) {
      const RobotIdentity identity{SiteId{0}, RobotId{index}};
      channels.emplace_back(ChannelRole::kRobot, identity,
                            derive_robot_key(kClusterSecret, identity), random, *robot_socket);
    }
  }
  ~ShardServiceTest() override { service->stop_threads(); }

  void echo_requests(Inbox& inbox) {
    for (const ReceivedMessage& received : inbox.get_messages()) {
      proto::DownlinkMessage reply;
      reply.mutable_go_local()->set_detail(received.message.chunk_request().tensors(0).data());
      service->queue_message(
          {received.get_key(), received.source, reply.SerializeAsString(), kTimeout});
    }
    rejected_count += inbox.rejected_packet_count;
    service->flush_messages();
  }

  // All robots share one socket, so the kernel also coalesces the packets of different shards.
  void send_requests(std::size_t byte_count) {
    ++round_count;
    expected_details.clear();
    for (Channel& channel : channels) {
      const std::string& data =
          expected_details.emplace_back(std::string(byte_count, static_cast<char>(round_count)) +
                                        static_cast<char>(expected_details.size()));
      proto::UplinkMessage message;
      message.mutable_chunk_request()->add_tensors()->set_data(data);
      channel.send_message(read_boot_clock(), brain_endpoint, message, kTimeout);
    }
    robot_socket->flush_batch();
  }

  void wait_for_replies() {
    const BrainTime deadline = read_brain_clock() + kTimeout;
    for (std::uint32_t reply_count = 0; reply_count < kRobotCount;) {
      ASSERT_LT(read_brain_clock(), deadline);
      for (const ReceivedDatagram& datagram : robot_socket->receive_batch()) {
        const std::uint32_t index = read_packet_identity(datagram.packet).robot_id.value;
        if (proto::DownlinkMessage reply;
            channels.at(index).receive_packet(read_boot_clock(), datagram.source, datagram.packet,
                                              reply) == Channel::ReceiveStatus::kComplete) {
          ASSERT_EQ(reply.go_local().detail(), std::exchange(expected_details[index], ""));
          ++reply_count;
        }
      }
      for (Channel& channel : channels) {
        channel.handle_timeout(read_boot_clock());
      }
      robot_socket->flush_batch();
      std::this_thread::sleep_for(1ms);
    }
  }

  // The rate stays below that at which a late thread discards packets.
  void exchange_until(std::size_t thread_count) {
    const BrainTime deadline = read_brain_clock() + kTimeout;
    for (std::size_t count = 0; count != thread_count && !HasFailure();) {
      ASSERT_LT(read_brain_clock(), deadline);
      count = service->get_thread_count();
      // An urgent packet, small requests, and a bulk one with a fragmented reply.
      for (const std::size_t byte_count : {1, 300, 300, 300, 4000}) {
        send_requests(byte_count);
        wait_for_replies();
        std::this_thread::sleep_for(ReadPacer::kRateWindow / 2);
      }
    }
  }

  Endpoint loopback = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  Endpoint brain_endpoint;
  std::unique_ptr<DatagramSocket> robot_socket = *DatagramSocket::open_socket(loopback);
  SecureRandom random{SecretKey{2}};
  std::deque<Channel> channels;
  std::vector<std::string> expected_details;
  int round_count = 0;
  std::atomic<Duration> handling_time{0ns};  // What the handler reports for each inbox.
  std::atomic<std::uint64_t> rejected_count = 0;
  std::optional<ShardService> service;
};

TEST_F(ShardServiceTest, AnswersEveryRobotWhileTheThreadCountFollowsTheLoad) {
  handling_time = 20ms;
  exchange_until(kShardCount);
  handling_time = 0s;
  exchange_until(1);
  EXPECT_EQ(rejected_count, 0);
}

TEST_F(ShardServiceTest, LeavesRequestsToTheCallerOnlyWhileReadsAreDeferred) {
  ASSERT_TRUE(service->allow_deferral(true));
  send_requests(300);
  Inbox inbox;
  for (const BrainTime deadline = read_brain_clock() + kTimeout;
       inbox.get_messages().size() < kRobotCount;) {
    ASSERT_LT(read_brain_clock(), deadline);
    std::this_thread::sleep_for(10ms);
    service->read_deferred_packets(inbox);
  }
  echo_requests(inbox);
  wait_for_replies();
  send_requests(300);
  EXPECT_FALSE(service->allow_deferral(false));
  wait_for_replies();
}

TEST_F(ShardServiceTest, RejectsThePacketsOfARemovedSite) {
  service->set_settings(std::make_shared<ShardSettings>(ShardSettings{std::set<SiteId>{}}));
  send_requests(300);
  for (const BrainTime deadline = read_brain_clock() + kTimeout; rejected_count < kRobotCount;) {
    ASSERT_LT(read_brain_clock(), deadline);
    std::this_thread::sleep_for(1ms);
  }
  EXPECT_TRUE(robot_socket->receive_batch().empty());
}

}  // namespace
}  // namespace fleetbrain
