#pragma once

#include <array>
#include <cstring>
#include <memory>
#include <optional>
#include <string_view>

#include "protocol/keys.h"
#include "support/common/datagram.h"

// Packet layout, little-endian:
//   version u8 | site_id u32 | robot_id u32 | key_generation u32 | nonce 24 | ciphertext | tag 16
// The 13-byte header is the associated data. The version selects the cipher.
namespace fleetbrain {

enum class PacketVersion : std::uint8_t {
  kBase = 1,  // XChaCha20-Poly1305. Every release reads it.
  // The bulk versions carry the fragments of large messages, so that a brain's kernel can steer
  // them to other threads.
  kBulk = 2,     // XChaCha20-Poly1305.
  kBulkAes = 3,  // AES-256-GCM. The nonce field is a 12-byte IV and the 12-byte salt of a subkey.
};

inline constexpr std::size_t kPacketOverheadBytes = 13 + 24 + 16;
inline constexpr std::size_t kMaxFrameBytes = kMaxPacketBytes - kPacketOverheadBytes;
// A larger kBase packet counts as bulk: it is from a peer that has no bulk version.
inline constexpr std::size_t kMaxNonBulkPacketBytes = 1300;
static_assert(kMaxNonBulkPacketBytes >= kMinMtuPacketBytes);

using PacketBuffer = std::array<char, kMaxPacketBytes>;

enum class ChannelRole : std::uint8_t { kRobot, kBrain };

// The highest version that this process reads: kBulkAes if libsodium has AES for this CPU.
PacketVersion get_max_packet_version();
inline bool is_supported_version(PacketVersion version) {
  return version == PacketVersion::kBase ||
         (version > PacketVersion::kBase && version <= get_max_packet_version());
}

// These read cleartext, which is unauthenticated until the packet has been opened.
std::optional<std::uint8_t> find_unsupported_version(std::string_view packet);
inline bool has_valid_header(std::string_view packet) {
  return packet.size() >= kPacketOverheadBytes && packet.size() <= kMaxPacketBytes &&
         is_supported_version(static_cast<PacketVersion>(packet[0]));
}
// Requires has_valid_header(packet). A std::optional here costs a store-forwarding stall.
inline RobotIdentity read_packet_identity(std::string_view packet) {
  const auto read_field = [packet](std::size_t offset) {
    std::uint32_t value = 0;
    std::memcpy(&value, &packet[offset], sizeof(value));
    return value;
  };
  return {SiteId{read_field(1)}, RobotId{read_field(5)}, read_field(9)};
}
inline std::optional<RobotIdentity> parse_packet_identity(std::string_view packet) {
  return has_valid_header(packet) ? std::optional(read_packet_identity(packet)) : std::nullopt;
}
bool is_bulk_packet(std::string_view packet);
// The highest version that both this process and the sender of the opened `packet` read.
PacketVersion negotiate_packet_version(std::string_view packet);

// Seals and opens the packets of one robot key. Each direction has its own key, so a packet that
// is reflected to its sender does not open. Not thread-safe: const methods cache AES subkeys.
class PacketCipher {
 public:
  static constexpr std::size_t kPeekBytes = 32;

  PacketCipher(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key);
  ~PacketCipher();

  // Requires frame.size() <= kMaxFrameBytes and version <= get_max_packet_version(). The result
  // points into `buffer`.
  std::string_view seal_frame(std::string_view frame, SecureRandom& random, PacketBuffer& buffer,
                              PacketVersion version = PacketVersion::kBase) const;
  // Returns std::nullopt if the packet is not authentic. The result points into `buffer`.
  std::optional<std::string_view> open_packet(std::string_view packet, PacketBuffer& buffer) const;
  // Like open_packet at a tenth of its cost, but the result is unauthenticated, and only its first
  // kPeekBytes are valid. Use it only to decide whether to discard the packet.
  std::optional<std::string_view> peek_packet(std::string_view packet, PacketBuffer& buffer) const;

 private:
  struct AesSubkey;

  [[nodiscard]] bool has_own_header(std::string_view packet) const;
  AesSubkey& load_receive_subkey(std::string_view packet) const;

  std::string header_;
  SecretKey send_key_;
  SecretKey receive_key_;
  SecretKey nonce_key_;
  mutable std::unique_ptr<AesSubkey> send_subkey_;
  mutable std::unique_ptr<AesSubkey> receive_subkey_;
};

}  // namespace fleetbrain
