// Robot packets and peer frames: arbitrary bytes never open, a sealed frame opens to its content,
// and a sealed frame with one changed byte does not open.

#include <string>

#include "fuzz/input_reader.h"
#include "protocol/packet_cipher.h"
#include "server/peer/peer_frame.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

void check_robot_packet(std::string_view content, std::size_t changed_index) {
  const RobotIdentity identity{SiteId{1}, RobotId{2}};
  static const PacketCipher robot(ChannelRole::kRobot, identity, SecretKey{1});
  static const PacketCipher brain(ChannelRole::kBrain, identity, SecretKey{1});
  PacketBuffer buffer;
  parse_packet_identity(content);
  CHECK(!brain.open_packet(content, buffer));

  SecureRandom random(SecretKey{2});
  const std::string_view frame = content.substr(0, kMaxFrameBytes);
  std::string packet(robot.seal_frame(frame, random, buffer));
  CHECK(parse_packet_identity(packet) == identity);
  CHECK(brain.open_packet(packet, buffer) == frame);
  CHECK(!robot.open_packet(packet, buffer));
  packet[changed_index % packet.size()] ^= 1;
  CHECK(!brain.open_packet(packet, buffer));
}

void check_peer_frame(std::string_view content, std::size_t changed_index) {
  const std::string challenge(kPeerChallengeBytes, 'c');
  PeerCipher sender(SecretKey{1}, BrainId{1}, BrainId{2}, challenge);
  PeerCipher receiver(SecretKey{1}, BrainId{1}, BrainId{2}, challenge);
  std::string payload;
  static_cast<void>(parse_peer_header(content));
  CHECK(!receiver.open_frame(content, payload));

  std::string frame;
  sender.seal_frame(content, frame);
  std::string changed_frame = frame;
  changed_frame[changed_index % frame.size()] ^= 1;
  CHECK(!receiver.open_frame(changed_frame, payload));
  CHECK(receiver.open_frame(frame, payload) && payload == content);
  CHECK(!receiver.open_frame(frame, payload));
}

}  // namespace
}  // namespace fleetbrain

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  fleetbrain::InputReader input(data, size);
  const std::size_t changed_index = input.read_byte();
  fleetbrain::check_robot_packet(input.get_remainder(), changed_index);
  fleetbrain::check_peer_frame(input.get_remainder(), changed_index);
  return 0;
}
