#include "protocol/packet_cipher.h"

#include <sodium.h>

#include <algorithm>
#include <atomic>

#include "protocol/aes_decryptor.h"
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

std::atomic<AesDecryptorFactory> aes_decryptor_factory = nullptr;

}  // namespace

void set_aes_decryptor_factory(AesDecryptorFactory factory) { aes_decryptor_factory = factory; }

PacketVersion get_max_packet_version() {
  static const bool has_aes = sodium_init() >= 0 && crypto_aead_aes256gcm_is_available() != 0;
  return has_aes ? PacketVersion::kBulkAes : PacketVersion::kBulk;
}

std::optional<std::uint8_t> find_unsupported_version(std::string_view packet) {
  std::uint8_t version = 0;
  if (consume_fields(packet, version) && !is_supported_version(PacketVersion{version})) {
    return version;
  }
  return std::nullopt;
}

bool is_bulk_packet(std::string_view packet) {
  return has_valid_header(packet) && (read_version(packet, 0) != PacketVersion::kBase ||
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
  AesSubkey(const SecretKey& parent_key, std::string_view subkey_salt,
            AesDecryptorFactory create_decryptor = nullptr)
      : salt(subkey_salt) {
    const SecretKey key = derive_key(parent_key, "aes-gcm", salt);
    crypto_aead_aes256gcm_beforenm(&state, key.data());
    decryptor = create_decryptor != nullptr ? create_decryptor(key) : nullptr;
  }

  crypto_aead_aes256gcm_state state{};
  std::unique_ptr<AesDecryptor> decryptor;
  std::string salt;
  std::uint32_t sealed_packet_count = 0;
};

PacketCipher::PacketCipher(ChannelRole role, const RobotIdentity& identity,
                           const SecretKey& robot_key)
    : send_key_(derive_key(robot_key, role == ChannelRole::kRobot ? "uplink" : "downlink")),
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

bool PacketCipher::has_own_header(std::string_view packet) const {
  return has_valid_header(packet) &&
         packet.substr(1).starts_with(std::string_view(header_).substr(1));
}

PacketCipher::AesSubkey& PacketCipher::load_receive_subkey(std::string_view packet) const {
  if (const std::string_view salt = packet.substr(kSaltOffset, kSaltBytes);
      !receive_subkey_ || receive_subkey_->salt != salt) {
    receive_subkey_ = std::make_unique<AesSubkey>(receive_key_, salt, aes_decryptor_factory);
  }
  return *receive_subkey_;
}

std::optional<std::string_view> PacketCipher::open_packet(std::string_view packet,
                                                          PacketBuffer& buffer) const {
  if (!has_own_header(packet)) {
    return std::nullopt;
  }
  const std::string_view body = packet.substr(kHeaderBytes + kNonceBytes);
  const std::size_t frame_bytes = packet.size() - kPacketOverheadBytes;
  const auto decrypt_with_sodium = [&](auto decrypt, const auto* key) {
    return decrypt(reinterpret_cast<std::uint8_t*>(buffer.data()), nullptr, nullptr,
                   get_bytes(body), body.size(), get_bytes(packet), kHeaderBytes,
                   get_bytes(packet) + kHeaderBytes, key) == 0;
  };
  bool is_authentic = false;
  if (read_version(packet, 0) != PacketVersion::kBulkAes) {
    is_authentic =
        decrypt_with_sodium(crypto_aead_xchacha20poly1305_ietf_decrypt, receive_key_.data());
  } else if (const AesSubkey& subkey = load_receive_subkey(packet); subkey.decryptor) {
    is_authentic = subkey.decryptor->decrypt_bytes(
        packet.substr(kHeaderBytes, kSaltOffset - kHeaderBytes), packet.substr(0, kHeaderBytes),
        body.substr(0, frame_bytes), body.substr(frame_bytes), buffer.data());
  } else {
    is_authentic = decrypt_with_sodium(crypto_aead_aes256gcm_decrypt_afternm, &subkey.state);
  }
  return is_authentic ? std::optional(std::string_view(buffer.data(), frame_bytes)) : std::nullopt;
}

// Both ciphers XOR a key stream, so the encryption of the ciphertext is the plaintext.
std::optional<std::string_view> PacketCipher::peek_packet(std::string_view packet,
                                                          PacketBuffer& buffer) const {
  if (!has_own_header(packet)) {
    return std::nullopt;
  }
  const std::uint8_t* const nonce = get_bytes(packet) + kHeaderBytes;
  const std::size_t frame_bytes = packet.size() - kPacketOverheadBytes;
  const auto apply_key_stream = [&](auto encrypt, const auto* key) {
    std::array<std::uint8_t, crypto_aead_aes256gcm_ABYTES> unused_tag{};
    encrypt(reinterpret_cast<std::uint8_t*>(buffer.data()), unused_tag.data(), nullptr,
            nonce + kNonceBytes, std::min(frame_bytes, kPeekBytes), nonce, 0, nullptr, nonce, key);
  };
  if (read_version(packet, 0) == PacketVersion::kBulkAes) {
    apply_key_stream(crypto_aead_aes256gcm_encrypt_detached_afternm,
                     &load_receive_subkey(packet).state);
  } else {
    apply_key_stream(crypto_aead_xchacha20poly1305_ietf_encrypt_detached, receive_key_.data());
  }
  return std::string_view(buffer.data(), frame_bytes);
}

}  // namespace fleetbrain
