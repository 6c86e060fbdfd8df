#include "server/gcrypt_decryptor.h"

#include <gtest/gtest.h>

#include "protocol/packet_cipher.h"

namespace fleetbrain {
namespace {

TEST(GcryptDecryptorTest, OpensOnlyAuthenticPacketsOfLibsodium) {
  ASSERT_NE(create_gcrypt_decryptor(SecretKey{1}), nullptr);
  set_aes_decryptor_factory(&create_gcrypt_decryptor);
  const PacketCipher robot(ChannelRole::kRobot, {}, SecretKey{1});
  const PacketCipher brain(ChannelRole::kBrain, {}, SecretKey{1});
  SecureRandom random(SecretKey{2});
  PacketBuffer buffer;
  for (const std::size_t frame_bytes : {std::size_t{0}, std::size_t{17}, kMaxFrameBytes}) {
    const std::string frame(frame_bytes, 'x');
    std::string packet(robot.seal_frame(frame, random, buffer, get_max_packet_version()));
    for (char& byte : packet) {
      byte ^= 1;
      ASSERT_FALSE(brain.open_packet(packet, buffer));
      byte ^= 1;
      ASSERT_EQ(brain.open_packet(packet, buffer), frame);
    }
  }
}

}  // namespace
}  // namespace fleetbrain
