#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "fleetbrain/time.h"
#include "protocol/packet_cipher.h"

// The plaintext of a packet is one frame: a FrameType byte, then, little-endian,
//   kWhole:    the message
//   kFragment: message_id u64 | message_bytes u32 | group_size u8 | index u16 | payload
//   kResend:   message_id u64 | one bit for each data fragment, lowest first; 1 requests it again
namespace fleetbrain {

// The largest encoded message: a 1 MiB observation and the rest of its request.
inline constexpr std::size_t kMaxMessageBytes = (1 << 20) + (64 << 10);

// While a message arrives slowly, its receiver sends a kResend frame without bits at this interval.
// Where each flow has its own queue, the sender's probes wait behind the fragments, and only its
// other peers would answer.
inline constexpr Duration kProgressInterval = 40ms;

enum class FrameType : std::uint8_t { kWhole, kFragment, kResend };

// Where frames go to be sealed and sent.
class FrameSink {
 public:
  virtual ~FrameSink() = default;
  virtual void send_frame(const Endpoint& destination, std::string_view frame) = 0;
  // As DatagramSink::is_blocked.
  [[nodiscard]] virtual bool is_blocked() const { return false; }
};

// A message, padded with zeros, is cut into data fragments of equal size, and parity fragments
// follow them. Data fragment i is in group i % parity_count, so consecutive losses fall into
// different groups. A parity fragment is the XOR of its group, and repairs one loss in it.
struct FragmentLayout {
  // Requires message_size > 0. A group has at most `max_group_size` data fragments; 0 means none.
  FragmentLayout(std::uint32_t message_size, std::uint8_t max_group_size,
                 std::size_t max_packet_bytes = kMinMtuPacketBytes);

  [[nodiscard]] std::size_t get_fragment_count() const { return data_count + parity_count; }
  [[nodiscard]] std::size_t get_buffer_bytes() const {
    return get_fragment_count() * fragment_bytes;
  }
  // The total size of the packets.
  [[nodiscard]] std::size_t get_sealed_bytes() const;
  // Without parity, all fragments are in group 0.
  [[nodiscard]] std::size_t get_group(std::size_t index) const;
  // Computes fragment `index` from the others of its group. `get_address` takes a fragment index.
  void compute_fragment(std::size_t index,
                        const std::function<char*(std::size_t)>& get_address) const;

  friend bool operator==(const FragmentLayout&, const FragmentLayout&) = default;

  std::uint32_t message_bytes;
  std::uint8_t group_size;
  std::size_t data_count;
  std::size_t parity_count;
  std::size_t fragment_bytes;
};

struct Fragment {
  std::uint64_t message_id;
  FragmentLayout layout;
  std::uint16_t index;
  std::string_view payload;
};

// Replaces `frame`.
void encode_fragment(const Fragment& fragment, std::string& frame);
// `body` is the frame without its type; its size gives the fragment size. Returns std::nullopt if
// the fields are inconsistent.
std::optional<Fragment> decode_fragment(std::string_view body);

}  // namespace fleetbrain
