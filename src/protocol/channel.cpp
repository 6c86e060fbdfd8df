#include "protocol/channel.h"

#include <algorithm>
#include <string>
#include <vector>

#include "common/bytes.h"

// A frame is a type byte followed by
//   kWholeFrame:    the message
//   kFragmentFrame: message_id u64 | index u16 | count u16 | bytes
namespace fleetbrain {
namespace {

constexpr std::uint8_t kWholeFrame = 0;
constexpr std::uint8_t kFragmentFrame = 1;
constexpr std::size_t kFragmentBytes = kMaxFrameBytes - 13;
constexpr std::size_t kMaxFragmentCount = (kMaxMessageBytes + kFragmentBytes - 1) / kFragmentBytes;
constexpr std::size_t kMaxReassemblyCount = 2;
constexpr Duration kReassemblyTimeout = 500ms;

struct Reassembly {
  std::uint64_t message_id = 0;
  Duration deadline{};
  std::size_t missing_count = 0;
  std::vector<bool> is_received;
  std::string bytes;
};

Channel::ReceiveStatus parse_message(std::string_view bytes,
                                     google::protobuf::MessageLite& message) {
  return message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))
             ? Channel::ReceiveStatus::kComplete
             : Channel::ReceiveStatus::kRejected;
}

}  // namespace

class Channel::Implementation {
 public:
  Implementation(const PacketCipher& cipher, SecureRandom& random, DatagramSink& sink)
      : cipher_(cipher), random_(random), sink_(sink) {}

  bool send_message(const Endpoint& destination, const google::protobuf::MessageLite& message) {
    const std::size_t message_bytes = message.ByteSizeLong();
    if (message_bytes > kMaxMessageBytes) {
      return false;
    }
    if (message_bytes < kMaxFrameBytes) {
      std::array<std::uint8_t, kMaxFrameBytes> frame;
      frame[0] = kWholeFrame;
      message.SerializeWithCachedSizesToArray(&frame[1]);
      send_frame(destination, {reinterpret_cast<const char*>(frame.data()), message_bytes + 1});
      return true;
    }
    const std::string bytes = message.SerializeAsString();
    const auto count = static_cast<std::uint16_t>((bytes.size() - 1) / kFragmentBytes + 1);
    const std::uint64_t message_id = random_.draw_integer();
    for (std::uint16_t index = 0; index < count; ++index) {
      std::string frame;
      append_fields(frame, kFragmentFrame, message_id, index, count);
      send_frame(destination, frame.append(bytes, index * kFragmentBytes, kFragmentBytes));
    }
    return true;
  }

  ReceiveStatus receive_packet(Duration now, std::string_view packet,
                               google::protobuf::MessageLite& message) {
    PacketBuffer buffer;
    std::optional<std::string_view> frame = cipher_.open_packet(packet, buffer);
    std::uint8_t type = 0;
    if (!frame || !consume_fields(*frame, type) || type > kFragmentFrame) {
      return ReceiveStatus::kRejected;
    }
    return type == kWholeFrame ? parse_message(*frame, message)
                               : receive_fragment(now, *frame, message);
  }

  void handle_timeout(Duration now) {
    std::erase_if(reassemblies_, [&](const Reassembly& entry) { return entry.deadline <= now; });
  }

  [[nodiscard]] Duration get_next_deadline() const {
    return reassemblies_.empty() ? Duration::max() : reassemblies_.front().deadline;
  }

 private:
  void send_frame(const Endpoint& destination, std::string_view frame) {
    PacketBuffer buffer;
    sink_.send_datagram(destination, cipher_.seal_frame(frame, random_, buffer));
  }

  ReceiveStatus receive_fragment(Duration now, std::string_view frame,
                                 google::protobuf::MessageLite& message) {
    std::uint64_t message_id = 0;
    std::uint16_t index = 0;
    std::uint16_t count = 0;
    if (!consume_fields(frame, message_id, index, count) || index >= count ||
        count > kMaxFragmentCount || (index + 1 < count && frame.size() != kFragmentBytes)) {
      return ReceiveStatus::kRejected;
    }
    auto entry = std::ranges::find(reassemblies_, message_id, &Reassembly::message_id);
    if (entry == reassemblies_.end()) {
      if (reassemblies_.size() == kMaxReassemblyCount) {
        reassemblies_.erase(reassemblies_.begin());
      }
      entry = reassemblies_.insert(
          reassemblies_.end(), {message_id, now + kReassemblyTimeout, count,
                                std::vector<bool>(count), std::string(count * kFragmentBytes, 0)});
    }
    if (entry->is_received.size() != count || entry->is_received[index]) {
      return ReceiveStatus::kPartial;
    }
    entry->is_received[index] = true;
    entry->bytes.replace(index * kFragmentBytes, kFragmentBytes, frame);
    if (--entry->missing_count > 0) {
      return ReceiveStatus::kPartial;
    }
    const ReceiveStatus status = parse_message(entry->bytes, message);
    reassemblies_.erase(entry);
    return status;
  }

  PacketCipher cipher_;
  SecureRandom& random_;
  DatagramSink& sink_;
  std::vector<Reassembly> reassemblies_;  // Oldest first.
};

Channel::Channel(ChannelRole role, const RobotIdentity& identity, const SecretKey& robot_key,
                 SecureRandom& random, DatagramSink& sink)
    : implementation_(std::make_unique<Implementation>(PacketCipher(role, identity, robot_key),
                                                       random, sink)) {}
Channel::Channel(Channel&& other) noexcept = default;
Channel& Channel::operator=(Channel&& other) noexcept = default;
Channel::~Channel() = default;

bool Channel::send_message(Duration /*now*/, const Endpoint& destination,
                           const google::protobuf::MessageLite& message, Duration /*lifetime*/) {
  return implementation_->send_message(destination, message);
}

Channel::ReceiveStatus Channel::receive_packet(Duration now, const Endpoint& /*source*/,
                                               std::string_view packet,
                                               google::protobuf::MessageLite& message) {
  return implementation_->receive_packet(now, packet, message);
}

void Channel::handle_timeout(Duration now) { implementation_->handle_timeout(now); }

Duration Channel::get_next_deadline() const { return implementation_->get_next_deadline(); }

}  // namespace fleetbrain
