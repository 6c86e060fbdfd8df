#pragma once

#include <google/protobuf/message_lite.h>

#include <cstdint>
#include <memory>
#include <string_view>
#include <vector>

#include "protocol/fragment.h"

namespace fleetbrain {

// The received fragments of one message. They are stored in the order of arrival, so the memory
// needs no initialization, and is written sequentially however the network reorders them.
class FragmentBuffer {
 public:
  explicit FragmentBuffer(const FragmentLayout& layout);

  [[nodiscard]] bool has_fragment(std::size_t index) const { return slots_[index] != kNoSlot; }
  // Requires !has_fragment(index), and the layout's fragment size.
  void add_fragment(std::size_t index, std::string_view payload);
  // Restores the missing data fragments, of which a group with its parity may have one, and parses
  // the message. Returns false if it is malformed.
  bool parse_message(google::protobuf::MessageLite& message);

 private:
  class InputStream;
  static constexpr std::uint16_t kNoSlot = UINT16_MAX;

  [[nodiscard]] char* get_fragment(std::size_t index) const {
    return &bytes_[slots_[index] * layout_.fragment_bytes];
  }

  FragmentLayout layout_;
  std::unique_ptr<char[]> bytes_;     // NOLINT(*-avoid-c-arrays)
  std::vector<std::uint16_t> slots_;  // For each fragment index, its position in bytes_.
  std::uint16_t used_slot_count_ = 0;
};

}  // namespace fleetbrain
