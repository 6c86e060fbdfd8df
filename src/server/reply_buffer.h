#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "brain/brain_environment.h"
#include "proto/robot_packet.pb.h"

namespace fleetbrain {

// The messages that a worker's thread takes from the core. It encodes the chunks among them after
// releasing the core, and reuses their memory. Not thread-safe.
class ReplyBuffer {
 public:
  void add_message(const OutgoingMessage& message) {
    entries_.push_back({message, /*copy_count=*/0, /*is_chunk=*/false});
    bytes_ += message.bytes;
  }
  // See BrainEnvironment::take_chunk.
  void add_chunk(const OutgoingMessage& header, proto::DownlinkMessage& chunk,
                 std::uint32_t copy_count) {
    entries_.push_back({header, copy_count, /*is_chunk=*/true});
    (chunk_count_ < chunks_.size() ? chunks_[chunk_count_] : chunks_.emplace_back()).Swap(&chunk);
    ++chunk_count_;
  }
  // Calls `send_message` with each message and each copy, in order, and empties the buffer.
  void flush_messages(const auto& send_message) {
    std::string_view bytes = bytes_;
    auto chunk = chunks_.begin();
    for (auto& [message, copy_count, is_chunk] : entries_) {
      if (is_chunk) {
        chunk++->SerializeToString(&chunk_bytes_);
        message.bytes = chunk_bytes_;
      } else {
        message.bytes = bytes.substr(0, message.bytes.size());
        bytes.remove_prefix(message.bytes.size());
      }
      for (std::uint32_t index = 0; index <= copy_count; ++index) {
        send_message(message);
      }
    }
    entries_.clear();
    bytes_.clear();
    chunk_count_ = 0;
  }

 private:
  struct Entry {
    OutgoingMessage message;  // Of its bytes, only the size is valid.
    std::uint32_t copy_count = 0;
    bool is_chunk = false;
  };

  std::vector<Entry> entries_;
  std::string bytes_;  // Of the entries that are not chunks.
  std::vector<proto::DownlinkMessage> chunks_;
  std::size_t chunk_count_ = 0;
  std::string chunk_bytes_;
};

}  // namespace fleetbrain
