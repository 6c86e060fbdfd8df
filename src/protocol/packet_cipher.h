#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "protocol/keys.h"
#include "support/common/datagram.h"

// Packet layout, little-endian:
//   version u8 | site_id u32 | robot_id u32 | key_generation u32 | nonce 24 | ciphertext | tag 16
// The cipher is XChaCha20-Poly1305, with the 13-byte header as associated data.
namespace fleetbrain {

inline constexpr std::uint8_t kPacketVersion = 1;
inline constexpr std::size_t kPacketOverheadBytes = 13 + 24 + 16;
inline constexpr std::size_t kMaxFrameBytes = kMaxPacketBytes - kPacketOverheadBytes;

using PacketBuffer = std::array<char, kMaxPacketBytes>;

enum class ChannelRole : std::uint8_t { kRobot, kBrain };

// Returns the version of a packet that does not have kPacketVersion. It is unauthenticated.
inline std::optional<std::uint8_t> find_unsupported_version(std::string_view packet) {
  return packet.empty() || packet[0] == kPacketVersion ? std::nullopt
                                                       : std::optional<std::uint8_t>(packet[0]);
}

// Reads the cleartext header, which is unauthenticated until the packet has been opened.
std::optional<RobotIdentity> parse_packet_identity(std::string_view packet);

// Seals and opens the packets of one robot key. Each direction has its own key, so a packet that
// is reflected to its sender does not open.
class PacketCipher {
 public:
  PacketCipher(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key);

  // Requires frame.size() <= kMaxFrameBytes. The result points into `buffer`.
  std::string_view seal_frame(std::string_view frame, SecureRandom& random,
                              PacketBuffer& buffer) const;
  // Returns std::nullopt if the packet is not authentic. The result points into `buffer`.
  std::optional<std::string_view> open_packet(std::string_view packet, PacketBuffer& buffer) const;

 private:
  std::string header_;
  SecretKey send_key_;
  SecretKey receive_key_;
  SecretKey nonce_key_;
};

}  // namespace fleetbrain
