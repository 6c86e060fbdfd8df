#include "protocol/fragment.h"

#include <cstring>

#include "support/common/bytes.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kFragmentPrefixBytes = 16;
// Fragments are whole words, so that parity is computed a word at a time.
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
// Keeps an index within 16 bits, and a resend request within one packet.
constexpr std::size_t kMinFragmentBytes = 256;

constexpr std::size_t get_max_fragment_bytes(std::size_t max_packet_bytes) {
  return (max_packet_bytes - kPacketOverheadBytes - kFragmentPrefixBytes) / kWordBytes * kWordBytes;
}

constexpr std::size_t divide_rounding_up(std::size_t dividend, std::size_t divisor) {
  return (dividend + divisor - 1) / divisor;
}

void xor_words(char* destination, const char* source, std::size_t byte_count) {
  prefetch_bytes(source, byte_count);
  for (std::size_t offset = 0; offset < byte_count; offset += kWordBytes) {
    std::uint64_t destination_word = 0;
    std::uint64_t source_word = 0;
    std::memcpy(&destination_word, destination + offset, kWordBytes);
    std::memcpy(&source_word, source + offset, kWordBytes);
    destination_word ^= source_word;
    std::memcpy(destination + offset, &destination_word, kWordBytes);
  }
}

}  // namespace

FragmentLayout::FragmentLayout(std::uint32_t message_size, std::uint8_t max_group_size,
                               std::size_t max_packet_bytes)
    : message_bytes(message_size),
      group_size(max_group_size),
      data_count(divide_rounding_up(message_bytes, get_max_fragment_bytes(max_packet_bytes))),
      parity_count(group_size == 0 ? 0 : divide_rounding_up(data_count, group_size)),
      fragment_bytes(divide_rounding_up(message_bytes, data_count * kWordBytes) * kWordBytes) {}

std::size_t FragmentLayout::get_sealed_bytes() const {
  return get_fragment_count() * (kPacketOverheadBytes + kFragmentPrefixBytes + fragment_bytes);
}

std::size_t FragmentLayout::get_group(std::size_t index) const {
  if (parity_count == 0) {
    return 0;
  }
  return index < data_count ? index % parity_count : index - data_count;
}

void FragmentLayout::compute_fragment(std::size_t index,
                                      const std::function<char*(std::size_t)>& get_address) const {
  char* const destination = get_address(index);
  std::memset(destination, 0, fragment_bytes);
  const auto add_fragment = [&](std::size_t other) {
    if (other != index) {
      xor_words(destination, get_address(other), fragment_bytes);
    }
  };
  const std::size_t group = get_group(index);
  for (std::size_t other = group; other < data_count; other += parity_count) {
    add_fragment(other);
  }
  add_fragment(data_count + group);
}

void encode_fragment(const Fragment& fragment, std::string& frame) {
  frame.clear();
  append_fields(frame, static_cast<std::uint8_t>(FrameType::kFragment), fragment.message_id,
                fragment.layout.message_bytes, fragment.layout.group_size, fragment.index);
  frame += fragment.payload;
}

std::optional<Fragment> decode_fragment(std::string_view body) {
  std::uint64_t message_id = 0;
  std::uint32_t message_bytes = 0;
  std::uint8_t group_size = 0;
  std::uint16_t index = 0;
  if (!consume_fields(body, message_id, message_bytes, group_size, index) || message_bytes == 0 ||
      message_bytes > kMaxMessageBytes || body.size() < kMinFragmentBytes) {
    return std::nullopt;
  }
  const FragmentLayout layout(message_bytes, group_size,
                              kPacketOverheadBytes + kFragmentPrefixBytes + body.size());
  if (index >= layout.get_fragment_count() || body.size() != layout.fragment_bytes) {
    return std::nullopt;
  }
  return Fragment{message_id, layout, index, body};
}

}  // namespace fleetbrain
