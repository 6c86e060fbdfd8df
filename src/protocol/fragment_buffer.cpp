#include "protocol/fragment_buffer.h"

#include <google/protobuf/io/zero_copy_stream.h>

#include <algorithm>

#include "support/common/prefetch.h"

namespace fleetbrain {

class FragmentBuffer::InputStream final : public google::protobuf::io::ZeroCopyInputStream {
 public:
  explicit InputStream(const FragmentBuffer& buffer) : buffer_(buffer), layout_(buffer.layout_) {}

  bool Next(const void** data, int* size) override {
    if (offset_ >= layout_.message_bytes) {
      return false;
    }
    const std::size_t index = offset_ / layout_.fragment_bytes;
    if (index + 1 < layout_.data_count) {
      prefetch_bytes(buffer_.get_fragment(index + 1), layout_.fragment_bytes);
    }
    const std::size_t end_offset =
        std::min<std::size_t>((index + 1) * layout_.fragment_bytes, layout_.message_bytes);
    *data = buffer_.get_fragment(index) + offset_ % layout_.fragment_bytes;
    *size = static_cast<int>(end_offset - offset_);
    offset_ = end_offset;
    return true;
  }
  void BackUp(int count) override { offset_ -= count; }
  bool Skip(int count) override {
    const std::size_t end_offset = offset_ + count;
    offset_ = std::min<std::size_t>(end_offset, layout_.message_bytes);
    return offset_ == end_offset;
  }
  [[nodiscard]] std::int64_t ByteCount() const override {
    return static_cast<std::int64_t>(offset_);
  }

 private:
  const FragmentBuffer& buffer_;
  const FragmentLayout& layout_;
  std::size_t offset_ = 0;
};

FragmentBuffer::FragmentBuffer(const FragmentLayout& layout)
    : layout_(layout),
      bytes_(new char[layout.get_buffer_bytes()]),
      slots_(layout.get_fragment_count(), kNoSlot) {}

void FragmentBuffer::add_fragment(std::size_t index, std::string_view payload) {
  slots_[index] = used_slot_count_++;
  payload.copy(get_fragment(index), layout_.fragment_bytes);
  // The next slot loads while the next packet is decrypted.
  if (used_slot_count_ < slots_.size()) {
    prefetch_bytes(get_fragment(index) + layout_.fragment_bytes, layout_.fragment_bytes);
  }
}

bool FragmentBuffer::parse_message(google::protobuf::MessageLite& message) {
  for (std::size_t index = 0; index < layout_.data_count; ++index) {
    if (!has_fragment(index)) {
      slots_[index] = used_slot_count_++;
      layout_.compute_fragment(index, std::bind_front(&FragmentBuffer::get_fragment, this));
    }
  }
  InputStream stream(*this);
  return message.ParseFromBoundedZeroCopyStream(&stream, static_cast<int>(layout_.message_bytes));
}

}  // namespace fleetbrain
