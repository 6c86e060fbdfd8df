#include "protocol/packet_cipher.h"

#include <gtest/gtest.h>

#include <set>

namespace fleetbrain {
namespace {

class PacketCipherTest : public testing::TestWithParam<int> {
 protected:
  static PacketVersion get_version() { return static_cast<PacketVersion>(GetParam()); }
  static PacketCipher make_cipher(ChannelRole role, const RobotIdentity& identity) {
    return {role, identity, derive_robot_key(SecretKey{1}, identity)};
  }
  std::string seal_frame(const PacketCipher& cipher, std::string_view frame) {
    return std::string(cipher.seal_frame(frame, random, buffer, get_version()));
  }

  const RobotIdentity identity{SiteId{2}, RobotId{3}, 4};
  const PacketCipher robot = make_cipher(ChannelRole::kRobot, identity);
  const PacketCipher brain = make_cipher(ChannelRole::kBrain, identity);
  SecureRandom random{SecretKey{5}};
  PacketBuffer buffer{};
};

TEST_P(PacketCipherTest, RoundTripsLargestFrameAndHidesIt) {
  const std::string frame(kMaxFrameBytes, 'x');
  const std::string packet = seal_frame(robot, frame);
  EXPECT_EQ(packet.size(), kMaxPacketBytes);
  EXPECT_EQ(packet.find("xxxxxx"), std::string::npos);
  EXPECT_EQ(parse_packet_identity(packet), identity);
  EXPECT_EQ(brain.open_packet(packet, buffer), frame);
}

TEST_P(PacketCipherTest, RejectsEveryModifiedByteAndEveryTruncation) {
  const std::string packet = seal_frame(robot, "frame");
  for (std::size_t index = 0; index < packet.size(); ++index) {
    std::string modified = packet;
    modified[index] ^= 1;
    EXPECT_FALSE(brain.open_packet(modified, buffer)) << index;
    EXPECT_FALSE(brain.open_packet(packet.substr(0, index), buffer)) << index;
  }
}

TEST_P(PacketCipherTest, RejectsReflectedPacket) {
  EXPECT_FALSE(robot.open_packet(seal_frame(robot, "frame"), buffer));
  EXPECT_FALSE(brain.open_packet(seal_frame(brain, "frame"), buffer));
}

TEST_P(PacketCipherTest, RejectsImpersonationWithAnotherKey) {
  for (const RobotIdentity& other :
       {RobotIdentity{SiteId{9}, RobotId{3}, 4}, RobotIdentity{SiteId{2}, RobotId{9}, 4},
        RobotIdentity{SiteId{2}, RobotId{3}, 3}}) {
    const PacketCipher other_robot(ChannelRole::kRobot, identity,
                                   derive_robot_key(SecretKey{1}, other));
    EXPECT_FALSE(brain.open_packet(seal_frame(other_robot, "frame"), buffer));
  }
}

TEST_P(PacketCipherTest, NeverRepeatsNonce) {
  std::set<std::string> packets;
  for (int index = 0; index < 1000; ++index) {
    EXPECT_TRUE(packets.insert(seal_frame(robot, "frame")).second);
  }
}

// Two restores of one memory snapshot have equal generators.
TEST_P(PacketCipherTest, EqualGeneratorsRepeatANonceOnlyForAnEqualFrame) {
  const auto get_first_nonce = [&](std::string_view frame) {
    SecureRandom restored_random(SecretKey{5});
    return std::string(
        robot.seal_frame(frame, restored_random, buffer, get_version()).substr(13, 12));
  };
  const std::string frame(kMaxFrameBytes, 'x');
  std::set<std::string> nonces = {get_first_nonce(frame)};
  ASSERT_TRUE(nonces.contains(get_first_nonce(frame)));
  for (std::size_t index = 0; index < frame.size(); ++index) {
    std::string modified_frame = frame;
    modified_frame[index] ^= 1;
    ASSERT_TRUE(nonces.insert(get_first_nonce(modified_frame)).second) << index;
  }
}

TEST_P(PacketCipherTest, AdvertisesTheHighestVersion) {
  EXPECT_EQ(negotiate_packet_version(seal_frame(robot, "frame")), get_max_packet_version());
}

TEST_P(PacketCipherTest, OpensPacketsFromBeforeAndAfterASubkeyRotation) {
  const std::string first_packet = seal_frame(robot, "first");
  for (int index = 1; index < 1 << 16; ++index) {
    seal_frame(robot, "frame");
  }
  const std::string last_packet = seal_frame(robot, "last");
  EXPECT_EQ(first_packet.substr(29, 8) != last_packet.substr(29, 8),
            get_version() == PacketVersion::kBulkAes);
  EXPECT_EQ(brain.open_packet(last_packet, buffer), "last");
  EXPECT_EQ(brain.open_packet(first_packet, buffer), "first");
}

INSTANTIATE_TEST_SUITE_P(Versions, PacketCipherTest,
                         testing::Range(1, static_cast<int>(get_max_packet_version()) + 1));

}  // namespace
}  // namespace fleetbrain
