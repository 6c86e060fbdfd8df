#include "server/packet_steering.h"

#include <gtest/gtest.h>

#include <map>
#include <thread>

#include "protocol/packet_cipher.h"

namespace fleetbrain {
namespace {

class PacketSteeringTest : public testing::Test {
 protected:
  static constexpr std::size_t kShardCount = 4;

  PacketSteeringTest() {
    while (siblings.size() < kShardCount) {
      siblings.push_back(*socket->open_sibling());
    }
    EXPECT_TRUE(steer_packets(*socket, kShardCount, kShardCount));
  }

  // Returns 0 for the urgent socket, and 1 to kShardCount for its siblings.
  std::size_t find_receiving_socket(std::uint32_t robot_id, PacketVersion version,
                                    std::size_t packet_bytes) {
    const PacketCipher cipher(ChannelRole::kRobot, {SiteId{1}, RobotId{robot_id}}, SecretKey{1});
    PacketBuffer buffer;
    const std::string frame(packet_bytes - kPacketOverheadBytes, 'x');
    sender->send_datagram(socket->get_endpoint(),
                          cipher.seal_frame(frame, random, buffer, version));
    sender->flush_batch();
    std::vector<DatagramSocket*> receivers = {socket.get()};
    for (const auto& sibling : siblings) {
      receivers.push_back(sibling.get());
    }
    for (const BrainTime deadline = read_brain_clock() + 30s; read_brain_clock() < deadline;) {
      for (std::size_t index = 0; index < receivers.size(); ++index) {
        if (!receivers[index]->receive_batch().empty()) {
          return index;
        }
      }
      std::this_thread::sleep_for(1ms);
    }
    return SIZE_MAX;
  }

  SecureRandom random{SecretKey{2}};
  Endpoint loopback = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  std::unique_ptr<DatagramSocket> sender = *DatagramSocket::open_socket(loopback);
  std::unique_ptr<DatagramSocket> socket = *DatagramSocket::open_socket(loopback);
  std::vector<std::unique_ptr<DatagramSocket>> siblings;
};

TEST_F(PacketSteeringTest, SeparatesProbesFromRequests) {
  ASSERT_TRUE(steer_packets(*socket, kShardCount, /*sibling_count=*/1));
  EXPECT_EQ(find_receiving_socket(0, PacketVersion::kBase, kPacketOverheadBytes + 12), 0);
  EXPECT_EQ(find_receiving_socket(0, PacketVersion::kBase, 600), 1);
  EXPECT_EQ(find_receiving_socket(0, PacketVersion::kBase, kMaxNonBulkPacketBytes), 1);
  EXPECT_FALSE(DatagramSocket::open_socket(socket->get_endpoint()));
}

TEST_F(PacketSteeringTest, KernelDropsABacklogOfProbes) {
  const PacketCipher cipher(ChannelRole::kRobot, {SiteId{1}, RobotId{0}}, SecretKey{1});
  PacketBuffer buffer;
  const std::string_view packet = cipher.seal_frame("probe", random, buffer);
  for (int index = 0; index < 5000; ++index) {
    sender->send_datagram(socket->get_endpoint(), packet);
    sender->flush_batch();
  }
  std::size_t received_count = 0;
  while (const std::size_t batch_size = socket->receive_batch().size()) {
    received_count += batch_size;
  }
  EXPECT_GT(received_count, 200);
  EXPECT_LT(received_count, 1000);
}

TEST_F(PacketSteeringTest, SpreadsRobotsEvenlyAndKeepsEachOnTheSocketOfItsShard) {
  for (const std::uint32_t stride : {1, 4, 256}) {
    std::map<std::size_t, int> robot_counts;
    for (std::uint32_t robot_id = 0; robot_id < 80 * stride; robot_id += stride) {
      const std::size_t index = find_receiving_socket(robot_id, PacketVersion::kBulk, 1000);
      EXPECT_EQ(find_receiving_socket(robot_id, get_max_packet_version(), 1000), index);
      EXPECT_EQ(find_receiving_socket(robot_id, PacketVersion::kBase, kMaxNonBulkPacketBytes + 1),
                index);
      EXPECT_EQ(find_receiving_socket(robot_id, PacketVersion::kBase, 600), index);
      EXPECT_EQ(1 + get_shard_index(make_robot_key(SiteId{1}, RobotId{robot_id}), kShardCount),
                index);
      ++robot_counts[index];
    }
    for (std::size_t index = 1; index <= kShardCount; ++index) {
      EXPECT_NEAR(robot_counts[index], 20, 3) << "stride=" << stride;
    }
  }
}

TEST_F(PacketSteeringTest, MergesShardsIntoFewerSockets) {
  ASSERT_TRUE(steer_packets(*socket, kShardCount, /*sibling_count=*/2));
  for (std::uint32_t robot_id = 70'000; robot_id < 70'020; ++robot_id) {
    EXPECT_EQ(find_receiving_socket(robot_id, PacketVersion::kBase, 600),
              1 + get_shard_index(make_robot_key(SiteId{1}, RobotId{robot_id}), kShardCount) % 2);
  }
}

}  // namespace
}  // namespace fleetbrain
