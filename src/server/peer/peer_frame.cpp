#include "server/peer/peer_frame.h"

#include <fmt/core.h>
#include <sodium.h>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

constexpr std::uint8_t kPeerFrameVersion = 1;
constexpr std::size_t kNonceBytes = crypto_aead_xchacha20poly1305_ietf_NPUBBYTES;
constexpr std::size_t kTagBytes = crypto_aead_xchacha20poly1305_ietf_ABYTES;
static_assert(kNonceBytes == kPeerChallengeBytes + sizeof(std::uint64_t));

SecretKey derive_connection_key(const SecretKey& cluster_secret, BrainId sender_id,
                                BrainId receiver_id, std::string_view challenge) {
  std::string context(challenge);
  append_fields(context, sender_id.value, receiver_id.value);
  return derive_key(cluster_secret, "peer connection", context);
}

}  // namespace

void append_peer_header(std::string& output, const PeerFrameHeader& header) {
  append_fields(output, header.body_size, header.sender_id.value, kPeerFrameVersion,
                static_cast<std::uint8_t>(header.type));
}

Result<PeerFrameHeader> parse_peer_header(std::string_view input) {
  PeerFrameHeader header;
  std::uint8_t version = 0;
  std::uint8_t type = 0;
  if (!consume_fields(input, header.body_size, header.sender_id.value, version, type)) {
    return Error{"the frame header is truncated"};
  }
  if (version != kPeerFrameVersion) {
    return Error{fmt::format("version mismatch: a frame has version={}, and this build reads {}",
                             version, kPeerFrameVersion)};
  }
  header.type = static_cast<PeerFrameType>(type);
  return header;
}

std::string generate_peer_challenge() {
  const SecretKey random_bytes = generate_secret_key();
  return {random_bytes.begin(), random_bytes.begin() + kPeerChallengeBytes};
}

PeerCipher::PeerCipher(const SecretKey& cluster_secret, BrainId sender_id, BrainId receiver_id,
                       std::string_view challenge)
    : key_(derive_connection_key(cluster_secret, sender_id, receiver_id, challenge)),
      sender_id_(sender_id),
      nonce_prefix_(generate_peer_challenge()) {}

void PeerCipher::seal_frame(std::string_view payload, std::string& output, PeerFrameType type) {
  const std::size_t frame_offset = output.size();
  const std::size_t body_size = kNonceBytes + payload.size() + kTagBytes;
  append_peer_header(output, {static_cast<std::uint32_t>(body_size), sender_id_, type});
  output += nonce_prefix_;
  append_fields(output, ++counter_);
  output.resize(frame_offset + kPeerHeaderBytes + body_size);
  std::uint8_t* header = get_mutable_bytes(output) + frame_offset;
  std::uint8_t* nonce = header + kPeerHeaderBytes;
  crypto_aead_xchacha20poly1305_ietf_encrypt(nonce + kNonceBytes, nullptr, get_bytes(payload),
                                             payload.size(), header, kPeerHeaderBytes, nullptr,
                                             nonce, key_.data());
}

bool PeerCipher::open_frame(std::string_view frame, std::string& payload) {
  if (frame.size() < kPeerHeaderBytes + kNonceBytes + kTagBytes) {
    return false;
  }
  const std::string_view nonce = frame.substr(kPeerHeaderBytes, kNonceBytes);
  const std::string_view ciphertext = frame.substr(kPeerHeaderBytes + kNonceBytes);
  std::string_view counter_bytes = nonce.substr(kPeerChallengeBytes);
  std::uint64_t counter = 0;
  consume_fields(counter_bytes, counter);
  payload.resize(ciphertext.size() - kTagBytes);
  if (counter <= counter_ ||
      crypto_aead_xchacha20poly1305_ietf_decrypt(
          get_mutable_bytes(payload), nullptr, nullptr, get_bytes(ciphertext), ciphertext.size(),
          get_bytes(frame), kPeerHeaderBytes, get_bytes(nonce), key_.data()) != 0) {
    return false;
  }
  counter_ = counter;
  return true;
}

}  // namespace fleetbrain
