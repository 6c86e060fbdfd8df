#pragma once

#include <google/protobuf/message_lite.h>

#include <memory>
#include <optional>
#include <string_view>

#include "fleetbrain/time.h"
#include "protocol/channel_options.h"
#include "protocol/fragment.h"
#include "protocol/keys.h"
#include "protocol/packet_cipher.h"
#include "support/common/datagram.h"

namespace fleetbrain {

// Decides which authentic fragments a Channel reassembles.
class FragmentFilter {
 public:
  virtual ~FragmentFilter() = default;
  virtual bool admit_fragment(Duration now, const Fragment& fragment) = 0;
};

// One end of the traffic under one robot key: encodes, fragments and seals messages, and repairs
// the loss of fragments. A robot has one Channel for all brains; a brain has one for each robot.
// Performs no I/O and is not thread-safe. `now` is the time since the origin of the local clock.
class Channel {
 public:
  enum class ReceiveStatus : std::uint8_t {
    kRejected,  // Not authentic, or malformed. Nothing has changed.
    kPartial,   // Authentic, but it does not complete a message.
    kComplete,  // `message` holds the result.
  };

  // `random` and `sink` must outlive the Channel.
  Channel(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key,
          SecureRandom& random, DatagramSink& sink, const ChannelOptions& options = {});
  Channel(Channel&& other) noexcept;
  Channel& operator=(Channel&& other) noexcept;
  ~Channel();

  // A message that fits one packet is sent at once. A larger one is paced, and is abandoned after
  // `lifetime`. Returns false, and sends nothing, if the message exceeds kMaxMessageBytes.
  bool send_message(Duration now, const Endpoint& destination,
                    const google::protobuf::MessageLite& message, Duration lifetime = 250ms);
  // The same for the result of MessageLite::SerializeToString.
  bool send_encoded_message(Duration now, const Endpoint& destination, std::string_view bytes,
                            Duration lifetime);

  // Replaces ChannelOptions::parity_group_size for later messages.
  void set_parity_group_size(std::uint8_t size);
  // Spreads the fragments of each later message over at least this time. Bursts let Wi-Fi
  // aggregate packets, and overflow a small token bucket.
  void set_pacing(Duration time, bool allows_bursts);
  // The resend requests for the end of a message, or for too many fragments.
  [[nodiscard]] std::uint64_t get_truncation_count() const;

  // A replayed packet can deliver its message again: the receiver deduplicates by sequence.
  ReceiveStatus receive_packet(Duration now, const Endpoint& source, std::string_view packet,
                               google::protobuf::MessageLite& message,
                               FragmentFilter* filter = nullptr);

  // From the first packet of the most recently completed message to its last.
  [[nodiscard]] Duration get_reassembly_time() const;
  [[nodiscard]] bool was_message_fragmented() const;

  // Starts to load the keys and the transfer state into the CPU's cache.
  void prefetch_state() const;

  void handle_timeout(Duration now);
  // Duration::max() while no fragmented message is in progress.
  [[nodiscard]] Duration get_next_deadline() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
