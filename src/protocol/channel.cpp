#include "protocol/channel.h"

#include <algorithm>
#include <string>

#include "protocol/fragment_sender.h"
#include "protocol/peer_version_cache.h"
#include "protocol/reassembler.h"
#include "support/common/bytes.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

Channel::ReceiveStatus to_receive_status(bool is_parsed) {
  return is_parsed ? Channel::ReceiveStatus::kComplete : Channel::ReceiveStatus::kRejected;
}

// A message's fragments have equal sizes, so all or none are bulk. A message that barely exceeds
// one packet has small fragments, and is not worth another thread.
bool is_bulk_frame(std::string_view frame) {
  return static_cast<FrameType>(frame[0]) == FrameType::kFragment &&
         frame.size() > kMinMtuPacketBytes * 3 / 4;
}

}  // namespace

class Channel::Implementation final : private FrameSink {
 public:
  Implementation(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key,
                 SecureRandom& random, DatagramSink& sink, const ChannelOptions& options)
      : cipher_(role, identity, robot_key),
        random_(random),
        sink_(sink),
        sender_(options, random.draw_integer(), *this),
        reassembler_(options, *this) {}

  // `encode` writes the `message_bytes` of the message to the address that it is given.
  bool send_message(Duration now, const Endpoint& destination, std::size_t message_bytes,
                    const auto& encode, Duration lifetime) {
    if (message_bytes > kMaxMessageBytes) {
      return false;
    }
    // A peer that has only kBase derives the fragment size from kMaxPacketBytes.
    const std::size_t max_packet_bytes = versions_.get_version(destination) == PacketVersion::kBase
                                             ? kMaxPacketBytes
                                             : kMinMtuPacketBytes;
    if (message_bytes >= max_packet_bytes - kPacketOverheadBytes) {
      std::string bytes(message_bytes, '\0');
      encode(bytes.data());
      sender_.send_message(now, destination, std::move(bytes), now + lifetime, max_packet_bytes);
      return true;
    }
    std::array<char, kMaxFrameBytes> frame;
    frame[0] = static_cast<char>(FrameType::kWhole);
    encode(&frame[1]);
    send_frame(destination, {frame.data(), message_bytes + 1});
    return true;
  }

  ReceiveStatus receive_packet(Duration now, const Endpoint& source, std::string_view packet,
                               google::protobuf::MessageLite& message, FragmentFilter* filter) {
    PacketBuffer buffer;
    std::optional<std::string_view> frame = cipher_.open_packet(packet, buffer);
    std::uint8_t type = 0;
    if (!frame || !consume_fields(*frame, type)) {
      return ReceiveStatus::kRejected;
    }
    versions_.record_version(source, negotiate_packet_version(packet));
    switch (static_cast<FrameType>(type)) {
      case FrameType::kWhole:
        is_message_whole_ = true;
        return to_receive_status(
            message.ParseFromArray(frame->data(), static_cast<int>(frame->size())));
      case FrameType::kFragment:
        return receive_fragment(now, source, *frame, message, filter);
      case FrameType::kResend:
        return sender_.handle_resend_request(now, *frame) ? ReceiveStatus::kPartial
                                                          : ReceiveStatus::kRejected;
    }
    return ReceiveStatus::kRejected;
  }

  [[nodiscard]] bool was_message_fragmented() const { return !is_message_whole_; }
  FragmentSender& get_sender() { return sender_; }
  [[nodiscard]] Duration get_reassembly_time() const {
    return is_message_whole_ ? 0ns : reassembler_.get_reassembly_time();
  }

  void handle_timeout(Duration now) {
    sender_.handle_timeout(now);
    reassembler_.handle_timeout(now);
  }

  [[nodiscard]] Duration get_next_deadline() const {
    return std::min(sender_.get_next_deadline(), reassembler_.get_next_deadline());
  }

 private:
  void send_frame(const Endpoint& destination, std::string_view frame) override {
    PacketBuffer buffer;
    const PacketVersion version =
        is_bulk_frame(frame) ? versions_.get_version(destination) : PacketVersion::kBase;
    sink_.send_datagram(destination, cipher_.seal_frame(frame, random_, buffer, version));
  }

  [[nodiscard]] bool is_blocked() const override { return sink_.is_blocked(); }

  ReceiveStatus receive_fragment(Duration now, const Endpoint& source, std::string_view body,
                                 google::protobuf::MessageLite& message, FragmentFilter* filter) {
    const std::optional<Fragment> fragment = decode_fragment(body);
    if (!fragment) {
      return ReceiveStatus::kRejected;
    }
    if (filter != nullptr && !filter->admit_fragment(now, *fragment)) {
      return ReceiveStatus::kPartial;
    }
    std::optional<FragmentBuffer> buffer = reassembler_.add_fragment(now, source, *fragment);
    is_message_whole_ = is_message_whole_ && !buffer;
    return buffer ? to_receive_status(buffer->parse_message(message)) : ReceiveStatus::kPartial;
  }

  PacketCipher cipher_;
  PeerVersionCache versions_;
  SecureRandom& random_;
  DatagramSink& sink_;
  FragmentSender sender_;
  Reassembler reassembler_;
  bool is_message_whole_ = true;  // The most recently completed one.
};

Channel::Channel(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key,
                 SecureRandom& random, DatagramSink& sink, const ChannelOptions& options)
    : implementation_(
          std::make_unique<Implementation>(role, identity, robot_key, random, sink, options)) {}
Channel::Channel(Channel&& other) noexcept = default;
Channel& Channel::operator=(Channel&& other) noexcept = default;
Channel::~Channel() = default;

bool Channel::send_message(Duration now, const Endpoint& destination,
                           const google::protobuf::MessageLite& message, Duration lifetime) {
  const auto encode = [&](char* output) {
    message.SerializeWithCachedSizesToArray(reinterpret_cast<std::uint8_t*>(output));
  };
  return implementation_->send_message(now, destination, message.ByteSizeLong(), encode, lifetime);
}

bool Channel::send_encoded_message(Duration now, const Endpoint& destination,
                                   std::string_view bytes, Duration lifetime) {
  const auto encode = [&](char* output) { bytes.copy(output, bytes.size()); };
  return implementation_->send_message(now, destination, bytes.size(), encode, lifetime);
}

Channel::ReceiveStatus Channel::receive_packet(Duration now, const Endpoint& source,
                                               std::string_view packet,
                                               google::protobuf::MessageLite& message,
                                               FragmentFilter* filter) {
  return implementation_->receive_packet(now, source, packet, message, filter);
}

void Channel::set_parity_group_size(std::uint8_t size) {
  implementation_->get_sender().set_parity_group_size(size);
}

void Channel::set_pacing(Duration time, bool allows_bursts) {
  implementation_->get_sender().set_pacing(time, allows_bursts);
}

std::uint64_t Channel::get_truncation_count() const {
  return implementation_->get_sender().get_truncation_count();
}

Duration Channel::get_reassembly_time() const { return implementation_->get_reassembly_time(); }

bool Channel::was_message_fragmented() const { return implementation_->was_message_fragmented(); }

void Channel::prefetch_state() const { prefetch_object(*implementation_); }

void Channel::handle_timeout(Duration now) { implementation_->handle_timeout(now); }

Duration Channel::get_next_deadline() const { return implementation_->get_next_deadline(); }

}  // namespace fleetbrain
