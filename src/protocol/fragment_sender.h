#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/time.h"
#include "protocol/channel_options.h"
#include "protocol/fragment.h"

namespace fleetbrain {

// Paces the fragments of large messages, and keeps each message for resends until it expires. Only
// a receiver's request causes a resend, so a dead link gets no fragment twice.
class FragmentSender {
 public:
  // `sink` must outlive the sender. Message ids count up from `first_message_id`.
  FragmentSender(const ChannelOptions& options, std::uint64_t first_message_id, FrameSink& sink)
      : options_(options), next_message_id_(first_message_id), sink_(sink) {}

  // `bytes` is not empty and at most kMaxMessageBytes long. Beyond a few unexpired messages, the
  // oldest is abandoned.
  void send_message(Duration now, const Endpoint& destination, std::string bytes, Duration expiry,
                    std::size_t max_packet_bytes);
  void set_parity_group_size(std::uint8_t size) { options_.parity_group_size = size; }
  void set_pacing(Duration time, bool allows_bursts) {
    pacing_time_ = time;
    allows_bursts_ = allows_bursts;
  }
  [[nodiscard]] std::uint64_t get_truncation_count() const { return truncation_count_; }
  // `body` is a kResend frame without its type. Returns false if it is malformed.
  bool handle_resend_request(Duration now, std::string_view body);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;

 private:
  struct Transfer {
    std::uint64_t message_id;
    Endpoint destination;
    Duration expiry;
    FragmentLayout layout;
    std::string buffer;
    std::size_t resend_budget;
    Duration packet_interval;
    std::size_t sent_count = 0;
    std::vector<std::uint16_t> resend_indices;

    [[nodiscard]] bool has_unsent_fragment() const {
      return sent_count < layout.get_fragment_count() || !resend_indices.empty();
    }
  };

  void send_next_fragment(Duration now, Transfer& transfer, std::string& frame);

  ChannelOptions options_;
  Duration pacing_time_{};
  bool allows_bursts_ = true;
  std::uint64_t truncation_count_ = 0;
  std::uint64_t next_message_id_;
  FrameSink& sink_;
  std::vector<Transfer> transfers_;  // In the order of transmission.
  // When a link at the pacing rate would have sent every fragment so far.
  Duration link_idle_time_ = Duration::min();
};

}  // namespace fleetbrain
