#include "protocol/packet_cipher.h"

#include <sodium.h>

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kHeaderBytes =
    kPacketOverheadBytes - kNonceBytes - crypto_aead_xchacha20poly1305_ietf_ABYTES;

// Two restores of one memory snapshot repeat the output of `random`. With a keyed hash of `frame`
// mixed in, they repeat a nonce only for an equal frame, which gives the same packet.
void generate_nonce(std::string_view frame, SecureRandom& random, const SecretKey& key,
                    std::uint8_t* nonce) {
  static_assert(crypto_shorthash_KEYBYTES <= sizeof(key));
  std::array<std::uint8_t, crypto_shorthash_BYTES> hash{};
  crypto_shorthash(hash.data(), get_bytes(frame), frame.size(), key.data());
  random.fill_bytes({nonce, kNonceBytes});
  for (std::size_t index = 0; index < hash.size(); ++index) {
    nonce[index] ^= hash[index];
  }
}

}  // namespace

std::optional<RobotIdentity> parse_packet_identity(std::string_view packet) {
  std::uint8_t version = 0;
  RobotIdentity identity;
  if (packet.size() < kPacketOverheadBytes || packet.size() > kMaxPacketBytes ||
      !consume_fields(packet, version, identity.site_id.value, identity.robot_id.value,
                      identity.key_generation) ||
      version != kPacketVersion) {
    return std::nullopt;
  }
  return identity;
}

PacketCipher::PacketCipher(ChannelRole role, const RobotIdentity& identity,
                           const SecretKey& robot_key)
    : send_key_(derive_key(robot_key, role == ChannelRole::kRobot ? "uplink" : "downlink")),
      receive_key_(derive_key(robot_key, role == ChannelRole::kRobot ? "downlink" : "uplink")),
      nonce_key_(derive_key(send_key_, "nonce")) {
  append_fields(header_, kPacketVersion, identity.site_id.value, identity.robot_id.value,
                identity.key_generation);
  CHECK(header_.size() == kHeaderBytes);
}

std::string_view PacketCipher::seal_frame(std::string_view frame, SecureRandom& random,
                                          PacketBuffer& buffer) const {
  CHECK(frame.size() <= kMaxFrameBytes);
  header_.copy(buffer.data(), kHeaderBytes);
  auto* const nonce = reinterpret_cast<std::uint8_t*>(buffer.data()) + kHeaderBytes;
  generate_nonce(frame, random, nonce_key_, nonce);
  crypto_aead_xchacha20poly1305_ietf_encrypt(nonce + kNonceBytes, nullptr, get_bytes(frame),
                                             frame.size(), get_bytes(header_), kHeaderBytes,
                                             nullptr, nonce, send_key_.data());
  return {buffer.data(), frame.size() + kPacketOverheadBytes};
}

std::optional<std::string_view> PacketCipher::open_packet(std::string_view packet,
                                                          PacketBuffer& buffer) const {
  if (packet.size() < kPacketOverheadBytes || packet.size() > kMaxPacketBytes ||
      !packet.starts_with(header_)) {
    return std::nullopt;
  }
  const std::string_view ciphertext = packet.substr(kHeaderBytes + kNonceBytes);
  if (crypto_aead_xchacha20poly1305_ietf_decrypt(
          reinterpret_cast<std::uint8_t*>(buffer.data()), nullptr, nullptr, get_bytes(ciphertext),
          ciphertext.size(), get_bytes(header_), kHeaderBytes, get_bytes(packet) + kHeaderBytes,
          receive_key_.data()) != 0) {
    return std::nullopt;
  }
  return std::string_view(buffer.data(), packet.size() - kPacketOverheadBytes);
}

}  // namespace fleetbrain
