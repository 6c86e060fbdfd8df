#include "protocol/packet_cipher.h"

#include <sodium.h>

#include <algorithm>

#include "support/common/bytes.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kHeaderBytes =
    kPacketOverheadBytes - kNonceBytes - crypto_aead_xchacha20poly1305_ietf_ABYTES;
static_assert(crypto_aead_aes256gcm_ABYTES == crypto_aead_xchacha20poly1305_ietf_ABYTES);

// An XChaCha20 nonce ends with this marker and the sender's highest version. A sender that has only
// kBase writes random bytes there, and a receiver that has only kBase does not interpret them.
constexpr std::string_view kVersionMarker = "version";
constexpr std::size_t kMaxVersionOffset = kHeaderBytes + kNonceBytes - 1;
constexpr std::size_t kMarkerOffset = kMaxVersionOffset - kVersionMarker.size();

constexpr std::size_t kSaltOffset = kHeaderBytes + crypto_aead_aes256gcm_NPUBBYTES;
constexpr std::size_t kSaltBytes = kNonceBytes - crypto_aead_aes256gcm_NPUBBYTES;
// Two random 96-bit IVs of one subkey are then equal with a probability of 2^-65.
constexpr std::uint32_t kMaxPacketsPerSubkey = 1 << 16;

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

PacketVersion read_version(std::string_view packet, std::size_t offset) {
  return PacketVersion{get_bytes(packet)[offset]};
}

}  // namespace

PacketVersion get_max_packet_version() {
  static const bool has_aes = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() != 0;
  return has_aes ? PacketVersion::kBulkAes : PacketVersion::kBulk;
}

std::optional<std::uint8_t> find_unsupported_version(std::string_view packet) {
  std::uint8_t version = 0;
  if (consume_fields(packet, version) && (PacketVersion{version} < PacketVersion::kBase ||
                                          PacketVersion{version} > get_max_packet_version())) {
    return version;
  }
  return std::nullopt;
}

std::optional<RobotIdentity> parse_packet_identity(std::string_view packet) {
  std::uint8_t version = 0;
  RobotIdentity identity;
  if (packet.size() < kPacketOverheadBytes || packet.size() > kMaxPacketBytes ||
      find_unsupported_version(packet) ||
      !consume_fields(packet, version, identity.site_id.value, identity.robot_id.value,
                      identity.key_generation)) {
    return std::nullopt;
  }
  return identity;
}

bool is_bulk_packet(std::string_view packet) {
  return parse_packet_identity(packet) && (read_version(packet, 0) != PacketVersion::kBase ||
                                           packet.size() > kMaxNonBulkPacketBytes);
}

PacketVersion negotiate_packet_version(std::string_view packet) {
  PacketVersion version = read_version(packet, 0);
  if (packet.substr(kMarkerOffset).starts_with(kVersionMarker)) {
    version = std::max(version, read_version(packet, kMaxVersionOffset));
  }
  return std::min(version, get_max_packet_version());
}

struct PacketCipher::AesSubkey {
  AesSubkey(const SecretKey& parent_key, std::string_view subkey_salt) : salt(subkey_salt) {
    crypto_aead_aes256gcm_beforenm(&state, derive_key(parent_key, "aes-gcm", salt).data());
  }

  crypto_aead_aes256gcm_state state{};
  std::string salt;
  std::uint32_t sealed_packet_count = 0;
};

PacketCipher::PacketCipher(ChannelRole role, const RobotIdentity& identity,
                           const SecretKey& robot_key)
    : identity_(identity),
      send_key_(derive_key(robot_key, role == ChannelRole::kRobot ? "uplink" : "downlink")),
      receive_key_(derive_key(robot_key, role == ChannelRole::kRobot ? "downlink" : "uplink")),
      nonce_key_(derive_key(send_key_, "nonce")) {
  append_fields(header_, static_cast<std::uint8_t>(PacketVersion::kBase), identity.site_id.value,
                identity.robot_id.value, identity.key_generation);
  CHECK(header_.size() == kHeaderBytes);
}

PacketCipher::~PacketCipher() = default;

// Every version has the same size and draws the same random bytes, so a simulation's history does
// not depend on the CPU.
std::string_view PacketCipher::seal_frame(std::string_view frame, SecureRandom& random,
                                          PacketBuffer& buffer, PacketVersion version) const {
  CHECK(frame.size() <= kMaxFrameBytes && version <= get_max_packet_version());
  header_.copy(buffer.data(), kHeaderBytes);
  buffer[0] = static_cast<char>(version);
  auto* const header = reinterpret_cast<std::uint8_t*>(buffer.data());
  std::uint8_t* const nonce = header + kHeaderBytes;
  generate_nonce(frame, random, nonce_key_, nonce);
  if (version == PacketVersion::kBulkAes) {
    if (!send_subkey_ || send_subkey_->sealed_packet_count == kMaxPacketsPerSubkey) {
      send_subkey_ = std::make_unique<AesSubkey>(
          send_key_, std::string_view(&buffer[kSaltOffset], kSaltBytes));
    }
    ++send_subkey_->sealed_packet_count;
    send_subkey_->salt.copy(&buffer[kSaltOffset], kSaltBytes);
    crypto_aead_aes256gcm_encrypt_afternm(nonce + kNonceBytes, nullptr, get_bytes(frame),
                                          frame.size(), header, kHeaderBytes, nullptr, nonce,
                                          &send_subkey_->state);
  } else {
    kVersionMarker.copy(&buffer[kMarkerOffset], kVersionMarker.size());
    buffer[kMaxVersionOffset] = static_cast<char>(get_max_packet_version());
    crypto_aead_xchacha20poly1305_ietf_encrypt(nonce + kNonceBytes, nullptr, get_bytes(frame),
                                               frame.size(), header, kHeaderBytes, nullptr, nonce,
                                               send_key_.data());
  }
  return {buffer.data(), frame.size() + kPacketOverheadBytes};
}

std::optional<std::string_view> PacketCipher::open_packet(std::string_view packet,
                                                          PacketBuffer& buffer) const {
  if (parse_packet_identity(packet) != identity_) {
    return std::nullopt;
  }
  const std::uint8_t* const header = get_bytes(packet);
  const std::string_view ciphertext = packet.substr(kHeaderBytes + kNonceBytes);
  const auto decrypt_frame = [&](auto decrypt, const auto* key) -> std::optional<std::string_view> {
    if (decrypt(reinterpret_cast<std::uint8_t*>(buffer.data()), nullptr, nullptr,
                get_bytes(ciphertext), ciphertext.size(), header, kHeaderBytes,
                header + kHeaderBytes, key) != 0) {
      return std::nullopt;
    }
    return std::string_view(buffer.data(), packet.size() - kPacketOverheadBytes);
  };
  if (read_version(packet, 0) != PacketVersion::kBulkAes) {
    return decrypt_frame(crypto_aead_xchacha20poly1305_ietf_decrypt, receive_key_.data());
  }
  if (const std::string_view salt = packet.substr(kSaltOffset, kSaltBytes);
      !receive_subkey_ || receive_subkey_->salt != salt) {
    receive_subkey_ = std::make_unique<AesSubkey>(receive_key_, salt);
  }
  return decrypt_frame(crypto_aead_aes256gcm_decrypt_afternm, &receive_subkey_->state);
}

}  // namespace fleetbrain
