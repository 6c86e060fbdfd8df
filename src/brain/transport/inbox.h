#pragma once

#include <span>
#include <utility>
#include <vector>

#include "brain/brain_status.h"
#include "brain/request_context.h"
#include "brain/scheduler/request_queue.h"
#include "proto/robot_packet.pb.h"
#include "protocol/keys.h"

namespace fleetbrain {

// An authentic message.
struct ReceivedMessage {
  BrainTime arrival_time;
  Endpoint source;
  RobotIdentity identity;
  bool is_bulk = false;  // See is_bulk_packet.
  // The message was dropped at the packet limit. It is a chunk request with only the fields of its
  // first fragment, which suffice to refuse it.
  bool is_dropped = false;
  proto::UplinkMessage message;
  // InputPool::decode_requests sets these for a whole chunk request with valid times.
  RequestQueue::Node request;
  Result<> decoding_result;

  [[nodiscard]] RobotKey get_key() const {
    return make_robot_key(identity.site_id, identity.robot_id);
  }
};

// What one thread takes from PacketShards to the BrainCore. It reuses the memory of small messages.
class Inbox {
 public:
  // The message that the next commit_message adds.
  ReceivedMessage& prepare_message() {
    return size_ < messages_.size() ? messages_[size_] : messages_.emplace_back();
  }
  void commit_message(bool is_fragmented) {
    if (is_fragmented) {
      fragmented_indices_.push_back(size_);
    }
    ++size_;
  }
  [[nodiscard]] std::span<ReceivedMessage> get_messages() { return {messages_.data(), size_}; }
  // Those that no earlier call has returned.
  [[nodiscard]] std::span<ReceivedMessage> take_undecoded_messages() {
    return get_messages().subspan(std::exchange(decoded_count_, size_));
  }
  [[nodiscard]] bool is_empty() const {
    return size_ == 0 && loads.empty() && rejected_packet_count == 0;
  }
  void clear() {
    for (const std::size_t index : fragmented_indices_) {
      messages_[index].message = {};
      messages_[index].request = {};
    }
    fragmented_indices_.clear();
    size_ = 0;
    decoded_count_ = 0;
    loads.clear();
    rejected_packet_count = 0;
    version_mismatches = {};
  }

  std::vector<std::pair<std::size_t, BulkLoad>> loads;  // New measurements, by shard index.
  std::uint64_t rejected_packet_count = 0;
  VersionMismatches version_mismatches;
  std::vector<PolicyInput> spare_inputs;  // What is left of a batch from the InputPool.

 private:
  std::vector<ReceivedMessage> messages_;
  std::size_t size_ = 0;
  std::size_t decoded_count_ = 0;
  std::vector<std::size_t> fragmented_indices_;
};

}  // namespace fleetbrain
