#include <gtest/gtest.h>
#include <sodium.h>

#include "fixtures/recording_sink.h"
#include "proto/robot_control.pb.h"
#include "protocol/channel.h"
#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr SecretKey kRobotKey{1};

// A robot's Channel, and brains of different releases.
class VersionNegotiationTest : public testing::Test {
 protected:
  // An empty message. The release seals it with a random nonce, which advertises no version.
  void receive_reply(const Endpoint& source, bool is_released) {
    PacketBuffer buffer;
    const std::string frame(1, static_cast<char>(FrameType::kWhole));
    std::string packet(
        PacketCipher(ChannelRole::kBrain, {}, kRobotKey).seal_frame(frame, random, buffer));
    if (is_released) {
      std::uint8_t* const bytes = get_mutable_bytes(packet);
      random.fill_bytes({bytes + 13, 24});
      crypto_aead_xchacha20poly1305_ietf_encrypt(bytes + 37, nullptr, get_bytes(frame), 1, bytes,
                                                 13, nullptr, bytes + 13,
                                                 derive_key(kRobotKey, "downlink").data());
    }
    proto::Tensor message;
    ASSERT_EQ(robot.receive_packet(now, source, packet, message),
              Channel::ReceiveStatus::kComplete);
  }

  // Sends a message that fills ten packets of the release, and returns its first packet.
  std::string send_request(const Endpoint& destination) {
    proto::Tensor message;
    message.set_data(std::string(13'277, 'x'));
    sink.datagrams.clear();
    robot.send_message(now += 1s, destination, message);
    RecordingSink replies;
    Channel brain(ChannelRole::kBrain, {}, kRobotKey, random, replies);
    proto::Tensor received;
    for (const RecordedDatagram& datagram : sink.datagrams) {
      brain.receive_packet(now, {}, datagram.packet, received);
    }
    EXPECT_TRUE(received.data() == message.data());
    return sink.datagrams.at(0).packet;
  }

  const Endpoint released_brain{.port = 1};
  const Endpoint current_brain{.port = 2};
  const Endpoint unknown_brain{.port = 3};
  Duration now{};
  SecureRandom random{SecretKey{2}};
  RecordingSink sink;
  Channel robot{ChannelRole::kRobot, {}, kRobotKey, random, sink};
};

TEST_F(VersionNegotiationTest, UsesEachPeersOwnFormat) {
  receive_reply(released_brain, /*is_released=*/true);
  receive_reply(current_brain, /*is_released=*/false);
  EXPECT_EQ(send_request(released_brain)[0], 1);
  EXPECT_EQ(send_request(released_brain).size(), 1397);
  EXPECT_EQ(send_request(current_brain)[0], static_cast<char>(get_max_packet_version()));
  EXPECT_LE(send_request(current_brain).size(), kMinMtuPacketBytes);
}

TEST_F(VersionNegotiationTest, AssumesTheLatestReleaseButNoAesForAnUnknownPeer) {
  receive_reply(released_brain, /*is_released=*/true);
  EXPECT_EQ(send_request(unknown_brain)[0], 1);
  receive_reply(current_brain, /*is_released=*/false);
  EXPECT_EQ(send_request(unknown_brain)[0], 2);
}

TEST_F(VersionNegotiationTest, FollowsARollbackAndAnUpgrade) {
  for (const bool is_released : {false, true, false}) {
    receive_reply(current_brain, is_released);
    EXPECT_EQ(send_request(current_brain)[0] == 1, is_released);
  }
}

}  // namespace
}  // namespace fleetbrain
