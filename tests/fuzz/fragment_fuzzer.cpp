// Arbitrary frames under a valid key, as a faulty robot or brain can send them: fragment
// reassembly, loss repair, and the decoders of the messages that they complete.

#include <string>
#include <tuple>

#include "brain/scheduler/request_decoder.h"
#include "fixtures/recording_sink.h"
#include "fuzz/input_reader.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr RobotIdentity kIdentity{SiteId{1}, RobotId{2}};
constexpr std::size_t kJointCount = 2;

void decode_message(proto::UplinkMessage& message) {
  if (has_valid_times(message.chunk_request())) {
    QueuedRequest request;
    std::ignore = decode_request(*message.mutable_chunk_request(), kJointCount, request);
  }
}

void decode_message(const proto::DownlinkMessage& message) {
  Trajectory trajectory;
  std::ignore = decode_trajectory(message.chunk().trajectory(), kJointCount, trajectory);
}

// The fragments of a valid message, which the input can send unchanged or with its own bytes.
std::vector<std::string> make_valid_frames(ChannelRole role, const PacketCipher& receiver_cipher,
                                           const google::protobuf::MessageLite& message) {
  SecureRandom random(SecretKey{3});
  RecordingSink sink;
  Channel(role, kIdentity, SecretKey{1}, random, sink).send_message({}, {}, message);
  std::vector<std::string> frames;
  for (const RecordedDatagram& datagram : sink.datagrams) {
    PacketBuffer buffer;
    frames.emplace_back(receiver_cipher.open_packet(datagram.packet, buffer).value());
  }
  CHECK(frames.size() > 1);
  return frames;
}

template <typename Message>
void receive_frames(ChannelRole role, ChannelRole sender_role, InputReader& input) {
  static const PacketCipher sender(sender_role, kIdentity, SecretKey{1});
  static const proto::UplinkMessage large_message = [] {
    proto::UplinkMessage message;
    message.mutable_chunk_request()->add_tensors()->set_data(std::string(4000, 'x'));
    return message;
  }();
  static const std::vector<std::string> valid_frames =
      make_valid_frames(sender_role, PacketCipher(role, kIdentity, SecretKey{1}), large_message);

  SecureRandom random(SecretKey{3});
  RecordingSink sink;
  Channel channel(role, kIdentity, SecretKey{1}, random, sink);
  Duration now{};
  channel.send_message(now, {}, large_message);  // Gives repair requests something to name.
  while (!input.is_empty()) {
    const std::uint8_t selector = input.read_byte();
    now += (selector >> 4) * 5ms;
    std::string frame =
        (selector & 8) != 0 ? valid_frames[(selector & 7) % valid_frames.size()] : "";
    const std::string_view prefix = input.read_string(kMaxFrameBytes);
    frame.replace(0, prefix.size(), prefix);
    PacketBuffer buffer;
    Message message;
    if (channel.receive_packet(now, {}, sender.seal_frame(frame, random, buffer), message) ==
        Channel::ReceiveStatus::kComplete) {
      decode_message(message);
    }
    channel.handle_timeout(now);
  }
  // Nothing stays in progress after its sender has gone.
  channel.handle_timeout(now + 1h);
  CHECK(channel.get_next_deadline() > now + 1h);
}

}  // namespace
}  // namespace fleetbrain

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace fleetbrain;
  InputReader input(data, size);
  if (input.read_byte() % 2 == 0) {
    receive_frames<proto::UplinkMessage>(ChannelRole::kBrain, ChannelRole::kRobot, input);
  } else {
    receive_frames<proto::DownlinkMessage>(ChannelRole::kRobot, ChannelRole::kBrain, input);
  }
  return 0;
}
