#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "fleetbrain/result.h"
#include "protocol/keys.h"

// The frames between brains. A brain opens one TCP connection to each brain that it sends to. A
// frame's header is cleartext and little-endian: u32 body_size, u32 sender_id, u8 version, u8 type.
// The version is 1.
//
// The accepting brain sends one challenge, and nothing else. The connecting brain then sends data
// frames: a 24-byte nonce and an XChaCha20-Poly1305 ciphertext. The key derives from the cluster
// secret, both brain ids and the challenge. The nonce ends in an increasing counter, so a replayed
// frame is refused. Any whole frame may be lost or delayed, but frames must not be reordered.
//
// A joining brain instead sends one query. The reply is one data frame with the cluster's
// configuration, or a refusal.
namespace fleetbrain {

inline constexpr std::size_t kPeerHeaderBytes = 10;
inline constexpr std::size_t kPeerChallengeBytes = 16;

enum class PeerFrameType : std::uint8_t {
  kChallenge = 0,
  kData = 1,
  kQuery = 2,   // The only frame of its connection: the sender's challenge, and a request.
  kRefusal = 3  // Has no body. It answers a query that is not authentic.
};

struct PeerFrameHeader {
  std::uint32_t body_size = 0;
  BrainId sender_id;
  PeerFrameType type = PeerFrameType::kData;
};

void append_peer_header(std::string& output, const PeerFrameHeader& header);
// Fails if `input` is shorter than a header or has another version.
Result<PeerFrameHeader> parse_peer_header(std::string_view input);

// Seals or opens the data frames of one connection.
class PeerCipher {
 public:
  // `challenge` is the receiver's random value for this connection.
  PeerCipher(const SecretKey& cluster_secret, BrainId sender_id, BrainId receiver_id,
             std::string_view challenge);

  // Appends a whole frame to `output`.
  void seal_frame(std::string_view payload, std::string& output,
                  PeerFrameType type = PeerFrameType::kData);
  // Returns false if `frame` is not authentic, or is not newer than the last opened one.
  bool open_frame(std::string_view frame, std::string& payload);

 private:
  SecretKey key_;
  BrainId sender_id_;
  // The random part of the nonces: a replayed challenge repeats the key, but not the nonces.
  std::string nonce_prefix_;
  std::uint64_t counter_ = 0;
};

// Returns kPeerChallengeBytes random bytes.
std::string generate_peer_challenge();

}  // namespace fleetbrain
